"""Authentication and per-key limits."""

import ipaddress
import time
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import urlsplit

from aiohttp import web

from parallax_walk.config.api_config import ApiConfig, Role
from parallax_walk.serving.responses import ApiError
from parallax_walk.serving.wire import hash_api_key


class Principal:
    """The role of one API key, with its token bucket and its count of running completions."""

    def __init__(self, role: Role, config: ApiConfig) -> None:
        self.role = role
        self._rate = config.max_requests_per_s
        self._max_running_count = config.max_concurrent_completions
        self._running_count = 0
        self._capacity = max(self._rate, 1.0)
        self._allowance = self._capacity
        self._refill_time = time.monotonic()

    def count_request(self) -> None:
        now = time.monotonic()
        refill = (now - self._refill_time) * self._rate
        self._allowance = min(self._capacity, self._allowance + refill)
        self._refill_time = now
        if self._allowance < 1:
            message = f"this key exceeds api.max_requests_per_s = {self._rate:g}"
            raise ApiError(429, "rate_limit_exceeded", message)
        self._allowance -= 1

    @contextmanager
    def reserve_completions(self, count: int) -> Iterator[None]:
        if self._running_count + count > self._max_running_count:
            message = f"this key exceeds api.max_concurrent_completions = {self._max_running_count}"
            raise ApiError(429, "rate_limit_exceeded", message)
        self._running_count += count
        self._allowance -= count - 1
        try:
            yield
        finally:
            self._running_count -= count


PRINCIPAL_KEY = web.RequestKey("principal", Principal)


class Authenticator:
    def __init__(self, config: ApiConfig) -> None:
        self._principals = {key.sha256: Principal(key.role, config) for key in config.keys}
        self._local_principal = Principal("operator", config)

    def authenticate_request(self, request: web.Request) -> Principal:
        if not self._principals:
            check_local_request(request)
            return self._local_principal
        scheme, _, api_key = request.headers.get("Authorization", "").partition(" ")
        principal = self._principals.get(hash_api_key(api_key.strip()))
        if scheme.lower() != "bearer" or principal is None:
            message = (
                "the API key is missing or unknown; send it as 'Authorization: Bearer KEY', "
                "or set PARALLAX_API_KEY for the parallax command"
            )
            raise ApiError(401, "invalid_api_key", message)
        return principal


def is_loopback_host(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def check_local_request(request: web.Request) -> None:
    """Refuse what a browser sends on behalf of another site: DNS rebinding and cross-site calls."""
    authority = request.headers.get("Host", "")
    try:
        is_local = is_loopback_host(urlsplit(f"//{authority}").hostname or "")
    except ValueError:
        is_local = False
    if not is_local:
        message = "without api.keys, the Host header must be localhost or a loopback address"
        raise ApiError(403, "invalid_host", message)
    own_origin = f"{request.scheme}://{authority}"
    is_foreign_fetch = request.headers.get("Sec-Fetch-Site") in ("cross-site", "same-site")
    # A link to the dashboard page is a cross-site navigation, and the page holds no data.
    is_foreign_call = is_foreign_fetch and request.path != "/"
    if is_foreign_call or request.headers.get("Origin", own_origin) != own_origin:
        message = "without api.keys, requests from pages of another origin are refused"
        raise ApiError(403, "invalid_origin", message)
