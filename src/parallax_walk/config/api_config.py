"""The `[api]` table of `node.toml`."""

from datetime import datetime
from typing import Annotated, Literal

import msgspec

Role = Literal["analyst", "operator"]
PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]


class ApiKey(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An entry printed by `parallax api-key`. The node stores only the key's SHA-256 digest."""

    name: str
    sha256: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$")]
    role: Role = "analyst"
    # Whether an analyst may download weights, after which no query passes the access log.
    can_download: bool = False
    expires_at: Annotated[datetime, msgspec.Meta(tz=True)] | None = None


class OidcConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An issuer whose bearer tokens the API accepts, and the values that grant each role."""

    issuer: str
    audience: Annotated[str, msgspec.Meta(min_length=1)]
    roles_claim: str = "roles"
    analyst_roles: tuple[str, ...] = ("parallax-analyst",)
    download_roles: tuple[str, ...] = ("parallax-download",)
    operator_roles: tuple[str, ...] = ("parallax-operator",)
    # The access log records it before the token's subject.
    name_claim: str = "preferred_username"
    ca_file: str | None = None
    proxy_url: str | None = None


class ApiConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    listen_address: str = "127.0.0.1:8400"
    # Without keys or `oidc`, `listen_address` must be a loopback address.
    keys: tuple[ApiKey, ...] = ()
    tls_certificate_file: str | None = None
    tls_key_file: str | None = None
    # Allows plain HTTP beyond loopback, for an address that only a TLS proxy can reach.
    behind_tls_proxy: bool = False
    # Outside `state_directory`, which can be wiped or restored.
    access_log_directory: str = "access-log"
    max_access_log_bytes: Annotated[int, msgspec.Meta(ge=1 << 20)] = 2 << 30
    max_request_bytes: PositiveInt = 256 * 1024
    max_completion_tokens: PositiveInt = 2048
    # Both limits apply to each key. A request counts once per completion that it asks for.
    max_requests_per_s: PositiveFloat = 2000.0
    max_concurrent_completions: PositiveInt = 256
    # The share of one core that requests may take from the node's event loop, over all keys.
    max_cpu_share: Annotated[float, msgspec.Meta(ge=0.01, le=1)] = 0.25
    # Completions are refused while a 16-token query would take longer than this.
    target_latency_s: PositiveFloat = 4.0
    # Longest wait for the next token. It includes loading the base model.
    inference_timeout_s: PositiveFloat = 600.0
    oidc: OidcConfig | None = None
