"""`parallax site`: the enrolment steps that run at a site, and its budget."""

from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli.admin_options import ConfigArgument, SiteArgument, print_result
from parallax_walk.cli.api_options import JsonOption

site_app = typer.Typer(
    help="Manage this site's key, configuration and privacy budget.", no_args_is_help=True
)


@site_app.command("init")
def initialize_site(
    site_id: SiteArgument,
    directory: Annotated[Path, typer.Option(help="Where the site's files go.")] = Path(),
    listen_address: Annotated[
        str, typer.Option("--listen", help="Where neighbors connect.")
    ] = "0.0.0.0:7400",
    is_outbound_only: Annotated[
        bool, typer.Option("--outbound-only", help="Accept no connections from neighbors.")
    ] = False,
    api_address: Annotated[
        str, typer.Option("--api-listen", help="Where the HTTP API listens.")
    ] = "127.0.0.1:8400",
    as_json: JsonOption = False,
) -> None:
    """Create node.toml, a key, a state directory and a signing request. Existing ones are kept."""
    from parallax_walk.admin import enrolment

    config_file = directory / "node.toml"
    config_state = "Kept the existing" if config_file.exists() else "Wrote"
    request_file = enrolment.initialize_site(
        directory, site_id, None if is_outbound_only else listen_address, api_address
    )
    _print_request(
        request_file,
        as_json,
        f"{config_state} {config_file}. Save the authority's reply in {directory} as site.crt, "
        "ca.crt and manifest.json.",
    )


@site_app.command("rekey")
def request_new_key(
    config_file: ConfigArgument,
    key_file: Annotated[Path, typer.Argument(help="Where to write the new key.")],
    as_json: JsonOption = False,
) -> None:
    """Create a replacement key and its signing request. The node keeps using the old key."""
    from parallax_walk.admin.enrolment import create_site_request
    from parallax_walk.config.loading import load_node_config
    from parallax_walk.errors import ConfigurationError

    config = load_node_config(config_file)
    if key_file.exists():
        raise ConfigurationError(f"{key_file} exists; name a new file for the new key")
    request_file = key_file.with_name(f"{key_file.name}.csr")
    # Only the genesis record reads the store id of a request.
    create_site_request(config.site_id, 0, key_file, request_file)
    _print_request(
        request_file,
        as_json,
        f"When the reply arrives, set key_file to {key_file}, replace certificate_file and "
        "manifest_file, and restart the node.",
    )


@site_app.command("declare-budget")
def declare_budget(
    config_file: ConfigArgument,
    training_percent: Annotated[
        float,
        typer.Option(min=0, max=100, help="The most that training can have spent of its budget."),
    ],
    held_out_percent: Annotated[
        float, typer.Option(min=0, max=100, help="The same for the reports on held-out notes.")
    ],
    as_json: JsonOption = False,
) -> None:
    """State what was spent, after an upgrade or the loss of the budget files. It never refunds.

    Take the highest values of the metrics parallax_privacy_spent_share and
    parallax_privacy_held_out_spent_share, and round them up. 100 is always safe: it ends that
    kind of release under every later epsilon. After an upgrade from a release before 0.5.0, give 0
    if the budget files were never lost or restored, which keeps what they show.
    """
    import math

    from parallax_walk.admin.doctor import load_site_manifest
    from parallax_walk.admin.training_check import open_site_budget
    from parallax_walk.config.loading import load_node_config
    from parallax_walk.storage.marker_files import MARKER_NAME

    if math.isnan(training_percent + held_out_percent):
        raise typer.BadParameter("--training-percent and --held-out-percent must be numbers")
    config = load_node_config(config_file)
    manifest = load_site_manifest(config)
    budget, privacy = open_site_budget(config, manifest), manifest.training.privacy
    budget.declare_spending(
        {"training": training_percent / 100, "held_out": held_out_percent / 100},
        privacy,
        has_restore_marker=Path(config.state_directory, MARKER_NAME).exists(),
    )
    status = budget.read_status(privacy)
    print_result(as_json, status, f"{status.describe_spending()}.")


@site_app.command("confirm-patients")
def confirm_patients(config_file: ConfigArgument, as_json: JsonOption = False) -> None:
    """State that the notes directory has every patient that this site has ever imported.

    Run it when the status asks for it, after you have imported every export again that the notes
    may lack. Patients who arrive later then get a privacy budget of their own.
    """
    from parallax_walk.admin.doctor import load_site_manifest
    from parallax_walk.admin.training_check import open_site_budget
    from parallax_walk.config.loading import load_node_config

    config = load_node_config(config_file)
    manifest = load_site_manifest(config)
    budget, privacy = open_site_budget(config, manifest), manifest.training.privacy
    budget.confirm_patients(privacy)
    status = budget.read_status(privacy)
    print_result(as_json, status, f"{status.describe_spending()}.")


def _print_request(request_file: Path, as_json: bool, next_step: str) -> None:
    from parallax_walk.admin.certificates import get_key_fingerprint, load_signing_request

    fingerprint = get_key_fingerprint(load_signing_request(request_file).public_key)
    print_result(
        as_json,
        {"request_file": str(request_file), "key_fingerprint": fingerprint},
        f"Send {request_file} to the consortium's authority. Key fingerprint: {fingerprint}",
        next_step,
    )
