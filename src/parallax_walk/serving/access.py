"""Authentication and per-key limits."""

import asyncio
import logging
import os
import pwd
import time
import weakref
from collections import defaultdict
from collections.abc import Iterator, MutableMapping
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from aiohttp import web

from parallax_walk.config.api_config import ApiConfig, ApiKey
from parallax_walk.config.loading import load_api_keys
from parallax_walk.config.reloading import ReloadedValue
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.durable_files import replace_file, sync_directory
from parallax_walk.serving.identity import Identity
from parallax_walk.serving.local_users import Address, find_socket_owner, is_loopback_host
from parallax_walk.serving.responses import ApiError
from parallax_walk.serving.wire import hash_api_key
from parallax_walk.threads import start_call

logger = logging.getLogger(__name__)

# A request is authenticated against keys that `node.toml` listed at most this long before.
KEY_CHECK_INTERVAL_S = 1.0
# A `node.toml` that is not read within this time counts as unreadable.
KEY_CHECK_TIMEOUT_S = 10.0
MARKER_WRITE_TIMEOUT_S = 1.0


class Principal:
    """The token bucket and the running completions of one API key, or one user of the issuer."""

    def __init__(self, config: ApiConfig) -> None:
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
IDENTITY_KEY = web.RequestKey("identity", Identity)


class KeyMarker:
    """A file which records that the API has required keys, and so must not open without any."""

    def __init__(self, config: ApiConfig) -> None:
        self.path = Path(config.access_log_directory, "keys-required")
        self._write: Future[bool] | None = None

    def is_stored(self) -> bool | None:
        """Return None if the directory cannot be read."""
        try:
            return self.path.exists()
        except OSError:
            return None

    async def store_marker(self) -> None:
        """Write the file if it is missing, as after the log's files were moved to an archive."""
        if self._write is None or self._write.done():
            # The process can be at its limit of threads.
            with suppress(RuntimeError):
                self._write = write = start_call(self._write_file)
                await asyncio.wait([asyncio.wrap_future(write)], timeout=MARKER_WRITE_TIMEOUT_S)

    def _write_file(self) -> bool:
        try:
            self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not self.path.exists():
                replace_file(self.path, b"While this file exists, every request needs a key.\n")
                sync_directory(self.path.parent.parent)
        except OSError:
            # The access log reports the failure of its directory.
            return False
        return True


class Authenticator:
    """Follows the keys in `source_file`. Once there was a key, every request needs one."""

    def __init__(self, config: ApiConfig, source_file: str | None) -> None:
        self._config = config
        # By the digest of a key.
        self._identities: dict[str, Identity] = {}
        # By the digest of a key, or by a token's subject. A key that stays keeps its limits.
        self._principals: dict[tuple[str, str], Principal] = defaultdict(lambda: Principal(config))
        self._local_identities: MutableMapping[object, Identity] = weakref.WeakKeyDictionary()
        self._tokens = None
        if config.oidc is not None:
            from parallax_walk.serving.oidc import TokenVerifier

            self._tokens = TokenVerifier(config.oidc)
        self._marker = KeyMarker(config)
        self._is_marked = self._marker.is_stored()
        self._requires_key = bool(config.keys or config.oidc or self._is_marked)
        self._has_load_error = self._is_check_overdue = False
        self._checked_at = time.monotonic()
        self._set_keys(config.keys)
        self._keys: ReloadedValue[tuple[ApiKey, ...]] | None = None
        if source_file is not None:
            self._keys = ReloadedValue([source_file], partial(self._load_keys, Path(source_file)))

    async def store_requirement(self) -> None:
        if self._identities or self._tokens is not None:
            await self._marker.store_marker()

    async def authenticate_request(self, request: web.Request) -> Principal:
        """Set IDENTITY_KEY, except for the local users of a node without keys."""
        await self._reload_keys()
        if not self._requires_key and self._is_marked is None:
            self._is_marked = await asyncio.to_thread(self._marker.is_stored)
            if self._is_marked is None:
                message = (
                    "this site cannot read api.access_log_directory, which shows whether it "
                    "requires a key; its operator can run `parallax doctor`"
                )
                raise ApiError(503, "node_unavailable", message)
            self._requires_key |= self._is_marked
        if not self._requires_key:
            check_local_request(request)
            return self._principals["local", ""]
        if self._has_load_error or self._is_check_overdue:
            # The edit that broke the file may have removed this request's key.
            message = "this site cannot load api.keys; its operator can run `parallax doctor`"
            raise ApiError(503, "node_unavailable", message)
        scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
        credential = credential.strip()
        if scheme.lower() == "bearer":
            if (digest := hash_api_key(credential)) in self._identities:
                request[IDENTITY_KEY] = self._identities[digest]
                return self._principals["key", digest]
            if self._tokens is not None and credential.count(".") == 2:
                subject, request[IDENTITY_KEY] = await self._tokens.verify_token(credential)
                return self._principals["token", subject]
        message = (
            "the API key is missing or unknown; send it as 'Authorization: Bearer KEY', "
            "or set PARALLAX_API_KEY for the parallax command"
        )
        if not self._identities and self._tokens is None:
            message = "this site's last API key was removed; its operator can run `parallax doctor`"
        raise ApiError(401, "invalid_api_key", message)

    async def get_identity(self, request: web.Request) -> Identity:
        """Without keys, only the node's own user and root are operators."""
        if identity := request.get(IDENTITY_KEY):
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
                await self._keys.reload_value()
            timeout_s = KEY_CHECK_TIMEOUT_S if self._requires_key else 0.0
            self._is_check_overdue = not await self._keys.wait_for_check(timeout_s)
            self._set_keys(self._keys.value)
            self._checked_at = now
            await self.store_requirement()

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
        self._identities = {
            key.sha256: Identity(
                f"key:{key.name}#{key.sha256[:8]}", key.role, key.can_download, key.expires_at
            )
            for key in keys
        }
        self._requires_key |= bool(keys)


def identify_local_user(address: Address, remote_address: Address) -> Identity:
    user_id = find_socket_owner(address, remote_address)
    name = "unknown" if user_id is None else str(user_id)
    with suppress(KeyError):
        name = name if user_id is None else pwd.getpwuid(user_id).pw_name
    return Identity(f"user:{name}", "operator" if user_id in (0, os.geteuid()) else "analyst")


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
