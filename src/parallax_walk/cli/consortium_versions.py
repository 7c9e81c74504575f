"""The `parallax consortium` commands that order a rollback or pin evaluation texts."""

import re
from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AuthorityOption,
    open_authority,
)
from parallax_walk.cli.api_options import (
    ApiKeyOption,
    CaFileOption,
    JsonOption,
    UrlOption,
    create_client,
)
from parallax_walk.cli.consortium_changes import sign_change
from parallax_walk.errors import ConfigurationError


def order_rollback(
    step: Annotated[int | None, typer.Argument(min=0, help="From `parallax versions`.")] = None,
    weights_hash: Annotated[
        str | None,
        typer.Option(help="From `parallax versions --json`.", show_default="asks the node"),
    ] = None,
    adapter_directory: Annotated[
        Path | None, typer.Option("--adapter", help="An exported adapter, for `parallax import`.")
    ] = None,
    cancels: Annotated[
        bool, typer.Option("--cancel", help="Withdraw an order that has not been carried out.")
    ] = False,
    urls: UrlOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Commit the weights of a published version again, as a new and higher step."""
    from parallax_walk.admin import changes
    from parallax_walk.protocol.versions import Version

    if (step is not None) + (adapter_directory is not None) + cancels != 1:
        raise ConfigurationError("pass either STEP or --cancel or --adapter")
    authority = open_authority(authority_directory)
    if adapter_directory is not None:
        from parallax_walk.admin.versions import order_import

        manifest = authority.load_manifest()
        ordered = order_import(manifest, adapter_directory, manifest.serial + 1)
        sign_change(authority, ordered, as_json)
        return
    version = None
    if step is not None:
        if weights_hash is None:
            genesis_hash = authority.load_manifest().genesis.hash.hex()
            with create_client(urls, api_key, ca_file) as client:
                weights_hash = client.find_version(step, genesis_hash).weights_hash
        if not re.fullmatch("[0-9a-fA-F]{64}", weights_hash):
            raise ConfigurationError("--weights-hash must have 64 hexadecimal digits")
        version = Version(step, bytes.fromhex(weights_hash), 0)
    sign_change(authority, changes.order_rollback(authority.load_manifest(), version), as_json)


def pin_evaluation_texts(
    sources: Annotated[
        list[Path] | None,
        typer.Argument(help="Public texts in JSON Lines, JSON, CSV or TSV."),
    ] = None,
    text_column: Annotated[str, typer.Option(help="The column with the text.")] = "text",
    clears: Annotated[bool, typer.Option("--clear", help="Use the held-out notes again.")] = False,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Evaluate versions on these texts. Every site receives them, so they must not be notes."""
    from msgspec.structs import replace

    from parallax_walk.admin.evaluation_texts import read_evaluation_texts

    if clears == bool(sources):
        raise ConfigurationError("pass either files or --clear")
    authority = open_authority(authority_directory)
    texts = read_evaluation_texts(sources or [], text_column)
    sign_change(authority, replace(authority.load_manifest(), evaluation_texts=texts), as_json)
