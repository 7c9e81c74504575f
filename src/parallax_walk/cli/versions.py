"""`parallax versions`: the published versions that a node stores."""

from parallax_walk.cli import api_options as options
from parallax_walk.status import VersionStatus


def list_versions(
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """List the versions that can be pinned or exported, oldest first."""
    with options.create_client(urls, api_key, ca_file) as client:
        versions = client.list_versions()
    if as_json:
        options.print_json(versions)
        return
    rows = [("step", "run", "weights", "held-out loss", "accuracy", "evidence", "")]
    for version in versions:
        loss = "-" if version.held_out_loss is None else f"{version.held_out_loss:.4f}"
        if version.loss_error:
            loss += f" +-{version.loss_error:.2f}"
        accuracy = "" if version.accuracy is None else f"{version.accuracy:.1%}"
        names = ["best"] * version.is_best + ["newest"] * (version is versions[-1])
        if (reason := version.retention_reason) is not None:
            names.append(f"retained ({reason})" if reason else "retained")
        labels = ", ".join(names)
        evidence = _describe_evidence(version)
        run = str(version.run) if versions[-1].run != 1 else ""
        rows.append(
            (str(version.step), run, version.weights_hash[:12], loss, accuracy, evidence, labels)
        )
    columns = [column for column in zip(*rows, strict=True) if any(column[1:])]
    options.print_table([(f"{step:>9}", *row) for step, *row in zip(*columns, strict=True)])


def _describe_evidence(version: VersionStatus) -> str:
    if version.change is not None:
        return (
            f"{version.change:+.2f} +-{version.change_error:.2f} from step {version.compared_step}"
        )
    return "" if version.distance is None else f"close to step {version.compared_step}"
