"""`parallax export`: download a version, or every new one, as a PEFT or GGUF adapter."""

import json
import os
import time
from collections.abc import Callable, Iterator
from functools import cache, partial
from pathlib import Path, PurePath
from typing import TYPE_CHECKING, Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.serving.wire import format_adapter_name

if TYPE_CHECKING:
    from parallax_walk.serving.client import Client
    from parallax_walk.serving.follower import Follower

POLL_INTERVAL_S = 1.0
_VLLM_DEFAULT_MAX_RANK = 16
# The larger values that vLLM's --max-lora-rank accepts.
_VLLM_MAX_RANKS = (32, 64, 128, 256, 320, 512)


def export_version(
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", help="The parent of the new adapter directory.")
    ] = Path(),
    step: options.StepOption = None,
    selects_best: Annotated[
        bool, typer.Option("--best", help="Export the version that `parallax versions` marks best.")
    ] = False,
    base_gguf: Annotated[
        Path | None,
        typer.Option(
            "--gguf",
            exists=True,
            dir_okay=False,
            help="Add adapter.gguf for this base model's file.",
        ),
    ] = None,
    follows: Annotated[
        bool, typer.Option("--follow", help="Go on with each new version, and link it as `latest`.")
    ] = False,
    kept_count: Annotated[
        int, typer.Option("--keep", min=1, help="With --follow: the newest versions to keep.")
    ] = 3,
    vllm_url: Annotated[
        str | None,
        typer.Option("--vllm", help="With --follow: a vLLM server's URL. Its key is VLLM_API_KEY."),
    ] = None,
    vllm_directory: Annotated[
        str | None, typer.Option(help="The path of --output in vLLM's container, if it differs.")
    ] = None,
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write the newest version to a directory, named by step, in PEFT's adapter format."""
    if selects_best + follows + (step is not None) > 1:
        raise ConfigurationError("--best, --step and --follow exclude each other")
    if (vllm_url and not follows) or (vllm_directory and not vllm_url):
        raise ConfigurationError("--vllm needs --follow, and --vllm-directory needs --vllm")
    with options.create_client(urls, api_key, ca_file) as client:
        add_files = None if base_gguf is None else _create_gguf_converter(base_gguf, client)
        if follows:
            from parallax_walk.serving.follower import open_follower
            from parallax_walk.serving.vllm import VllmServer

            path = PurePath(vllm_directory or output_directory.absolute())
            vllm = VllmServer(vllm_url, os.getenv("VLLM_API_KEY"), path) if vllm_url else None
            report = partial(_print_withdrawal, as_json=as_json)
            with open_follower(
                client, output_directory, kept_count, add_files, vllm, report
            ) as follower:
                for index, step in enumerate(_follow_versions(follower)):
                    directory = output_directory / format_adapter_name(step)
                    if index == 0:
                        _print_notes(directory)
                    line = json.dumps({"directory": str(directory), "step": step})
                    options.print_text(line if as_json else str(directory))
            return
        if selects_best:
            directory = client.export_best_version(output_directory, add_files)
        else:
            directory = client.export_version(output_directory, step, add_files)
    _print_notes(directory)
    if as_json:
        exported_step = int(directory.name.rpartition("-")[2])
        options.print_json({"directory": str(directory), "step": exported_step})
    else:
        options.print_text(str(directory))


def _create_gguf_converter(base_path: Path, client: "Client") -> Callable[[Path], None]:
    try:
        from parallax_walk.serving.gguf_export import GgufConverter
    except ModuleNotFoundError as error:
        message = f"--gguf needs the package {error.name}; run `pip install './client[gguf]'`"
        raise ConfigurationError(message) from None
    from parallax_walk.serving.model_card import read_unverified_card

    converter = GgufConverter(base_path)

    @cache
    def check_base_model(run: int | None) -> None:
        if not (run and converter.check_base_model(client.fetch_final_norm(run))):
            typer.echo(f"note: only the shapes in {base_path} could be checked", err=True)

    def add_gguf_file(directory: Path) -> None:
        converter.add_gguf_file(directory)
        card = read_unverified_card(directory)
        check_base_model(card.run if card else None)

    return add_gguf_file


def _print_withdrawal(step: int, as_json: bool) -> None:
    """An engine that is restarted for each line of the output must unload this version too."""
    fields = {"directory": None, "step": step, "withdrawn": True}
    options.print_text(json.dumps(fields) if as_json else f"withdrawn: step {step}")


def _follow_versions(follower: "Follower") -> Iterator[int]:
    """Outlast outages of the sites, the disk and vLLM. Only a wrong setting or key ends it."""
    from parallax_walk.serving.transport import SiteError

    reported: set[str] = set()
    while True:
        errors: list[Exception] = []
        fatal_error = None
        try:
            yield from follower.deliver_versions()
        except (ParallaxError, OSError) as error:
            is_forbidden = isinstance(error, SiteError) and error.status in (401, 403, 421)
            if is_forbidden or isinstance(error, ConfigurationError):
                fatal_error = error
            else:
                errors.append(error)
        try:
            follower.apply_retention()
        except (ParallaxError, OSError) as error:
            errors.append(error)
        messages = set(map(str, errors))
        for message in messages - reported:
            options.print_text(f"warning: {message}{'' if fatal_error else '; retrying'}", err=True)
        if fatal_error:
            raise fatal_error
        reported = messages
        time.sleep(POLL_INTERVAL_S)


def _print_notes(directory: Path) -> None:
    rank = json.loads((directory / "adapter_config.json").read_text())["r"]
    if rank > _VLLM_DEFAULT_MAX_RANK:
        limit = next((limit for limit in _VLLM_MAX_RANKS if limit >= rank), None)
        advice = f"start vLLM with --max-lora-rank {limit}" if limit else "vLLM cannot load it"
        typer.echo(f"note: the adapter has rank {rank}; {advice}", err=True)
    base_model_path = directory / "base_model.json"
    if base_model_path.exists() and json.loads(base_model_path.read_text())["dtype"] == "nf4":
        typer.echo(
            "note: the adapter was trained on a 4-bit (nf4) base model; load the base model with "
            f"the quantization_config in {base_model_path}",
            err=True,
        )
