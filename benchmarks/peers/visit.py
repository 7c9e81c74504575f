"""The visit that both peers run: a change to every weight, padded with sleep."""

import json
import time

import numpy as np


def create_weights(adapter_mb: float) -> np.ndarray:
    weights = np.random.default_rng(0).standard_normal(int(adapter_mb * 250_000), dtype=np.float32)
    weights[0] = 0
    return weights


def run_visit(weights: np.ndarray, visit_s: float, visit_file: str) -> np.ndarray:
    """Append the visit's times to `visit_file`. The first weight counts the visits."""
    start = time.monotonic()
    updated = weights + np.float32(0.001)
    updated[0] = round(float(weights[0])) + 1
    with open(visit_file, "a") as stream:
        time.sleep(max(0.0, start + visit_s - time.monotonic()))
        visit = {"step": int(updated[0]), "start": start, "end": time.monotonic()}
        stream.write(json.dumps(visit) + "\n")
    return updated
