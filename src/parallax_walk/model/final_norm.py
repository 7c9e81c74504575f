"""Reads the weights of a base model's last normalization layer, without torch.

Quantization leaves them exact, so they identify the model in a GGUF file.
"""

import hashlib
import json
from pathlib import Path
from typing import Any

from blake3 import blake3

from parallax_walk.adapter.peft_import import convert_to_float32
from parallax_walk.config.model import ModelSpec
from parallax_walk.errors import ConfigurationError
from parallax_walk.model.files import find_model_directory

_TENSOR_SUFFIXES = ("model.norm.weight", "ln_f.weight")
# The limit of the safetensors format.
_MAX_HEADER_BYTES = 100_000_000


def read_final_norm(spec: ModelSpec, model_directory: str | None) -> list[float] | None:
    """Return None unless this site has the manifest's file with such a tensor."""
    names = [name for name in spec.file_hashes if name.endswith(".safetensors")]
    try:
        for name in names:
            path = find_model_directory(spec, model_directory, may_download=False) / name
            if (values := _read_tensor(path, spec.file_hashes[name])) is not None:
                return values
    except (ConfigurationError, OSError, ValueError):
        pass
    return None


def _read_tensor(path: Path, expected_hash: str) -> list[float] | None:
    with path.open("rb") as file:
        header_size = min(int.from_bytes(file.read(8), "little"), _MAX_HEADER_BYTES)
        header = json.loads(file.read(header_size))
        tensor = next((header[name] for name in header if name.endswith(_TENSOR_SUFFIXES)), None)
        if tensor is None:
            return None
        start, end = tensor["data_offsets"]
        file.seek(start, 1)
        data = file.read(end - start)
        file.seek(0)
        # A memory map would end the node's process if the file were truncated meanwhile.
        create_hasher: Any = blake3
        if hashlib.file_digest(file, create_hasher).hexdigest() != expected_hash:
            return None
    return convert_to_float32(data, tensor["dtype"], path).tolist()
