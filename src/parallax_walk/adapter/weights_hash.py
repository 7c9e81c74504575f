"""The hash that names weights: BLAKE3 over the BLAKE3 digests of their pages.

An update changes the digests of the pages that it touches, and no others. Releases up to 0.3.0
stored a flat hash of all values, which still names what they wrote. See journal/paged-weights.md.
"""

import struct
from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

# BLAKE3 reaches its full speed at 16 KiB of input.
PAGE_LENGTH = 8192
DIGEST_TYPE = np.dtype("V32")

Digests = NDArray[np.void]

_PAGED_TRAILER = struct.Struct("<8sdQ")
_FLAT_TRAILER = struct.Struct("<8sdQB")


def compute_page_digests(pages: Iterable[NDArray[np.signedinteger]]) -> Digests:
    """Each page must have its canonical type, so that equal values give equal digests."""
    digests = [blake3(page.data.cast("B")).digest() for page in pages]
    return np.frombuffer(b"".join(digests), DIGEST_TYPE)


def compute_paged_hash(digests: Digests, grid_step: float, parameter_count: int) -> bytes:
    trailer = _PAGED_TRAILER.pack(b"weights2", grid_step, parameter_count)
    return blake3(digests.tobytes()).update(trailer).digest()


def compute_flat_hash(values: NDArray[np.signedinteger], grid_step: float) -> bytes:
    trailer = _FLAT_TRAILER.pack(b"weights1", grid_step, values.size, values.itemsize)
    return blake3(values.data.cast("B")).update(trailer).digest()
