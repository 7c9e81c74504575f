"""`parallax verify`: check an export against its signed model card."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.wire import PROVENANCE_FILE_NAME

if TYPE_CHECKING:
    from parallax_walk.serving.client import Client
    from parallax_walk.serving.model_card import ModelCard


def verify_directory(
    directory: Annotated[Path, typer.Argument(exists=True, file_okay=False, help="An export.")],
    ca_path: Annotated[
        Path,
        typer.Option("--ca", exists=True, dir_okay=False, help="The consortium's CA certificate."),
    ] = Path("ca.crt"),
    urls: Annotated[
        list[str] | None,
        typer.Option("--url", help="Also ask this node whether the version is withdrawn."),
    ] = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Check, without a network, that a site of the consortium exported exactly these files."""
    from parallax_walk.serving.model_card import list_facts, verify_export

    card = verify_export(directory, ca_path)
    if urls:
        with options.create_client(urls, api_key, ca_file) as client:
            _check_not_withdrawn(client, card, directory)
    other_names = {path.name for path in directory.iterdir()} - {*card.files, PROVENANCE_FILE_NAME}
    if other_names:
        message = f"warning: the signature does not cover {', '.join(sorted(other_names))}"
        options.print_text(message, err=True)
    if as_json:
        options.print_json(card)
    else:
        withdrawal = "None that the node knows of" if urls else "Not checked; pass --url"
        rows = [("Verified", ", ".join(card.files)), ("Withdrawal", withdrawal)]
        options.print_table([*rows, *list_facts(card)])


def _check_not_withdrawn(client: "Client", card: "ModelCard", directory: Path) -> None:
    from parallax_walk.serving.client import read_weights_hashes

    if client.get_genesis_hash() != card.genesis_hash:
        raise ConfigurationError(f"the node at --url is not of the consortium {card.consortium}")

    def print_warning(url: str) -> None:
        message = f"warning: {url} is down or refuses the key, and may know of a withdrawal"
        options.print_text(message, err=True)

    if client.fetch_withdrawals(print_warning) & {card.step, *read_weights_hashes(directory)}:
        raise ConfigurationError(f"the authority has withdrawn the weights of step {card.step}")
