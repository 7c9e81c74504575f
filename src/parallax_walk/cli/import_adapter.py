"""`parallax import`: upload the adapter that the manifest orders."""

from pathlib import Path
from typing import Annotated

import typer

from parallax_walk.cli import api_options as options
from parallax_walk.cli.admin_options import print_result


def import_adapter(
    adapter_directory: Annotated[Path, typer.Argument(help="A PEFT adapter, as `export` writes.")],
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Upload the adapter of `consortium rollback --adapter` or `init --adapter` to one node."""
    from parallax_walk.adapter.codec import encode_weights
    from parallax_walk.adapter.peft_import import read_peft_adapter
    from parallax_walk.config.signed_manifest import decode_unverified_manifest

    with options.create_client(urls, api_key, ca_file) as client:
        manifest = decode_unverified_manifest(client.get_signed_manifest())
        weights = read_peft_adapter(adapter_directory, manifest.model)
        client.upload_weights(weights.weights_hash, encode_weights(weights, None))
    print_result(
        as_json,
        {"weights_hash": weights.weights_hash.hex()},
        f"Uploaded {weights.weights_hash.hex()[:12]}. It is served once it passes its evaluation.",
    )
