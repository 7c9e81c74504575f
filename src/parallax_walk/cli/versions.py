"""`parallax versions`: the published versions that a node stores."""

from parallax_walk.cli import api_options as options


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
    lines = [f"{'step':>9}  {'weights':<12}  held-out loss"]
    for version in versions:
        loss = "-" if version.held_out_loss is None else f"{version.held_out_loss:.4f}"
        if version.loss_error:
            loss += f" +-{version.loss_error:.2f}"
        labels = ["best"] * version.is_best + ["newest"] * (version is versions[-1])
        line = f"{version.step:>9}  {version.weights_hash[:12]}  {loss:<13}  {', '.join(labels)}"
        lines.append(line.rstrip())
    options.print_text("\n".join(lines))
