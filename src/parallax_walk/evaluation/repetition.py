"""Detects a version whose samples have collapsed onto one string."""

from collections import Counter
from collections.abc import Sequence
from statistics import fmean

SAMPLE_COUNT, SAMPLE_TOKEN_COUNT = 16, 48
_SHINGLE_LENGTH = 16
# A shingle counts as repeated if this many samples have it.
_MIN_SAMPLE_COUNT = 4


def list_shingles(text: str) -> list[str]:
    """Return the substrings of one fixed length. A shorter text is its own shingle."""
    return [text[i : i + _SHINGLE_LENGTH] for i in range(max(1, len(text) - _SHINGLE_LENGTH + 1))]


def contains_shingle(text: str, shingle: str) -> bool:
    return shingle in text if len(shingle) == _SHINGLE_LENGTH else shingle == text.strip()


def measure_repetition(
    samples: Sequence[str], base_samples: Sequence[str] = ()
) -> tuple[float, str | None]:
    """Return the mean share of a sample that repeats other samples, and the commonest shingle.

    Text that also occurs in `base_samples`, such as a chat model's preamble, does not count.
    """
    samples = [sample.strip() for sample in samples]
    counts = Counter(item for sample in samples for item in dict.fromkeys(list_shingles(sample)))
    for sample in base_samples:
        for shingle in list_shingles(sample.strip()):
            counts.pop(shingle, None)
    repeated = {shingle for shingle, count in counts.items() if count >= _MIN_SAMPLE_COUNT}
    if not repeated:
        return 0.0, None

    def compute_share(sample: str) -> float:
        covered = {
            index
            for start, shingle in enumerate(list_shingles(sample))
            if shingle in repeated
            for index in range(start, start + max(1, len(shingle)))
        }
        return len(covered) / max(1, len(sample))

    return fmean(map(compute_share, samples)), counts.most_common(1)[0][0]
