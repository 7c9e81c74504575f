"""The default of `walk.visit_deadline_s`. See journal/whole-notes.md."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.training.privacy.plan import BASE_BATCH_SIZE

# With padding, and the share of the deadline that a step may fill, a machine that computes 1,000
# tokens a second then keeps its batch. An 8B model on a 24 GB GPU is over twice as fast.
_TOKENS_PER_DEADLINE_S = 500
_MAX_DEADLINE_S = 86_400


def compute_default_deadline_s(settings: TrainingSettings) -> float:
    """Return the time for a whole batch, unless a hung worker would hold the token that long.

    It would without lookahead, where only rows beyond the default length get that time.
    """
    min_deadline_s = WalkSettings().visit_deadline_s
    is_short = settings.sequence_length <= TrainingSettings().sequence_length
    if is_short and not settings.lookahead_depth:
        return min_deadline_s
    row_count = settings.batch_size * settings.gradient_accumulation_steps
    if settings.privacy.enabled:
        row_count = min(BASE_BATCH_SIZE, settings.privacy.expected_batch_size)
    token_count = settings.steps_per_visit * row_count * settings.sequence_length
    return float(min(_MAX_DEADLINE_S, max(min_deadline_s, token_count // _TOKENS_PER_DEADLINE_S)))
