"""Verifies the bearer tokens of an OpenID Connect issuer. See journal/single-sign-on.md."""

import asyncio
import logging
import math
import time
from datetime import UTC, datetime
from functools import partial
from typing import Any
from urllib.parse import unquote

import jwt
import msgspec
import urllib3

from parallax_walk.config.api_config import OidcConfig, Role
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.identity import Identity
from parallax_walk.serving.local_users import is_loopback_host
from parallax_walk.serving.responses import ApiError, escape_surrogates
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
# Tokens that no known key has signed cause at most one fetch in this time.
MIN_FETCH_INTERVAL_S = 2.0
REFRESH_INTERVAL_S = 300.0
# While the issuer is unreachable, its keys stay in use until they are this old.
MAX_KEY_AGE_S = 6 * 3600.0
# For this long after a failed fetch, a token with a known key does not wait for the next one.
OUTAGE_EVIDENCE_S = 10.0

SigningKey = dict[str, Any]
_WRONG_KEY_ERRORS = (
    jwt.InvalidAlgorithmError,
    jwt.InvalidKeyError,
    jwt.InvalidSignatureError,
    jwt.PyJWKError,
)


class _Discovery(msgspec.Struct):
    issuer: str
    jwks_uri: str


class _KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


def fetch_signing_keys(config: OidcConfig) -> list[SigningKey]:
    """Return the issuer's keys, of which several can have one id, or raise ConfigurationError."""
    url = f"{config.issuer.rstrip('/')}/.well-known/openid-configuration"
    discovery = _fetch_document(config, url, _Discovery)
    if discovery.issuer != config.issuer:
        raise ConfigurationError(
            f"{url} names the issuer {discovery.issuer}; set api.oidc.issuer to it"
        )
    keys = _fetch_document(config, discovery.jwks_uri, _KeySet).keys
    return [key for key in keys if key.get("use", "sig") == "sig"]


def check_url(url: str) -> None:
    try:
        parts = urllib3.util.parse_url(url)
    except urllib3.exceptions.LocationParseError:
        parts = urllib3.util.Url()
    if parts.scheme != "https" and not (
        parts.scheme == "http" and is_loopback_host(parts.host or "")
    ):
        raise ConfigurationError(f"api.oidc needs an https URL, not {url}")


def _create_proxy_pool(proxy_url: str, **options: Any) -> urllib3.ProxyManager:
    """urllib3 ignores the credentials in a proxy's URL, and its errors would quote them."""
    try:
        parts = urllib3.util.parse_url(proxy_url)
    except urllib3.exceptions.LocationParseError:
        raise ValueError("api.oidc.proxy_url is invalid; percent-encode its password") from None
    credentials = parts.auth and unquote(parts.auth, "latin-1")
    headers = urllib3.make_headers(proxy_basic_auth=credentials)
    return urllib3.ProxyManager(parts._replace(auth=None).url, proxy_headers=headers, **options)


def _fetch_document(config: OidcConfig, url: str, document_type: Any) -> Any:
    check_url(url)
    create_pool = (
        partial(_create_proxy_pool, config.proxy_url) if config.proxy_url else urllib3.PoolManager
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
        self._keys: list[SigningKey] = []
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
            received_at = time.monotonic()
            try:
                claims = self._decode_token(token, algorithm, await self._get_keys(key_id))
            except _WRONG_KEY_ERRORS:
                if self._success_time >= received_at:
                    raise
                # An issuer can replace a key without a new id.
                keys = await self._get_keys(key_id, needs_refresh=True)
                claims = self._decode_token(token, algorithm, keys)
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
        return claims["sub"], Identity(escape_surrogates(name), role, can_download, expires_at)

    def _decode_token(self, token: str, algorithm: str, keys: list[SigningKey]) -> dict[str, Any]:
        error: Exception = jwt.InvalidKeyError("no key of api.oidc.issuer has signed it")
        for key in keys:
            try:
                return jwt.decode(
                    token,
                    jwt.PyJWK(key, key.get("alg", algorithm)),
                    ALGORITHMS,
                    {"require": ["exp", "sub"], "verify_exp": False},
                    audience=self._config.audience,
                    issuer=self._config.issuer,
                    leeway=CLOCK_SKEW_S,
                )
            except _WRONG_KEY_ERRORS as key_error:
                error = key_error
        raise error

    async def _get_keys(self, key_id: str | None, needs_refresh: bool = False) -> list[SigningKey]:
        now = time.monotonic()
        age_s = now - self._success_time
        is_usable = not needs_refresh and bool(self._find_keys(key_id)) and age_s <= MAX_KEY_AGE_S
        if age_s > REFRESH_INTERVAL_S or not is_usable:
            if self._fetch is None or self._fetch.done():
                self._fetch = asyncio.create_task(self._fetch_keys())
            # Only an issuer that was down a moment ago delays no token with a known key.
            is_down = self._has_failed and now - self._attempt_time <= OUTAGE_EVIDENCE_S
            if not (is_usable and is_down):
                await asyncio.shield(self._fetch)
        keys = self._find_keys(key_id)
        may_lack_key = self._has_failed and (needs_refresh or not keys)
        if time.monotonic() - self._success_time > MAX_KEY_AGE_S or may_lack_key:
            message = "this site cannot read the keys of api.oidc.issuer; its log has the cause"
            raise ApiError(503, "node_unavailable", message)
        return keys

    def _find_keys(self, key_id: str | None) -> list[SigningKey]:
        """An issuer with one key need not name it."""
        if key_id is None and self._keys:
            first_id = self._keys[0].get("kid")
            if all(key.get("kid") == first_id for key in self._keys):
                return self._keys
        return [key for key in self._keys if key.get("kid") == key_id]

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
