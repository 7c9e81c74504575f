"""The limits that a version must meet to be published. See docs/versions.md."""

import math
from collections.abc import Sequence

import msgspec

from parallax_walk.errors import ConfigurationError

# With fewer reports, the others could not outvote one site.
MIN_SITE_COUNT = 3
MAX_TEXT_COUNT = 512
MAX_TOTAL_TEXT_BYTES = 256 << 10


class EvaluationSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The defaults come from the measurements in journal/version-evaluation.md."""

    # Nats per token above the best version. The limit above the base model is half of this.
    max_loss_increase: float = 0.2
    # It has no effect. Manifests of release 0.3.0 have this field.
    max_reference_loss_increase: float = 2.5
    # The share of sampled text that repeats other samples.
    max_repetition: float = 0.45
    # The walk pauses after this many severely damaged versions in a row.
    max_held_count: int = 3
    # The sites that measure a version on their notes.
    site_count: int = 12

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if not 0 < value < math.inf:
                raise ConfigurationError(
                    f"evaluation.{name} must be a positive finite number, got {value}"
                )
        if self.site_count < MIN_SITE_COUNT:
            raise ConfigurationError(
                f"evaluation.site_count must be at least {MIN_SITE_COUNT}, got {self.site_count}"
            )


def validate_evaluation_texts(texts: Sequence[str]) -> None:
    size = sum(len(text.encode()) for text in texts)
    if len(texts) > MAX_TEXT_COUNT or size > MAX_TOTAL_TEXT_BYTES:
        raise ConfigurationError(
            f"at most {MAX_TEXT_COUNT} evaluation texts of {MAX_TOTAL_TEXT_BYTES} bytes in all "
            f"can be pinned, and the first {len(texts)} texts have {size} bytes"
        )
