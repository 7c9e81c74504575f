"""Converts an exported PEFT adapter to the GGUF format of llama.cpp."""

import json
import math
import struct
from pathlib import Path
from typing import Any

import gguf
from safetensors.numpy import load_file

from parallax_walk.errors import ConfigurationError

GGUF_FILE_NAME = "adapter.gguf"
_FINAL_NORM_NAME = "output_norm.weight"
# Allows for a copy of the model that was rounded to bfloat16.
_NORM_TOLERANCE = 2.0**-8
# By `general.architecture`: whether llama.cpp rotates adjacent rows of the query and the key, where
# Transformers rotates the two halves of a head. Other architectures may reorder or split tensors.
INTERLEAVES_ROWS = {
    "gemma3": False,
    "gpt2": False,
    "llama": True,
    "phi3": False,
    "qwen2": False,
    "qwen3": False,
}


class _HeaderReader(gguf.GGUFReader):
    """Skips the contents of arrays, because decoding a vocabulary takes 10 s or more."""

    def _get_field_parts(self, orig_offs: int, raw_type: int) -> Any:
        if raw_type != gguf.GGUFValueType.ARRAY or self.endianess != gguf.GGUFEndian.LITTLE:
            return super()._get_field_parts(orig_offs, raw_type)
        data = self.data.data
        item_type, count = struct.unpack_from("<IQ", data, orig_offs)
        end = orig_offs + 12
        if item_type == gguf.GGUFValueType.STRING:
            for _ in range(count):
                end += 8 + struct.unpack_from("<Q", data, end)[0]
        else:
            end += count * self.gguf_scalar_to_np[item_type]().itemsize
        return end - orig_offs, [], [], [gguf.GGUFValueType.ARRAY]


class GgufConverter:
    """Takes the tensor names, shapes and head counts from the base model that llama.cpp serves."""

    def __init__(self, base_path: Path) -> None:
        self._base_path = base_path
        try:
            reader = _HeaderReader(base_path)
            self._architecture = name = reader.fields["general.architecture"].contents()
            if name not in INTERLEAVES_ROWS:
                raise ConfigurationError(
                    f"{base_path} has architecture {name}, but --gguf supports only "
                    f"{', '.join(INTERLEAVES_ROWS)}; run llama.cpp's convert_lora_to_gguf.py on a "
                    "plain export"
                )
            block_count = reader.fields[f"{name}.block_count"].contents()
            query_field = reader.fields[f"{name}.attention.head_count"]
        except (ValueError, KeyError, IndexError, OverflowError, struct.error) as error:
            raise ConfigurationError(f"{base_path} is not a GGUF base model: {error}") from None
        key_field = reader.fields.get(f"{name}.attention.head_count_kv", query_field)
        head_counts = {"attn_q": query_field.contents(), "attn_k": key_field.contents()}
        self._head_counts = head_counts if INTERLEAVES_ROWS[name] else {}
        self._shapes = {item.name: item.shape.tolist() for item in reader.tensors}
        norms = (item.data for item in reader.tensors if item.name == _FINAL_NORM_NAME)
        self._final_norm = next((data.tolist() for data in norms if data.dtype.kind == "f"), None)
        # The first file of a split model lists only some of the tensors.
        self._is_split = "split.count" in reader.fields
        architecture = next(key for key, value in gguf.MODEL_ARCH_NAMES.items() if value == name)
        self._names = gguf.get_tensor_name_map(architecture, block_count)

    def check_base_model(self, expected_norm: list[float] | None) -> bool:
        """Raise ConfigurationError for another model. Return False if that cannot be decided."""
        if expected_norm is None or self._final_norm is None:
            return False
        # Gemma multiplies by one plus each weight, which GGUF stores instead.
        offset = self._architecture == "gemma3"
        if len(self._final_norm) != len(expected_norm) or not all(
            math.isclose(value - offset, expected, rel_tol=_NORM_TOLERANCE, abs_tol=1e-6)
            for value, expected in zip(self._final_norm, expected_norm, strict=True)
        ):
            raise ConfigurationError(
                f"{self._base_path} has other weights than the adapter's base model, as its "
                "instruction-tuned variant or another revision would; convert the base_model and "
                "base_model_revision that /v1/models names"
            )
        return True

    def add_gguf_file(self, directory: Path) -> None:
        config = json.loads((directory / "adapter_config.json").read_bytes())
        tensors = load_file(directory / "adapter_model.safetensors")
        writer = gguf.GGUFWriter(directory / GGUF_FILE_NAME, self._architecture)
        writer.add_type(gguf.GGUFType.ADAPTER)
        writer.add_string(gguf.Keys.Adapter.TYPE, "lora")
        writer.add_float32(gguf.Keys.Adapter.LORA_ALPHA, config["lora_alpha"])
        for prefix in sorted({name.rpartition(".lora_")[0] for name in tensors}):
            down, up = tensors[f"{prefix}.lora_A.weight"], tensors[f"{prefix}.lora_B.weight"]
            path = prefix.removeprefix("base_model.model.").replace("language_model.", "")
            name, shape = self._names.get_name(path), [down.shape[1], up.shape[0]]
            base_shape = self._shapes.get(f"{name}.weight", shape if self._is_split else None)
            if name is None or base_shape != shape:
                raise ConfigurationError(
                    f"{self._base_path} has no tensor of shape {shape} for {path}; "
                    f"the adapter is for {config['base_model_name_or_path']}"
                )
            if head_count := self._head_counts.get(name.rpartition(".")[2]):
                up = up.reshape(head_count, 2, -1, up.shape[1]).swapaxes(1, 2).reshape(up.shape)
            writer.add_tensor(f"{name}.weight.lora_a", down)
            writer.add_tensor(f"{name}.weight.lora_b", up)
        writer.write_header_to_file()
        writer.write_kv_data_to_file()
        writer.write_tensors_to_file()
        writer.close()
