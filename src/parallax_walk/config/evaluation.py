"""The limits that a version must meet to be published. See docs/versions.md."""

import math
from collections.abc import Sequence

import msgspec

from parallax_walk.errors import ConfigurationError

MAX_TEXT_COUNT = 512
MAX_TOTAL_TEXT_BYTES = 256 << 10


class EvaluationSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The defaults come from the measurements in journal/version-evaluation.md."""

    # Nats per token above the best version. The limit above the base model is half of this.
    max_loss_increase: float = 0.2
    # Nats per token on general text, in one version. It applies only while the held-out notes
    # are too few to decide.
    max_reference_loss_increase: float = 2.5
    # The share of sampled text that repeats other samples.
    max_repetition: float = 0.45
    # The walk pauses once this many versions in a row are held.
    max_held_count: int = 3

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if not 0 < value < math.inf:
                raise ConfigurationError(
                    f"evaluation.{name} must be a positive finite number, got {value}"
                )


def validate_evaluation_texts(texts: Sequence[str]) -> None:
    size = sum(len(text.encode()) for text in texts)
    if len(texts) > MAX_TEXT_COUNT or size > MAX_TOTAL_TEXT_BYTES:
        raise ConfigurationError(
            f"at most {MAX_TEXT_COUNT} evaluation texts of {MAX_TOTAL_TEXT_BYTES} bytes in all "
            f"can be pinned, and the first {len(texts)} texts have {size} bytes"
        )
