"""`parallax audit`: verify a site's ledger."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from parallax_walk.cli.admin_options import print_result
from parallax_walk.cli.api_options import JsonOption

if TYPE_CHECKING:
    from parallax_walk.admin.audit import AuditReport


def audit_ledger(
    path: Annotated[
        Path, typer.Argument(exists=True, help="A node.toml, its directory, or a state directory.")
    ],
    ca_file: Annotated[
        Path | None,
        typer.Option(help="The consortium's CA. Default: from node.toml, or PATH/../ca.crt."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Verify the ledger's hash chain and certificates, also while the node runs."""
    from parallax_walk.admin.audit import audit_state_directory
    from parallax_walk.config.loading import load_node_config, read_text_file

    if (path / "node.toml").exists():
        path /= "node.toml"
    if path.is_dir():
        state_directory, manifest_files = path, []
        ca_file = ca_file or path.resolve().parent / "ca.crt"
    else:
        config = load_node_config(path)
        state_directory, manifest_files = Path(config.state_directory), [config.manifest_file]
        ca_file = ca_file or Path(config.ca_file)
    report = audit_state_directory(
        state_directory,
        read_text_file(ca_file).encode(),
        [read_text_file(Path(file)).encode() for file in manifest_files],
    )
    print_result(as_json, report, *format_report(report))
    raise typer.Exit(1 if report.errors else 0)


def format_report(report: "AuditReport") -> list[str]:
    if report.first_slot is None:
        lines = ["The ledger has no rows."]
    else:
        origin = "genesis" if report.first_slot == 1 else "the retention horizon"
        lines = [
            f"Slots {report.first_slot} to {report.last_slot}, from {origin}: step {report.step}, "
            f"epoch {report.epoch}, generation {report.generation}.",
            f"{report.verified_row_count} of {report.row_count} rows are covered by "
            f"{report.certificate_count} certificates and {report.recovery_count} recoveries.",
        ]
    if report.unverified_tail_count:
        lines.append(f"Unverified tail: the last {report.unverified_tail_count} rows.")
    lines += [f"Gap: this site lacks slots {first} to {last}." for first, last in report.gaps]
    lines += [f"error: {error}" for error in report.errors]
    return [*lines, "Audit failed." if report.errors else "Audit passed."]
