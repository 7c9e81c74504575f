"""The options and the output of the operators' commands."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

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
ModelOption = Annotated[
    str,
    typer.Option("--model", help="A Hugging Face name, a directory, or parallax-tiny for a trial."),
]
RankOption = Annotated[int | None, typer.Option(min=1, help="LoRA rank.", show_default="8")]
AlphaOption = Annotated[float | None, typer.Option(help="LoRA alpha.", show_default="2 rank")]
TargetModulesOption = Annotated[
    list[str] | None,
    typer.Option("--target-module", help="Repeatable.", show_default="the text layers"),
]
DtypeOption = Annotated[
    Literal["float32", "bfloat16", "nf4"] | None,
    typer.Option(help="The base model's type.", show_default="float32"),
]
RevisionOption = Annotated[str | None, typer.Option(help="The model's revision.")]
AssignmentsOption = Annotated[
    list[str] | None, typer.Option("--set", help="TABLE.NAME=VALUE, as for `set`.")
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
