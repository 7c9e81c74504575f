"""Backpropagates the summed cross-entropy of a batch.

A private step reports no loss, and its numerics need not replay. With a large vocabulary,
autograd's cross-entropy spends more time on temporary logits than on the output layer itself.
"""

import math

import torch

from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import IGNORED_LABEL, Batch
from parallax_walk.training.privacy.products import apply_linear
from parallax_walk.training.visit import compute_cross_entropy, get_logit_size

# By `Tensor.is_cuda`.
_VOCABULARY_SLICE_LENGTHS = {False: 2048, True: 32768}
# Excludes subnormal numbers, on which the time of some processors depends.
_MIN_EXPONENT = -70.0
_LOG2_E = math.log2(math.e)


class LossBackpropagator:
    """Applies the closed-form gradient of the output layer, without storing the logits.

    Falls back to autograd if that layer is adapted, or the model scales or caps its logits.
    """

    def __init__(self, model: AdapterModel, probe_tokens: torch.Tensor) -> None:
        self._model = model
        self._head = model.module.get_output_embeddings()
        self.is_closed_form = type(self._head) is torch.nn.Linear and self._probe_head(probe_tokens)
        # The bytes of logits per token.
        self.logit_size = get_logit_size(model)
        if self.is_closed_form:
            self.logit_size = 4 * _VOCABULARY_SLICE_LENGTHS[probe_tokens.is_cuda]

    def run_forward(self, batch: Batch) -> None:
        self._run_model(batch, logit_position_count=0)

    def backpropagate_loss(self, batch: Batch) -> torch.Tensor:
        """Return each position's error: 1 less its label's probability, or 0 without a label.

        The work is the same for every position, whether or not it has a label.
        """
        if not self.is_closed_form:
            losses = compute_cross_entropy(self._model, batch, "none")
            losses.sum().backward()
            return -torch.expm1(-losses.detach()).view(batch.labels.shape)
        [hidden], _ = self._run_model(batch, logit_position_count=0)
        with torch.no_grad():
            gradient, errors = self._compute_hidden_gradient(
                hidden.flatten(0, 1), batch.labels.flatten()
            )
        hidden.backward(gradient.view(hidden.shape))
        return errors.view(batch.labels.shape)

    def _compute_hidden_gradient(
        self, hidden: torch.Tensor, labels: torch.Tensor
    ) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the sum of p[j] * (weight[j] - weight[label]) over the tokens j, and the errors.

        The softmax p is normalized online, over slices of the vocabulary that fit the cache. The
        label's own term is left out, so a confident prediction has no cancellation error.
        """
        weight, bias = self._head.weight, self._head.bias
        has_label, labels = labels != IGNORED_LABEL, labels.clamp(min=0)
        label_weights = weight[labels].float()
        label_logits = (hidden * label_weights).sum(1, keepdim=True)
        if bias is not None:
            label_logits += bias[labels, None]
        # Exponents have base 2, because exp2 is four times faster than exp on some processors.
        shifts = label_logits.mul_(_LOG2_E).to(hidden.dtype)
        sums, weighted_sums = torch.zeros_like(label_logits), torch.zeros_like(label_weights)
        rows = torch.arange(len(hidden), device=hidden.device)
        length = _VOCABULARY_SLICE_LENGTHS[hidden.is_cuda]
        for start in range(0, len(weight), length):
            part = slice(start, start + length)
            logits = apply_linear(hidden, weight[part], None if bias is None else bias[part])
            columns = (labels - start).clamp_(0, logits.shape[1] - 1)
            is_label = columns == labels - start
            logits[rows, columns] = logits[rows, columns].masked_fill_(is_label, -torch.inf)
            previous, shifts = shifts, shifts.maximum(logits.amax(1, keepdim=True) * _LOG2_E)
            torch.add(-shifts, logits, alpha=_LOG2_E, out=logits)
            (logits.clamp_(min=_MIN_EXPONENT) if logits.is_cpu else logits).exp2_()
            factors = torch.exp2(previous.float() - shifts)
            sums.mul_(factors).add_(logits.sum(1, keepdim=True))
            weighted_sums.mul_(factors).add_(apply_linear(logits, weight[part].T))
        scales = has_label[:, None] / (sums + torch.exp2(label_logits - shifts))
        gradient = weighted_sums.addcmul_(sums, label_weights, value=-1).mul_(scales)
        return gradient.to(hidden.dtype), sums * scales

    @torch.no_grad()
    def _probe_head(self, tokens: torch.Tensor) -> bool:
        """Return whether the model's logits are the unmodified output of its output layer."""
        head_inputs, logits = self._run_model(Batch(tokens, tokens, 0), logit_position_count=None)
        if [hidden.shape[:-1] for hidden in head_inputs] != [tokens.shape]:
            return False
        return torch.equal(self._head(head_inputs[0]).float(), logits.float())

    def _run_model(
        self, batch: Batch, logit_position_count: int | None
    ) -> tuple[list[torch.Tensor], torch.Tensor]:
        """Return the output layer's inputs, and the logits of each row's first positions."""
        head_inputs = []

        def capture_input(_: torch.nn.Module, inputs: tuple[torch.Tensor, ...]) -> torch.Tensor:
            head_inputs.append(inputs[0])
            return inputs[0][:, :logit_position_count]

        with self._head.register_forward_pre_hook(capture_input):
            logits = self._model.module(**batch.model_inputs).logits
        return head_inputs, logits
