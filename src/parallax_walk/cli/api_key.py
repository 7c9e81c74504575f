"""`parallax api-key`: create a key for a node's HTTP API."""

import secrets
from datetime import UTC, datetime, timedelta
from typing import Annotated

import msgspec
import typer

from parallax_walk.cli import api_options as options
from parallax_walk.config.api_config import ApiKey, Role
from parallax_walk.serving.wire import hash_api_key


def create_api_key(
    name: Annotated[str, typer.Argument(help="A label for the key's holder.")],
    is_operator: Annotated[
        bool, typer.Option("--operator", help="Allow every call, including downloads.")
    ] = False,
    can_download: Annotated[
        bool, typer.Option("--download", help="Also allow `parallax export`.")
    ] = False,
    lifetime_days: Annotated[
        int | None, typer.Option("--days", min=1, max=36_500, help="Expire after this many days.")
    ] = None,
    as_json: options.JsonOption = False,
) -> None:
    """Print a new API key, and the entry for node.toml that holds its digest."""
    api_key = f"pw-{secrets.token_urlsafe(32)}"
    now = datetime.now(UTC).replace(microsecond=0)
    expires_at = None if lifetime_days is None else now + timedelta(lifetime_days)
    role: Role = "operator" if is_operator else "analyst"
    entry = ApiKey(name, hash_api_key(api_key), role, can_download, expires_at)
    if as_json:
        options.print_json({"key": api_key, **msgspec.structs.asdict(entry)})
        return
    options.print_text(
        f"Key (not stored anywhere; give it to its holder):\n\n{api_key}\n\n"
        "Append this to node.toml on each site that accepts the key. No restart is needed:\n\n"
        f"[[api.keys]]\n{msgspec.toml.encode(entry).decode()}"
    )
