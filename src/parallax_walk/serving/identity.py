"""Who sent a request, and what they may do."""

from dataclasses import dataclass
from datetime import UTC, datetime

from parallax_walk.config.api_config import Role
from parallax_walk.serving.responses import ApiError


@dataclass(frozen=True)
class Identity:
    """`name` is what the access log records. A token can have no `role`."""

    name: str
    role: Role | None
    can_download: bool = False
    expires_at: datetime | None = None

    def check_access(self, access: str) -> None:
        """Raise ApiError unless it may call an endpoint of the level `access`."""
        if self.expires_at is not None and datetime.now(UTC) >= self.expires_at:
            message = f"the API key or token expired at {self.expires_at}; get a new one"
            raise ApiError(401, "expired_api_key", message)
        if self.role is None:
            message = "the token's api.oidc.roles_claim has none of this site's roles"
            raise ApiError(403, "role_required", message)
        local_users = "at a node without api.keys, the node's own user or root"
        if self.role == "analyst" and access == "operator":
            message = f"this endpoint needs a key or token with role operator or, {local_users}"
            raise ApiError(403, "role_required", message)
        if self.role == "analyst" and access == "download" and not self.can_download:
            message = (
                "a download needs a key with can_download = true, a token with one of "
                f"api.oidc.download_roles or, {local_users}"
            )
            raise ApiError(403, "download_forbidden", message)
