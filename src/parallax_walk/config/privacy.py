"""The differential privacy settings that all sites share. See docs/privacy.md."""

import msgspec

from parallax_walk.errors import ConfigurationError


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """DP-SGD with one note as the unit of privacy. (`epsilon`, `delta`) is a site's total limit."""

    # Without it, planted identifiers were extracted: see journal/differential-privacy.md.
    enabled: bool = True
    epsilon: float = 8.0
    delta: float = 1e-7
    # The standard deviation of the noise, in units of one note's clipped gradient norm.
    noise_multiplier: float = 0.8
    # The mean number of notes in one optimizer step.
    expected_batch_size: int = 64
    # Limits the probability that a step includes a given note, so that a small site uses smaller
    # batches instead of spending its budget in a few steps.
    max_sample_rate: float = 0.01

    def __post_init__(self) -> None:
        ranges = {
            "epsilon": (0.5, 1000),
            "delta": (1e-15, 0.01),
            "noise_multiplier": (0.1, 1000),
            "expected_batch_size": (1, 1_000_000),
            "max_sample_rate": (1e-6, 1),
        }
        for name, (minimum, maximum) in ranges.items():
            if not minimum <= getattr(self, name) <= maximum:
                raise ConfigurationError(
                    f"training.privacy.{name} must be from {minimum} to {maximum}, "
                    f"got {getattr(self, name)}"
                )

    def get_sample_rate(self, note_count: int) -> float:
        """Round to two significant digits, so that appends add few rows to the budget file."""
        return min(self.max_sample_rate, float(f"{self.expected_batch_size / note_count:.1e}"))
