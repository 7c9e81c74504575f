"""Verifies the bearer tokens of an OpenID Connect issuer. See journal/single-sign-on.md."""

import asyncio
import logging
import math
import time
from datetime import UTC, datetime
from functools import partial
from typing import Any

import jwt
import msgspec
import urllib3

from parallax_walk.config.api_config import OidcConfig, Role
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.identity import Identity
from parallax_walk.serving.local_users import is_loopback_host
from parallax_walk.serving.responses import ApiError
from parallax_walk.threads import call_with_timeout

logger = logging.getLogger(__name__)

# Symmetric algorithms are absent, so a public key can never serve as a secret.
ALGORITHMS = [
    *(kind + size for kind in ("RS", "PS", "ES") for size in ("256", "384", "512")),
    "EdDSA",
]
CLOCK_SKEW_S = 60
FETCH_TIMEOUT_S = 5.0
MAX_DOCUMENT_BYTES = 1 << 20
# Tokens with unknown key ids cause at most one fetch in this time.
MIN_FETCH_INTERVAL_S = 2.0
REFRESH_INTERVAL_S = 300.0
# While the issuer is unreachable, its keys stay in use until they are this old.
MAX_KEY_AGE_S = 6 * 3600.0


class _Discovery(msgspec.Struct):
    issuer: str
    jwks_uri: str


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


def fetch_signing_keys(config: OidcConfig) -> dict[str | None, dict[str, Any]]:
    """Return the issuer's keys by id, or raise ConfigurationError."""
    url = f"{config.issuer.rstrip('/')}/.well-known/openid-configuration"
    discovery = _fetch_document(config, url, _Discovery)
    if discovery.issuer != config.issuer:
        raise ConfigurationError(
            f"{url} names the issuer {discovery.issuer}; set api.oidc.issuer to it"
        )
    keys = _fetch_document(config, discovery.jwks_uri, _KeySet).keys
    return {key.get("kid"): key for key in keys if key.get("use", "sig") == "sig"}


def check_url(url: str) -> None:
    try:
        parts = urllib3.util.parse_url(url)
    except urllib3.exceptions.LocationParseError:
        parts = urllib3.util.Url()
    if parts.scheme != "https" and not (
        parts.scheme == "http" and is_loopback_host(parts.host or "")
    ):
        raise ConfigurationError(f"api.oidc needs an https URL, not {url}")


def _fetch_document(config: OidcConfig, url: str, document_type: Any) -> Any:
    check_url(url)
    create_pool = (
        partial(urllib3.ProxyManager, config.proxy_url) if config.proxy_url else urllib3.PoolManager
    )

    def read_document() -> bytes:
        with create_pool(ca_certs=config.ca_file, retries=False, timeout=FETCH_TIMEOUT_S) as pool:
            response = pool.request("GET", url, redirect=False, preload_content=False)
            if response.status != 200:
                raise OSError(f"HTTP status {response.status}")
            return response.read(MAX_DOCUMENT_BYTES)

    try:
        return msgspec.json.decode(
            call_with_timeout(read_document, FETCH_TIMEOUT_S), type=document_type
        )
    except (
        urllib3.exceptions.HTTPError,
        OSError,
        RuntimeError,
        ValueError,
        msgspec.DecodeError,
    ) as error:
        raise ConfigurationError(f"cannot read {url}: {str(error) or 'timed out'}") from None


class TokenVerifier:
    """Contacts the issuer only when a token arrives, so the node starts and runs without it."""

    def __init__(self, config: OidcConfig) -> None:
        check_url(config.issuer)
        self._config = config
        self._keys: dict[str | None, dict[str, Any]] = {}
        self._success_time = self._attempt_time = -math.inf
        self._fetch: asyncio.Task[None] | None = None
        self._has_failed = False

    async def verify_token(self, token: str) -> tuple[str, Identity]:
        """Return the subject and its identity, whose expiry and role the caller must check."""
        config = self._config
        try:
            header = jwt.get_unverified_header(token)
            algorithm, key_id = header.get("alg"), header.get("kid")
            if algorithm not in ALGORITHMS:
                raise jwt.InvalidAlgorithmError("its algorithm is not asymmetric")
            key = await self._get_key(key_id)
            claims = jwt.decode(
                token,
                jwt.PyJWK(key, key.get("alg", algorithm)),
                ALGORITHMS,
                {"require": ["exp", "sub"], "verify_exp": False},
                audience=config.audience,
                issuer=config.issuer,
                leeway=CLOCK_SKEW_S,
            )
            expires_at = datetime.fromtimestamp(claims["exp"], UTC)
        except (
            jwt.PyJWTError,
            TypeError,
            ValueError,
            OverflowError,
            OSError,
            RecursionError,
        ) as error:
            raise ApiError(
                401, "invalid_token", f"the token is invalid: {str(error)[:200]}"
            ) from None
        roles = _read_roles(claims, config.roles_claim)
        can_download = not roles.isdisjoint(config.download_roles)
        role: Role | None = None
        if not roles.isdisjoint(config.operator_roles):
            role = "operator"
        elif can_download or not roles.isdisjoint(config.analyst_roles):
            role = "analyst"
        name = f"oidc:{claims.get(config.name_claim, '')}#{claims['sub']}"
        return claims["sub"], Identity(name, role, can_download, expires_at)

    async def _get_key(self, key_id: str | None) -> dict[str, Any]:
        age_s = time.monotonic() - self._success_time
        is_usable = self._find_key(key_id) is not None and age_s <= MAX_KEY_AGE_S
        if age_s > REFRESH_INTERVAL_S or not is_usable:
            if self._fetch is None or self._fetch.done():
                self._fetch = asyncio.create_task(self._fetch_keys())
            # Only an issuer that is known to be down delays no token with a known key.
            if not (is_usable and self._has_failed):
                await asyncio.shield(self._fetch)
        key = self._find_key(key_id)
        if time.monotonic() - self._success_time > MAX_KEY_AGE_S or (
            key is None and self._has_failed
        ):
            message = "this site cannot read the keys of api.oidc.issuer; its log has the cause"
            raise ApiError(503, "node_unavailable", message)
        if key is None:
            raise jwt.InvalidKeyError("no key of api.oidc.issuer has signed it")
        return key

    def _find_key(self, key_id: str | None) -> dict[str, Any] | None:
        """An issuer with one key need not name it."""
        if key_id is None and len(self._keys) == 1:
            return next(iter(self._keys.values()))
        return self._keys.get(key_id)

    async def _fetch_keys(self) -> None:
        await asyncio.sleep(max(0, self._attempt_time + MIN_FETCH_INTERVAL_S - time.monotonic()))
        try:
            self._keys = await asyncio.to_thread(fetch_signing_keys, self._config)
            self._success_time, self._has_failed = time.monotonic(), False
        except ConfigurationError as error:
            if not self._has_failed:
                logger.error("oidc_keys_not_fetched", extra={"fields": {"cause": str(error)}})
            self._has_failed = True
        self._attempt_time = time.monotonic()


def _read_roles(claims: dict[str, Any], name: str) -> set[str]:
    """`name` is a claim, or a dotted path into one. `scope` separates its values by spaces."""
    value: Any = claims
    for part in [name] if name in claims else name.split("."):
        value = value.get(part) if isinstance(value, dict) else None
    if isinstance(value, str):
        return set(value.split()) if name in ("scope", "scp") else {value}
    return {item for item in value if isinstance(item, str)} if isinstance(value, list) else set()
