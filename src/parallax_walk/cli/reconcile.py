"""`parallax consortium reconcile`: sign a manifest that replaces two conflicting histories."""

from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.admin import RetiredKeyAction
from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AuthorityOption,
    open_authority,
    print_result,
)
from parallax_walk.cli.api_options import (
    ApiKeyOption,
    CaFileOption,
    JsonOption,
    UrlOption,
    create_client,
)


def reconcile_manifests(
    manifest_files: Annotated[
        list[Path] | None,
        typer.Argument(help="The other copies' manifest.json.", show_default="asks the node"),
    ] = None,
    retired_key_action: Annotated[
        RetiredKeyAction | None,
        typer.Option(
            "--retired-key",
            help="What to do with changes that only a CA key from before `rotate-ca` has signed.",
            show_default="list them, and sign nothing",
        ),
    ] = None,
    urls: UrlOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Merge manifests that another copy of the authority signed. This copy's settings win."""
    from parallax_walk.admin.distribution import collect_manifests
    from parallax_walk.admin.reconciliation import sign_reconciliation

    authority = open_authority(authority_directory)
    newest_record = None
    if manifest_files:
        signed_manifests = [path.read_bytes() for path in manifest_files]
    else:
        with create_client(urls, api_key, ca_file) as client:
            if (order := authority.load_manifest().rollback) is None:
                signed_manifests = client.list_signed_manifests()
            else:
                signed_manifests, newest_record = collect_manifests(client, order)
    others = [authority.verify_manifest(signed) for signed in signed_manifests]
    manifest, warnings = sign_reconciliation(authority, others, newest_record, retired_key_action)
    print_result(
        as_json,
        {"serial": manifest.serial, "warnings": warnings},
        *(f"warning: {warning}" for warning in warnings),
        f"Signed manifest {manifest.serial}. Check it with `parallax consortium show`, then run "
        f"`parallax consortium push {authority.manifest_file}`. Destroy the other copies.",
    )
