"""Backpropagates the summed cross-entropy of a batch without computing its value.

A private step reports no loss, and its numerics need not replay. With a large vocabulary,
autograd's cross-entropy spends more time on temporary logits than on the output layer itself.
"""

import torch

from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.training.batches import IGNORED_LABEL, Batch
from parallax_walk.training.visit import compute_loss_sum


class LossBackpropagator:
    """Applies the closed-form gradient of the output layer, in one buffer and without padding.

    Falls back to autograd if that layer is adapted, or the model scales or caps its logits.
    """

    def __init__(self, model: AdapterModel, probe_tokens: torch.Tensor) -> None:
        self._model = model
        self._head = model.module.get_output_embeddings()
        self.is_closed_form = type(self._head) is torch.nn.Linear and self._probe_head(probe_tokens)

    def backpropagate_loss(self, tokens: torch.Tensor, labels: torch.Tensor) -> None:
        """Do the same work for every position, whether or not it has a label."""
        if not self.is_closed_form:
            compute_loss_sum(self._model, Batch(tokens, labels, 0)).backward()
            return
        [hidden], _ = self._run_model(tokens, logit_position_count=0)
        with torch.no_grad():
            gradient = self._compute_hidden_gradient(hidden.flatten(0, 1), labels.flatten())
        hidden.backward(gradient.view(hidden.shape))

    def _compute_hidden_gradient(self, hidden: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
        weight, bias = self._head.weight, self._head.bias
        logits = torch.nn.functional.linear(hidden, weight, bias)
        torch.softmax(logits, 1, out=logits)
        label_entries = (torch.arange(len(hidden), device=hidden.device), labels.clamp(min=0))
        # The label's entry is p - 1. As minus the sum of the others, it has no cancellation
        # error in bfloat16.
        logits[label_entries] = 0
        logits[label_entries] = -logits.sum(1)
        return (logits @ weight).mul_((labels != IGNORED_LABEL)[:, None])

    @torch.no_grad()
    def _probe_head(self, tokens: torch.Tensor) -> bool:
        """Return whether the model's logits are the unmodified output of its output layer."""
        head_inputs, logits = self._run_model(tokens, logit_position_count=None)
        if [hidden.shape[:-1] for hidden in head_inputs] != [tokens.shape]:
            return False
        return torch.equal(self._head(head_inputs[0]).float(), logits.float())

    def _run_model(
        self, tokens: torch.Tensor, logit_position_count: int | None
    ) -> tuple[list[torch.Tensor], torch.Tensor]:
        """Return the output layer's inputs, and the logits of each row's first positions."""
        head_inputs = []

        def capture_input(_: torch.nn.Module, inputs: tuple[torch.Tensor, ...]) -> torch.Tensor:
            head_inputs.append(inputs[0])
            return inputs[0][:, :logit_position_count]

        with self._head.register_forward_pre_hook(capture_input):
            logits = self._model.module(input_ids=tokens, use_cache=False).logits
        return head_inputs, logits
