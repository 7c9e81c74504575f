"""`parallax export`: download a version as a PEFT adapter."""

import json
from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.errors import ConfigurationError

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
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Write the newest version to a directory, named by step, in PEFT's adapter format."""
    if selects_best and step is not None:
        raise ConfigurationError("--best and --step exclude each other")
    with options.create_client(urls, api_key, ca_file) as client:
        if selects_best:
            directory = client.export_best_version(output_directory)
        else:
            directory = client.export_version(output_directory, step)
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
    if as_json:
        exported_step = int(directory.name.rpartition("-")[2])
        options.print_json({"directory": str(directory), "step": exported_step})
    else:
        options.print_text(str(directory))
