"""A pseudorandom permutation of `range(count)` that is evaluated one index at a time."""

import hashlib

FEISTEL_ROUND_COUNT = 4


def permute_index(index: int, count: int, key: int) -> int:
    """Map `index` to its image under the permutation of `range(count)` that `key` selects.

    A Feistel network permutes the next even power of two, and cycle walking discards the
    values that are not below `count`: fewer than four iterations on average.
    """
    half_bit_count = ((count - 1).bit_length() + 1) // 2
    mask = (1 << half_bit_count) - 1
    while True:
        left, right = index >> half_bit_count, index & mask
        for round_index in range(FEISTEL_ROUND_COUNT):
            digest = hashlib.blake2s(b"%d %d %d" % (key, round_index, right)).digest()
            left, right = right, left ^ (int.from_bytes(digest[:8], "little") & mask)
        index = (left << half_bit_count) | right
        if index < count:
            return index
