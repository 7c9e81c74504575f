"""`parallax consortium upgrade`: order the newest protocol level of this release."""

from typing import Annotated

import typer
from msgspec.structs import replace

from parallax_walk.cli import api_options as options
from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AuthorityOption,
    open_authority,
    print_result,
)
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol import levels


def order_upgrade(
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="List the lagging sites, and sign nothing.")
    ] = False,
    is_offline: Annotated[
        bool, typer.Option("--offline", help="Ask no node. The order waits for enough sites.")
    ] = False,
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: options.JsonOption = False,
) -> None:
    """Move the consortium to this release's protocol level. No site can go back afterwards."""
    from parallax_walk.admin.distribution import fetch_manifest
    from parallax_walk.admin.upgrade import check_readiness

    authority = open_authority(authority_directory)
    manifest, level = authority.load_manifest(), levels.SUPPORTED_LEVELS.highest
    readiness, lines = None, []
    if manifest.protocol_level >= level:
        lines.append(
            f"Manifest {manifest.serial} already orders protocol level {manifest.protocol_level}, "
            "and this release has no higher one."
        )
    else:
        if not is_offline:
            with options.create_client(urls, api_key, ca_file) as client:
                if fetch_manifest(client).genesis != manifest.genesis:
                    raise ConfigurationError("the node at --url belongs to another consortium")
                readiness = check_readiness(client.list_sites(), level)
            lines += readiness.describe_sites(level)
        if not is_dry_run:
            manifest = authority.sign_successor(replace(manifest, protocol_level=level))
            lines.append(
                f"Signed manifest {manifest.serial}. Level {level} starts after "
                f"`parallax consortium push {authority.manifest_file}`."
            )
    fields = {"serial": manifest.serial, "protocol_level": manifest.protocol_level}
    print_result(as_json, {**fields, "readiness": readiness}, *lines)
