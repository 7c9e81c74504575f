"""The base model, the adapter layout and the training settings that all sites share."""

import math
from datetime import date
from typing import Literal

import msgspec

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.errors import ConfigurationError

# The schedule is a staircase with this many levels per factor of two, because every change of
# the learning rate moves the weights to another grid.
_SCHEDULE_LEVELS_PER_OCTAVE = 4
# With privacy, the rate is at most 1 / sqrt(1 + step / this) of the learning rate.
_PRIVATE_DECAY_STEP_COUNT = 80
# The depth in effect is also below the number of members.
MAX_LOOKAHEAD_DEPTH = 4096
# The delay tolerance holds up to this batch size, which is the default.
_CALIBRATED_BATCH_SIZE = 512
# A new adapter tolerates less delay, so "auto" starts with this share of the delay tolerance, and
# has all of it after this many steps.
_FIRST_TOLERANCE_SHARE, _DEPTH_RAMP_STEP_COUNT = 0.6, 160
# An early visit of "auto" takes this share of the rate, and momentum supplies the rest. It is a
# power of two, so that the grid of either rate is a multiple of the other.
LOOKAHEAD_RATE_SHARE = 0.5
DEFAULT_TEMPLATE_DATE = date(2027, 1, 1)

LookaheadDepth = int | Literal["auto"]
# "nf4" stores the linear layers in bitsandbytes' 4-bit format and computes in bfloat16.
BaseDtype = Literal["float32", "bfloat16", "nf4"]


class TensorSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One LoRA factor, under the name that PEFT gives it in `adapter_model.safetensors`."""

    name: str
    shape: tuple[int, ...]

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def is_down_projection(self) -> bool:
        """True for factor A, of shape (rank, width). Factor B has shape (width, rank)."""
        return ".lora_A." in self.name


class TinyArchitecture(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The dimensions of the built-in Llama, whose base weights follow from `ModelSpec.seed`."""

    hidden_size: int
    intermediate_size: int
    layer_count: int
    head_count: int


class ProbeValues(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    values: tuple[float, ...]
    # The largest mean absolute difference from `values` that rounding explains.
    tolerance: float


class ModelProbes(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the authority's machine computed on public texts. Each site must reproduce it."""

    # That machine's releases, as arguments of `pip install`.
    libraries: str
    token_hashes: dict[str, str]
    logprobs: ProbeValues
    # Random projections of the adapter's gradient.
    gradient: ProbeValues


class ModelSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The base model and the LoRA adapter on it. Only hashes and probes change within a run.

    `name` is a Hugging Face name or a directory, unless `tiny` is set. The flat weight array is
    the concatenation of `tensors`, each in row-major order.
    """

    name: str
    rank: int
    tensors: tuple[TensorSpec, ...]
    alpha: float = 16.0
    target_modules: tuple[str, ...] = ()
    # True if the target modules store their weights transposed, as GPT-2 does.
    fan_in_fan_out: bool = False
    seed: int = 0
    dtype: BaseDtype = "float32"
    revision: str | None = None
    # BLAKE3 digests, in hexadecimal, of the weight, configuration and tokenizer files by name.
    file_hashes: dict[str, str] = {}
    tiny: TinyArchitecture | None = None
    # What a chat template gets as the current date, at every site and on every day.
    template_date: date = DEFAULT_TEMPLATE_DATE
    probes: ModelProbes | None = None

    @property
    def parameter_count(self) -> int:
        return sum(tensor.size for tensor in self.tensors)

    def has_same_network(self, other: "ModelSpec") -> bool:
        """Return whether a worker that has loaded `other` can answer with this model's adapters.

        Equal files are one model under any name. The probes and the date differ with each pinning.
        """
        fewer, more = sorted((self.file_hashes, other.file_hashes), key=len)
        names = ["file_hashes", "probes", "template_date", *(["name", "revision"] if fewer else [])]
        aligned = msgspec.structs.replace(self, **{name: getattr(other, name) for name in names})
        return fewer.items() <= more.items() and aligned == other

    def merge_pins(self, other: "ModelSpec") -> "ModelSpec":
        """Return this model with the further file hashes of `other`, and its probes if any."""
        hashes, probes = other.file_hashes | self.file_hashes, other.probes or self.probes
        return msgspec.structs.replace(self, file_hashes=hashes, probes=probes)


class TrainingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a site does in one visit. The schedule runs on the shared step, which counts visits."""

    steps_per_visit: int = 4
    batch_size: int = 4
    sequence_length: int = 256
    gradient_accumulation_steps: int = 1
    # The root mean square change of a weight in one full optimizer step.
    learning_rate: float = 1e-3
    # The noise in the adapter's weights that damages the model, as `consortium init` measured it.
    # The default learning rate follows from it.
    noise_tolerance: float | None = None
    # The grid step, in units of learning_rate * sqrt(steps_per_visit). A higher value gives
    # smaller diffs and more rounding error: see journal/update-rounding.md.
    grid_ratio: float = 3.0
    warmup_steps: int = 0
    # Cosine decay to final_learning_rate_ratio over this many steps after the warmup. 0 suits a
    # walk with no planned end. With privacy, the rate also falls at least as 1 / sqrt(step).
    decay_steps: int = 0
    final_learning_rate_ratio: float = 0.1
    # Scales a site's steps by note_count / reference_note_count, within a factor of
    # max_site_weight. It gives large corpora more influence, and is off because sites count
    # equally by default. Set it when notes should count equally: see journal/optimizer.md.
    # With privacy it counts privacy units, because the ledger shows the number of steps.
    reference_note_count: int | None = None
    max_site_weight: float = 4.0
    privacy: PrivacySettings = PrivacySettings()
    # The upcoming sites that train on an ancestor of the token while they wait. A new private
    # consortium gets "auto", whose depth rises as the rate falls. With 0, a visit starts from
    # exactly its parent's weights. A fixed depth of 256 saves 40% of the time of "auto", and is off
    # because it lowers the rate and so needs four times the visits. Set it when time matters more
    # than the privacy budget. See journal/lookahead-momentum.md.
    lookahead_depth: LookaheadDepth = 0
    # The largest sum of the rates of concurrent visits. The depth of "auto" and the rate of a
    # fixed depth follow from it, and its default from noise_tolerance.
    delay_tolerance: float | None = None

    def __post_init__(self) -> None:
        minimums = {
            "steps_per_visit": 1,
            "batch_size": 1,
            "sequence_length": 2,
            "gradient_accumulation_steps": 1,
            "learning_rate": 1e-8,
            "noise_tolerance": 1e-8,
            "delay_tolerance": 1e-8,
            "grid_ratio": 0.01,
            "warmup_steps": 0,
            "decay_steps": 0,
            "final_learning_rate_ratio": 0.001,
            "reference_note_count": 1,
            "max_site_weight": 1,
        }
        for name, minimum in minimums.items():
            value = getattr(self, name)
            if value is not None and not minimum <= value < math.inf:
                raise ConfigurationError(
                    f"training.{name} must be finite and at least {minimum}, got {value}"
                )
        if self.lookahead_depth == "auto":
            if not self.privacy.enabled:
                raise ConfigurationError(
                    "training.lookahead_depth=auto needs training.privacy.enabled, whose rate "
                    f"decays; without privacy, set a depth from 0 to {MAX_LOOKAHEAD_DEPTH}"
                )
        elif not 0 <= self.lookahead_depth <= MAX_LOOKAHEAD_DEPTH:
            raise ConfigurationError(
                f"training.lookahead_depth must be auto or from 0 to {MAX_LOOKAHEAD_DEPTH}, "
                f"got {self.lookahead_depth}"
            )

    @property
    def has_momentum(self) -> bool:
        """Whether early visits follow `training.momentum`, under the control loop."""
        is_calibrated = self.privacy.enabled and self.delay_tolerance is not None
        return self.lookahead_depth == "auto" or (is_calibrated and self.lookahead_depth > 0)

    @property
    def depth_factor(self) -> float:
        """The largest factor on the grid step. A fixed depth lowers it together with the rate."""
        return 1.0 if self.lookahead_depth == "auto" else self.get_age_factor(self.lookahead_depth)

    @property
    def peak_grid_step(self) -> float:
        return self.learning_rate * self.grid_ratio * math.sqrt(self.steps_per_visit)

    def get_schedule_factor(self, step: int) -> float:
        """Return the factor on the learning rate and the grid step for the visit after `step`."""
        if step < self.warmup_steps:
            factor = (step + 1) / self.warmup_steps
        elif self.decay_steps:
            progress = min(1.0, (step - self.warmup_steps) / self.decay_steps)
            final = self.final_learning_rate_ratio
            factor = final + (1 - final) * (1 + math.cos(math.pi * progress)) / 2
        else:
            return 1.0
        level = round(math.log2(factor) * _SCHEDULE_LEVELS_PER_OCTAVE)
        return 2.0 ** (level / _SCHEDULE_LEVELS_PER_OCTAVE)

    def get_private_schedule_factor(self, step: int) -> float:
        """Return the factor with the decay of private training, which needs no planned end."""
        decay = math.sqrt(1 + max(0, step - self.warmup_steps) / _PRIVATE_DECAY_STEP_COUNT)
        return min(self.get_schedule_factor(step), 1 / decay)

    def get_lookahead_depth(self, step: int, depth_level: float = 0.0) -> int:
        """Return how many sites may train besides the holder. It never falls as `step` rises.

        A negative `depth_level` of the control loop lowers it, but not to 0.
        """
        depth = self.lookahead_depth
        if depth != "auto" and not self.has_momentum:
            return depth
        count = self.get_tolerated_visit_count(step) if depth == "auto" else depth + 1
        count = max(min(2, count), count * 2**depth_level)
        return int(min(MAX_LOOKAHEAD_DEPTH, max(0, count - 1)))

    def get_tolerated_visit_count(self, step: int) -> float:
        """Return the number of concurrent visits whose rates add up to the delay tolerance."""
        factor = self.get_private_schedule_factor(max(step, self.warmup_steps))
        progress = min(1.0, step / _DEPTH_RAMP_STEP_COUNT)
        share = _FIRST_TOLERANCE_SHARE + (1 - _FIRST_TOLERANCE_SHARE) * progress
        return self._get_delay_margin() * share / (LOOKAHEAD_RATE_SHARE * factor)

    def get_age_factor(self, age: int) -> float:
        """Return the largest factor on the learning rate for a gradient `age` updates old."""
        if self.lookahead_depth == "auto":
            return 1.0
        if self.has_momentum:
            return min(1.0, self._get_delay_margin() / (LOOKAHEAD_RATE_SHARE * (1 + age)))
        return 1 / (1 + age)

    def _get_delay_margin(self) -> float:
        """Return the delay tolerance in visits at the learning rate."""
        # More steps, or a larger batch, move the weights further along the gradient.
        batch_ratio = max(1.0, self.privacy.expected_batch_size / _CALIBRATED_BATCH_SIZE)
        visit_rate = self.learning_rate * self.steps_per_visit * batch_ratio
        # A model that was not measured is assumed to tolerate the learning rate alone.
        return (self.delay_tolerance or self.learning_rate) / visit_rate

    def get_planned_step_count(self, note_count: int) -> int:
        if self.reference_note_count is None:
            return self.steps_per_visit
        weight = note_count / self.reference_note_count
        weight = min(self.max_site_weight, max(1 / self.max_site_weight, weight))
        return max(1, round(self.steps_per_visit * weight))
