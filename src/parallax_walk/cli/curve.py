"""`parallax curve`: export the learning curve."""

import time
from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.cli.admin_options import print_result


def export_curve(
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", help="The directory of the TensorBoard run.")
    ],
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write the losses in a node's ledger for TensorBoard, replacing an earlier export."""
    from parallax_walk.admin.curve import list_curve_points, write_tensorboard_run

    with options.create_client(urls, api_key, ca_file) as client:
        points = list_curve_points(client)
    write_tensorboard_run(output_directory, points, time.time())
    print_result(
        as_json,
        {"directory": str(output_directory), "point_count": len(points)},
        f"Wrote {len(points)} points. Run `tensorboard --logdir {output_directory}`.",
    )
