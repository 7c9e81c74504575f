"""Secret randomness for differential privacy. Nothing here can be seeded.

torch's CPU generator uses 32 bits of its seed, so an observer of an update could search for the
seed and subtract the noise.
"""

import math
import secrets

import torch
from blake3 import blake3

SECRET_RANDOM = secrets.SystemRandom()
_UNIFORM_BIT_COUNT = 52


def sample_poisson_indices(note_count: int, sample_rate: float) -> list[int]:
    """Include each index independently with probability `sample_rate`, in O(result) time."""
    if sample_rate == 1:
        return list(range(note_count))
    # The gaps between included indices are geometric: the floor of an exponential variate.
    rate = -math.log1p(-sample_rate)
    indices = []
    index = -1
    while (index := index + 1 + int(SECRET_RANDOM.expovariate(rate))) < note_count:
        indices.append(index)
    return indices


def sample_gaussian_noise(size: int, device: torch.device) -> torch.Tensor:
    """Return `size` standard normal float64 values, expanded from a new 256-bit secret key."""
    stream = bytearray(blake3(key=secrets.token_bytes(32)).digest(length=8 * size))
    integers = torch.frombuffer(stream, dtype=torch.int64).to(device)
    uniforms = ((integers & (2**_UNIFORM_BIT_COUNT - 1)).double() + 0.5) / 2**_UNIFORM_BIT_COUNT
    return torch.special.ndtri(uniforms)
