"""`parallax doctor`: check a site and name the fix for each failure."""

import typer

from parallax_walk.cli.admin_options import ConfigArgument
from parallax_walk.cli.api_options import JsonOption, print_json, print_text


def diagnose_site(config_file: ConfigArgument, as_json: JsonOption = False) -> None:
    """Check the site's files, notes, model, privacy budget and neighbors. Exit 1 on a failure."""
    from parallax_walk.admin.doctor import run_checks

    checks = []
    for check in run_checks(config_file):
        checks.append(check)
        if not as_json:
            print_text(f"{check.status:<8}{check.name}: {check.detail}")
            if check.fix:
                print_text(f"{'':<8}fix: {check.fix}")
    is_healthy = all(check.status != "failed" for check in checks)
    if as_json:
        print_json({"is_healthy": is_healthy, "checks": checks})
    raise typer.Exit(0 if is_healthy else 1)
