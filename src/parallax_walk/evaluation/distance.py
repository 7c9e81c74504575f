"""How far two versions' predictions are apart on text that is no site's secret."""

from collections.abc import Sequence
from importlib import resources

import torch

from parallax_walk.evaluation.scoring import Scorer, Steps
from parallax_walk.protocol.versions import MAX_LOSS
from parallax_walk.training.batches import IGNORED_LABEL

PUBLIC_TEXTS = resources.files(__package__).joinpath("public_text.txt").read_text().splitlines()
PUBLIC_TOKEN_COUNT = 48


def measure_distance(
    scorer: Scorer, old_hash: bytes | None, new_hash: bytes, texts: Sequence[str], length: int
) -> Steps[float]:
    """Return the mean KL divergence per token of the new predictions from the old ones."""
    sample = scorer.encode_units([texts], min(length, PUBLIC_TOKEN_COUNT))
    total, token_count = 0.0, 0
    for batch in scorer.create_batches(sample):
        predictions = []
        for weights_hash in (new_hash, old_hash):
            logits = scorer.compute_logits(weights_hash, batch)
            predictions.append(logits[batch.labels != IGNORED_LABEL].log_softmax(1))
            yield
        new, old = predictions
        divergence = torch.nn.functional.kl_div(new, old, reduction="sum", log_target=True)
        total += float(divergence.nan_to_num(torch.inf))
        token_count += batch.token_count
    return round(min(MAX_LOSS, max(0.0, total) / max(1, token_count)), 6)
