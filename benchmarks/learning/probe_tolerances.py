"""Measures how much of the probes' tolerances other kernels and devices use.

    python -m benchmarks.learning.probe_tolerances pin probes.json MODEL... [--dtype bfloat16]
    python -m benchmarks.learning.probe_tolerances compare probes.json [--device cuda] [--eager]

Run `compare` on another machine, or with other libraries. A share above 1 is a mismatch.
"""

import argparse
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from parallax_walk.config.model import ModelSpec
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.pinning import pin_model
from parallax_walk.model.probes import compute_token_hashes, load_probe_adapter, measure_difference
from parallax_walk.training import probes


def pin_probes(name, dtype):
    model = pin_model(name, dtype=dtype)
    return replace(model.spec, probes=probes.compute_probes(model))


def measure_share(results, expected):
    differences = [measure_difference(values, expected.values) for values in results.values()]
    return max(differences) / expected.tolerance


def compare_probes(spec, device, is_eager):
    model, expected = AdapterModel(spec, WorkerConfig(device=device)), spec.probes
    if is_eager:
        model.module.set_attn_implementation("eager")
    start = time.monotonic()
    with load_probe_adapter(model):
        logprobs = probes.compute_inference_logprobs(model)
        inference_s = time.monotonic() - start
        logprobs |= probes.compute_training_logprobs(model)
        gradients = probes.compute_training_gradients(model)
    training_s = time.monotonic() - start - inference_s
    gradient_size = sum(map(abs, expected.gradient.values)) / len(expected.gradient.values)
    has_equal_tokens = compute_token_hashes(model.tokenizer) == expected.token_hashes
    print(
        f"{Path(spec.name).name:22} {spec.dtype:8} equal tokens: {has_equal_tokens}; "
        f"logprobs {measure_share(logprobs, expected.logprobs):.3f} "
        f"of {expected.logprobs.tolerance:.2g}; "
        f"gradient {measure_share(gradients, expected.gradient):.3f} "
        f"of {expected.gradient.tolerance / gradient_size:.2%}; "
        f"inference {inference_s:.2f} s, training {training_s:.2f} s",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["pin", "compare"])
    parser.add_argument("probes_file", type=Path)
    parser.add_argument("models", nargs="*")
    parser.add_argument("--dtype", action="append")
    parser.add_argument("--device", default="auto")
    parser.add_argument("--eager", action="store_true", help="use unfused attention")
    options = parser.parse_args()
    if options.action == "pin":
        dtypes = options.dtype or ["float32", "bfloat16"]
        specs = [pin_probes(name, dtype) for dtype in dtypes for name in options.models]
        options.probes_file.write_bytes(msgspec.json.encode(specs))
    else:
        for spec in msgspec.json.decode(options.probes_file.read_bytes(), type=list[ModelSpec]):
            compare_probes(spec, options.device, options.eager)


if __name__ == "__main__":
    main()
