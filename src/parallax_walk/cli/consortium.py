"""`parallax consortium`: create a consortium, show its manifest and push it to the nodes."""

import os
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from parallax_walk.admin import DEFAULT_VALIDITY_DAYS
from parallax_walk.cli import consortium_changes as changes
from parallax_walk.cli import consortium_versions as versions
from parallax_walk.cli.admin_options import (
    DEFAULT_AUTHORITY_DIRECTORY,
    AlphaOption,
    AssignmentsOption,
    AuthorityOption,
    DtypeOption,
    ModelOption,
    RankOption,
    RevisionOption,
    TargetModulesOption,
    ValidityOption,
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
from parallax_walk.cli.calibrate import calibrate_training
from parallax_walk.cli.reconcile import reconcile_manifests
from parallax_walk.cli.recover import sign_recovery
from parallax_walk.cli.start_run import start_run
from parallax_walk.cli.upgrade import order_upgrade
from parallax_walk.errors import ConfigurationError
from parallax_walk.status import PauseCause

if TYPE_CHECKING:
    from parallax_walk.admin.topology import TopologyReport

SiteFileArgument = Annotated[
    Path,
    typer.Argument(help="CSV or TOML with site_id, region, and optionally address, uplink_mbit_s."),
]
LinkFileOption = Annotated[
    Path | None,
    typer.Option(
        "--links", help="CSV or TOML with a, b, and optionally mbit_s, rtt_ms. Default: proposed."
    ),
]


def check_topology(
    site_file: SiteFileArgument,
    link_file: LinkFileOption = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", help="Write the links to this new CSV file.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Propose links for a site list, or validate given ones. Nothing is signed."""
    from parallax_walk.admin import inventory, topology
    from parallax_walk.storage.files import write_file

    sites = inventory.load_sites(site_file)
    links = inventory.load_or_propose_links(sites, site_file, link_file)
    report = topology.check_topology(sites, links)
    if output_file is not None:
        write_file(output_file, inventory.encode_links_csv(sites, links), overwrite=False)
    print_result(as_json, report, *_format_topology(report))
    raise typer.Exit(1 if report.errors else 0)


def initialize_consortium(
    site_file: SiteFileArgument,
    request_directory: Annotated[
        Path, typer.Option("--requests", help="The directory with each site's .csr file.")
    ],
    model_name: ModelOption,
    name: Annotated[str, typer.Option(help="The consortium's name.")] = "consortium",
    link_file: LinkFileOption = None,
    rank: RankOption = None,
    alpha: AlphaOption = None,
    target_modules: TargetModulesOption = None,
    dtype: DtypeOption = None,
    revision: RevisionOption = None,
    adapter_directory: Annotated[
        Path | None,
        typer.Option("--adapter", help="Start from this adapter; see `parallax import`."),
    ] = None,
    assignments: AssignmentsOption = None,
    validity_days: ValidityOption = DEFAULT_VALIDITY_DAYS,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Create the CA, the sites' certificates and the first manifest. Never replaces a root."""
    from parallax_walk.adapter.peft_config import read_adapter_config
    from parallax_walk.admin import inventory, topology, training_plan
    from parallax_walk.admin.authority import Authority
    from parallax_walk.admin.certificates import load_signing_requests
    from parallax_walk.admin.change_validation import check_manifest, check_settings
    from parallax_walk.admin.changes import create_initial_settings
    from parallax_walk.admin.genesis import create_first_manifest
    from parallax_walk.admin.versions import order_import
    from parallax_walk.model.spec import TINY_MODEL_NAME

    sites = inventory.load_sites(site_file)
    links = inventory.load_or_propose_links(sites, site_file, link_file)
    report = topology.check_topology(sites, links)
    report.raise_for_errors()
    requests = load_signing_requests(request_directory, [site.site_id for site in sites])
    settings = create_initial_settings(assignments or [])
    check_settings(None, settings)
    if adapter_directory is not None and model_name != TINY_MODEL_NAME:
        config = read_adapter_config(adapter_directory)
        rank, alpha = rank or config.r, alpha or config.lora_alpha
        if isinstance(config.target_modules, list):
            target_modules = target_modules or config.target_modules
    authority = Authority.create(authority_directory)
    authority.check_genesis_unsigned()
    # Imports torch, which takes seconds, so the other inputs are checked first.
    from parallax_walk.admin.model_check import load_checked_model
    from parallax_walk.training.calibration import measure_noise_tolerance

    loaded = load_checked_model(
        model_name, settings.training, rank, alpha, target_modules, dtype, revision
    )
    settings = create_initial_settings(assignments or [], measure_noise_tolerance(loaded))
    manifest = create_first_manifest(
        name, sites, requests, links, loaded.spec, settings.training, settings.walk
    )
    manifest = replace(manifest, evaluation=settings.evaluation)
    if adapter_directory is not None:
        manifest = order_import(manifest, adapter_directory, manifest.serial)
    warnings = check_manifest(None, manifest)
    for request in requests:
        authority.create_certificate(
            request.site_id, request.public_key, timedelta(days=validity_days)
        )
    authority.sign_genesis(manifest)
    budget_end = training_plan.describe_budget_end(settings.training, report.member_count)
    print_result(
        as_json,
        {
            "serial": manifest.serial,
            "manifest_file": str(authority.manifest_file),
            "genesis_hash": manifest.genesis.hash.hex(),
            "topology": report,
            "learning_rate": settings.training.learning_rate,
            "sites": training_plan.forecast_sites(settings.training, loaded.spec),
            "lookahead": training_plan.describe_lookahead(settings.training),
            "budget_end": budget_end,
            "warnings": warnings,
        },
        *_format_topology(report),
        *training_plan.format_forecasts(settings.training, loaded.spec),
        budget_end,
        *(f"warning: {warning}" for warning in warnings),
        f"Signed genesis {manifest.genesis.hash.hex()[:12]}. Send each site {authority.ca_file}, "
        f"{authority.manifest_file} and {authority.get_certificate_file('SITE_ID')}.",
    )


def show_manifest(
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY, as_json: JsonOption = False
) -> None:
    """Show the newest signed manifest: settings, members, key fingerprints and expiry dates."""
    import msgspec

    from parallax_walk.admin.changes import format_assignments, get_settings
    from parallax_walk.admin.members import list_members
    from parallax_walk.admin.topology import check_topology
    from parallax_walk.admin.training_plan import describe_budget_end, format_forecasts
    from parallax_walk.config.recovery_histories import get_active_order

    authority = open_authority(authority_directory)
    manifest = authority.load_manifest()
    members = list_members(authority, manifest)
    report = check_topology(manifest.sites, manifest.links)
    settings = msgspec.to_builtins(get_settings(manifest))
    fields = {
        "name": manifest.name,
        "serial": manifest.serial,
        "generation": manifest.generation,
        "protocol_level": manifest.protocol_level,
        "genesis_hash": manifest.genesis.hash.hex(),
        "run": len(manifest.runs),
        "model": manifest.model.name,
        "revision": manifest.model.revision,
        "dtype": manifest.model.dtype,
        "rank": manifest.model.rank,
        "evaluation_text_count": len(manifest.evaluation_texts),
        "order": order.describe_order() if (order := get_active_order(manifest)) else None,
    }
    budget_end = describe_budget_end(manifest.training, report.member_count)
    orders, order_lines = versions.describe_orders(manifest)
    print_result(
        as_json,
        {**fields, **orders, **settings, "members": members, "topology": report}
        | {"budget_end": budget_end},
        *(f"{name}: {value}" for name, value in fields.items() if value is not None),
        *order_lines,
        *format_assignments(settings),
        *format_forecasts(manifest.training, manifest.model),
        budget_end,
        *(
            f"{member.site_id}: region {member.region}, {member.address or 'outbound-only'}, "
            f"key {member.key_fingerprint}, certificate "
            f"{'revoked' if member.is_revoked else member.certificate_expiry or 'not on file'}, "
            f"neighbors {' '.join(member.neighbors)}"
            for member in members
        ),
        *_format_topology(report),
    )


def push_manifest(
    manifest_file: Annotated[
        Path | None, typer.Argument(help="Default: the authority's newest manifest.")
    ] = None,
    timeout_s: Annotated[
        float, typer.Option("--timeout", min=0, help="Seconds to wait for the reachable sites.")
    ] = 60.0,
    force: Annotated[
        bool, typer.Option("--force", help="Push a manifest that can stop the walk.")
    ] = False,
    urls: UrlOption = None,
    api_key: ApiKeyOption = None,
    ca_file: CaFileOption = None,
    authority_directory: AuthorityOption = DEFAULT_AUTHORITY_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Hand a signed manifest to one node, which spreads it. This needs no CA key."""
    from parallax_walk.admin import distribution
    from parallax_walk.admin.authority import complete_signature
    from parallax_walk.config.loading import read_text_file

    if manifest_file is None:
        signed = open_authority(authority_directory).read_signed_manifest()
    else:
        complete_signature(manifest_file.parent)
        signed = read_text_file(manifest_file).encode()
    with create_client(urls, api_key, ca_file) as client:
        manifest = distribution.push_manifest(client, signed, force)
        coverage = distribution.wait_for_coverage(client, manifest, timeout_s)
        status = client.get_status()
    if status.has_manifest_conflict:
        raise ConfigurationError(status.pause_reason)
    if status.pause_cause in (PauseCause.REMOVED, PauseCause.REVOKED):
        raise ConfigurationError(
            f"{status.site_id} has manifest {manifest.serial}, but cannot tell which members have "
            "stored it, so repeat the push at another site's node. Its status: "
            f"{status.pause_reason}"
        )
    lines = [
        f"{coverage.updated_count} of {coverage.member_count} members have stored manifest "
        f"{coverage.serial}."
    ]
    if coverage.unreachable_sites:
        lines.append(f"Updated when they connect: {', '.join(coverage.unreachable_sites)}")
    if coverage.pending_sites:
        lines.append(f"error: reachable but not updated: {', '.join(coverage.pending_sites)}")
    print_result(as_json, coverage, *lines)
    raise typer.Exit(1 if coverage.pending_sites else 0)


def _format_topology(report: "TopologyReport") -> list[str]:
    return [
        f"{report.member_count} sites in {report.region_count} regions, {report.link_count} links, "
        f"{report.min_degree} to {report.max_degree} neighbors each.",
        *(f"warning: {warning}" for warning in report.warnings),
        *(f"error: {error}" for error in report.errors),
    ]


consortium_app = typer.Typer(
    help="Sign and push the manifest. Only push, rollback, upgrade and reconcile contact a node.",
    no_args_is_help=True,
)


@consortium_app.callback()
def limit_thread_spinning() -> None:
    # Measuring a model takes many short steps, which spinning OpenMP threads slow severalfold on a
    # busy machine. torch reads this when it is imported. See journal/workers.md.
    os.environ.setdefault("GOMP_SPINCOUNT", "1000")


consortium_app.command("topology")(check_topology)
consortium_app.command("init")(initialize_consortium)
consortium_app.command("show")(show_manifest)
consortium_app.command("push")(push_manifest)
consortium_app.command("add")(changes.add_site)
consortium_app.command("update")(changes.update_site)
consortium_app.command("remove")(changes.remove_site)
consortium_app.command("renew")(changes.renew_certificates)
consortium_app.command("rotate-ca")(changes.rotate_ca)
consortium_app.command("revoke")(changes.revoke_certificates)
consortium_app.command("link")(changes.set_link)
consortium_app.command("unlink")(changes.remove_link)
consortium_app.command("set")(changes.set_settings)
consortium_app.command("calibrate")(calibrate_training)
consortium_app.command("start-run")(start_run)
consortium_app.command("pause")(changes.pause_walk)
consortium_app.command("resume")(changes.resume_walk)
consortium_app.command("pin-model")(changes.pin_model_files)
consortium_app.command("pin-texts")(versions.pin_evaluation_texts)
consortium_app.command("rollback")(versions.order_rollback)
consortium_app.command("retain")(versions.retain_version)
consortium_app.command("release")(versions.release_version)
consortium_app.command("withdraw")(versions.withdraw_version)
consortium_app.command("upgrade")(order_upgrade)
consortium_app.command("reconcile")(reconcile_manifests)
consortium_app.command("sign-recovery")(sign_recovery)
