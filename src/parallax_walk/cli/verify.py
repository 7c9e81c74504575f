"""`parallax verify`: check an export against its signed model card."""

from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.serving.wire import PROVENANCE_FILE_NAME


def verify_directory(
    directory: Annotated[Path, typer.Argument(exists=True, file_okay=False, help="An export.")],
    ca_path: Annotated[
        Path,
        typer.Option("--ca", exists=True, dir_okay=False, help="The consortium's CA certificate."),
    ] = Path("ca.crt"),
    as_json: options.JsonOption = False,
) -> None:
    """Check, without a network, that a site of the consortium exported exactly these files."""
    from parallax_walk.serving.model_card import list_facts, verify_export

    card = verify_export(directory, ca_path)
    other_names = {path.name for path in directory.iterdir()} - {*card.files, PROVENANCE_FILE_NAME}
    if other_names:
        message = f"warning: the signature does not cover {', '.join(sorted(other_names))}"
        options.print_text(message, err=True)
    if as_json:
        options.print_json(card)
    else:
        options.print_table([("Verified", ", ".join(card.files)), *list_facts(card)])
