"""The `parallax consortium` commands that order a rollback or pin evaluation texts."""

import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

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
    print_text,
)
from parallax_walk.cli.consortium_changes import sign_change
from parallax_walk.config.governance import VersionOrder
from parallax_walk.errors import ConfigurationError, ParallaxError

if TYPE_CHECKING:
    from parallax_walk.config.manifest import Manifest

StepArgument = Annotated[
    int, typer.Argument(min=0, max=2**63 - 1, help="From `parallax versions`.")
]
ReasonOption = Annotated[
    str, typer.Option(help="A short text that every site and analyst can see.")
]
WeightsHashOption = Annotated[
    str | None, typer.Option(help="From `parallax versions --json`.", show_default="asks the node")
]


def order_rollback(
    step: Annotated[int | None, typer.Argument(min=0, help="From `parallax versions`.")] = None,
    weights_hash: WeightsHashOption = None,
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
    from parallax_walk.admin.versions import order_import
    from parallax_walk.engine.versions.governance import check_not_withdrawn
    from parallax_walk.protocol.versions import Version

    if (step is not None) + (adapter_directory is not None) + cancels != 1:
        raise ConfigurationError("pass either STEP or --cancel or --adapter")
    authority = open_authority(authority_directory)
    if adapter_directory is not None:
        manifest = authority.load_manifest()
        ordered = order_import(manifest, adapter_directory, manifest.serial + 1)
        sign_change(authority, ordered, as_json)
        return
    version = None
    if step is not None:
        manifest = authority.load_manifest()
        # Step 0 stands for the base model of the current run.
        target = b"" if step else manifest.run.weights_hash
        target = target or _find_hash(
            manifest, step, weights_hash, urls, api_key, ca_file, requires_current_run=True
        )
        version = Version(step, target, 0)
        check_not_withdrawn(manifest, version.weights_hash)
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


def retain_version(
    step: StepArgument,
    reason: ReasonOption = "",
    weights_hash: WeightsHashOption = None,
    urls: UrlOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Keep and serve a version at every site until `release`."""
    from parallax_walk.admin import versions

    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    found_hash = _find_hash(manifest, step, weights_hash, urls, api_key, ca_file)
    order = VersionOrder(step, found_hash, reason)
    sign_change(authority, versions.retain_version(manifest, order), as_json)


def release_version(
    step: StepArgument,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """End the retention of a version, so that sites may delete it."""
    from parallax_walk.admin import versions

    authority = open_authority(authority_directory)
    sign_change(authority, versions.release_version(authority.load_manifest(), step), as_json)


def withdraw_version(
    step: StepArgument,
    reason: ReasonOption = "",
    weights_hash: WeightsHashOption = None,
    mistyped_step: Annotated[
        int | None,
        typer.Option("--replace", help="A wrong step that was signed with these weights."),
    ] = None,
    urls: UrlOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Stop serving and exporting a version at every site. This cannot be undone.

    If it is the newest version, reads are refused until the next publication or a `rollback`.
    """
    from parallax_walk.admin import versions

    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    found_hash = _find_hash(manifest, step, weights_hash, urls, api_key, ca_file)
    order = VersionOrder(step, found_hash, reason)
    changed = versions.withdraw_version(manifest, order, mistyped_step)
    sign_change(authority, changed, as_json)
    for item in sorted({*manifest.retained_versions} - {*changed.retained_versions}, key=str):
        print_text(f"warning: this ends the retention of step {item.step}", err=True)
    if manifest.rollback is not None and changed.rollback is None:
        description = manifest.rollback.describe_order()
        print_text(f"warning: this cancels {description}, unless it is carried out", err=True)


def describe_orders(manifest: "Manifest") -> tuple[dict[str, object], list[str]]:
    """Return the JSON fields and the lines of the retained and the withdrawn versions."""
    groups = {"retained": manifest.retained_versions, "withdrawn": manifest.withdrawn_versions}
    fields: dict[str, object] = {
        f"{name}_versions": [
            {"step": item.step, "weights_hash": item.weights_hash.hex(), "reason": item.reason}
            for item in orders
        ]
        for name, orders in groups.items()
    }
    lines = [
        f"{name}: step {item.step} ({item.weights_hash.hex()[:12]}) {item.reason}".rstrip()
        for name, orders in groups.items()
        for item in orders
    ]
    return fields, lines


def _find_hash(
    manifest: "Manifest",
    step: int,
    weights_hash: str | None,
    urls: UrlOption,
    api_key: ApiKeyOption,
    ca_file: CaFileOption,
    requires_current_run: bool = False,
) -> bytes:
    """Return `weights_hash` as bytes, or else the hash that a node lists for `step`."""
    if weights_hash is None:
        try:
            with create_client(urls, api_key, ca_file) as client:
                listed = client.find_version(step, manifest.genesis.hash.hex())
        except ParallaxError:
            if any(item.step == step for item in manifest.withdrawn_versions):
                raise ConfigurationError(f"step {step} is withdrawn") from None
            raise
        if requires_current_run and listed.run != (number := len(manifest.runs)):
            raise ConfigurationError(
                f"step {step} belongs to run {listed.run}, and a rollback stays within run "
                f"{number}; export the version for `rollback --adapter`"
            )
        weights_hash = listed.weights_hash
    if not re.fullmatch("[0-9a-fA-F]{64}", weights_hash):
        raise ConfigurationError("--weights-hash must have 64 hexadecimal digits")
    return bytes.fromhex(weights_hash)
