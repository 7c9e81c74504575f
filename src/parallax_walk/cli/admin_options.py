"""The options and the output of the operators' commands."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from parallax_walk.cli.api_options import print_json, print_text

if TYPE_CHECKING:
    from parallax_walk.admin.authority import Authority

DEFAULT_AUTHORITY_DIRECTORY = Path("authority")


def resolve_config_file(path: Path) -> Path:
    return path / "node.toml" if path.is_dir() else path


ConfigArgument = Annotated[
    Path,
    typer.Argument(
        metavar="CONFIG",
        callback=resolve_config_file,
        help="The site's node.toml, or its directory.",
    ),
]
SiteArgument = Annotated[str, typer.Argument(metavar="SITE_ID")]
AuthorityOption = Annotated[
    Path,
    typer.Option(
        "--authority",
        envvar="PARALLAX_AUTHORITY",
        help="The directory with the CA key and the signed manifests.",
    ),
]
ModelDirectoryOption = Annotated[
    Path | None, typer.Option(help="A copy of the base model.", show_default="its name")
]
ValidityOption = Annotated[
    int, typer.Option("--days", min=1, max=3650, help="Validity of the certificates, in days.")
]


def open_authority(directory: Path) -> "Authority":
    from parallax_walk.admin.authority import Authority

    return Authority(directory)


def print_result(as_json: bool, fields: object, *lines: str) -> None:
    if as_json:
        print_json(fields)
    else:
        print_text("\n".join(lines))
