"""Authentication and per-key limits."""

import asyncio
import ipaddress
import logging
import os
import pwd
import time
import weakref
from collections.abc import Iterator, MutableMapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from aiohttp import web

from parallax_walk.config.api_config import ApiConfig, ApiKey, Role
from parallax_walk.config.loading import load_api_keys
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.local_users import Address, find_socket_owner
from parallax_walk.serving.responses import ApiError
from parallax_walk.serving.wire import hash_api_key

logger = logging.getLogger(__name__)

# A request is authenticated against keys that `node.toml` listed at most this long before.
KEY_CHECK_INTERVAL_S = 1.0


@dataclass(frozen=True)
class Identity:
    """Who sent a request. `name` is what the access log records."""

    name: str
    role: Role
    can_download: bool = False
    expires_at: datetime | None = None

    def check_expiry(self) -> None:
        if self.expires_at is not None and datetime.now(UTC) >= self.expires_at:
            message = f"the API key expired at {self.expires_at}; ask the operator for a new one"
            raise ApiError(401, "expired_api_key", message)


class Principal:
    """One API key, with its token bucket and its count of running completions."""

    def __init__(self, identity: Identity | None, config: ApiConfig) -> None:
        # None for the local users of a node without keys, who share one principal.
        self.identity = identity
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
    """Follows the keys in `source_file`. Once there was a key, every request needs one."""

    def __init__(self, config: ApiConfig, source_file: str | None) -> None:
        self._config = config
        self._principals: dict[str, Principal] = {}
        self._local_principal = Principal(None, config)
        self._local_identities: MutableMapping[object, Identity] = weakref.WeakKeyDictionary()
        self._requires_key = False
        self._has_load_error = False
        self._checked_at = time.monotonic()
        self._set_keys(config.keys)
        self._keys: ReloadedValue[tuple[ApiKey, ...]] | None = None
        if source_file is not None:
            self._keys = ReloadedValue([source_file], partial(self._load_keys, Path(source_file)))

    async def authenticate_request(self, request: web.Request) -> Principal:
        await self._reload_keys()
        if not self._requires_key:
            check_local_request(request)
            return self._local_principal
        if self._has_load_error:
            # The edit that broke the file may have removed this request's key.
            message = "this site cannot load api.keys; its operator can run `parallax doctor`"
            raise ApiError(503, "node_unavailable", message)
        scheme, _, api_key = request.headers.get("Authorization", "").partition(" ")
        principal = self._principals.get(hash_api_key(api_key.strip()))
        if scheme.lower() != "bearer" or principal is None:
            message = (
                "the API key is missing or unknown; send it as 'Authorization: Bearer KEY', "
                "or set PARALLAX_API_KEY for the parallax command"
            )
            raise ApiError(401, "invalid_api_key", message)
        return principal

    async def get_identity(self, request: web.Request) -> Identity:
        """Without keys, only the node's own user and root are operators."""
        if identity := request[PRINCIPAL_KEY].identity:
            return identity
        if (transport := request.transport) is None:
            raise ConnectionResetError
        if transport not in self._local_identities:
            addresses = list(map(transport.get_extra_info, ("peername", "sockname")))
            if None in addresses:
                raise ConnectionResetError
            identity = await asyncio.to_thread(identify_local_user, *addresses)
            self._local_identities[transport] = identity
        return self._local_identities[transport]

    async def _reload_keys(self) -> None:
        now = time.monotonic()
        if self._keys is not None and now - self._checked_at >= KEY_CHECK_INTERVAL_S:
            with suppress(ConfigurationError):
                self._set_keys(await self._keys.reload_value())
            self._checked_at = now

    def _load_keys(self, path: Path) -> tuple[ApiKey, ...]:
        try:
            keys = load_api_keys(path)
        except ConfigurationError as error:
            if not self._has_load_error:
                logger.error("api_keys_not_reloaded", extra={"fields": {"cause": str(error)}})
            self._has_load_error = True
            raise
        self._has_load_error = False
        return keys

    def _set_keys(self, keys: tuple[ApiKey, ...]) -> None:
        """A key that stays keeps its principal, and so its limits."""
        previous, self._principals = self._principals, {}
        for key in keys:
            principal = previous.get(key.sha256) or Principal(None, self._config)
            name = f"key:{key.name}#{key.sha256[:8]}"
            principal.identity = Identity(name, key.role, key.can_download, key.expires_at)
            self._principals[key.sha256] = principal
        self._requires_key |= bool(keys)


def identify_local_user(address: Address, remote_address: Address) -> Identity:
    user_id = find_socket_owner(address, remote_address)
    name = "unknown" if user_id is None else str(user_id)
    with suppress(KeyError):
        name = name if user_id is None else pwd.getpwuid(user_id).pw_name
    return Identity(f"user:{name}", "operator" if user_id in (0, os.geteuid()) else "analyst")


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
