"""The differential privacy settings that all sites share. See docs/privacy.md."""

import msgspec

from parallax_walk.errors import ConfigurationError


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """DP-SGD. (`epsilon`, `delta`) is a site's total limit for one patient, or else one note."""

    # Without it, planted identifiers were extracted: see journal/differential-privacy.md.
    enabled: bool = True
    epsilon: float = 8.0
    delta: float = 1e-7
    # The visits that each site's budget is spread over, which are the rounds of a sweep.
    planned_visit_count: int = 1000
    # The least noise that a step has, in units of one privacy unit's clipped gradient norm. With
    # None, a site adds only the noise that its budget requires.
    noise_multiplier: float | None = None
    # The most privacy units in one step, on average. A small or slow site takes fewer.
    expected_batch_size: int = 256
    # Limits the probability that a step includes a given unit.
    max_sample_rate: float = 1.0
    # A visit changes one in this many weights. None selects it from the adapter's size.
    sparsity: int | None = None
    # The most notes of one unit in a step, on average. With 1, a unit gives exactly one note.
    max_notes_per_unit: int = 8
    # A site takes a batch above 256 only as far as its step stays within this time. A new
    # consortium gets other values for this and the batch: see training/defaults.py.
    target_step_s: float | None = None
    # The walk runs at full speed until half of the budget is spent and `full_speed_steps` is
    # passed. The rest lasts this many days. None lifts all pacing, as in the manifests of earlier
    # releases. A new consortium gets 30. See journal/budget-pacing.md.
    paced_days: float | None = None
    full_speed_steps: int = 75_000
    # Equal to `Manifest.run.run_id`.
    run_id: int = 0
    # The share that the run may spend of the budget that a site had left at its start.
    budget_share: float = 1.0

    def __post_init__(self) -> None:
        ranges = {
            "epsilon": (0.5, 1000),
            "delta": (1e-15, 0.01),
            "planned_visit_count": (1, 10_000_000),
            "noise_multiplier": (0.1, 1000),
            "expected_batch_size": (1, 1_000_000),
            "max_sample_rate": (1e-6, 1),
            "sparsity": (1, 1024),
            "max_notes_per_unit": (1, 16),
            "target_step_s": (0.001, 86_400),
            "paced_days": (0.0001, 3650),
            "full_speed_steps": (0, 10**12),
            "budget_share": (0.001, 1),
        }
        for name, (minimum, maximum) in ranges.items():
            value = getattr(self, name)
            if value is not None and not minimum <= value <= maximum:
                raise ConfigurationError(
                    f"training.privacy.{name} must be from {minimum} to {maximum}, got {value}"
                )
