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

    def create_logit_buffer(self, token_count: int) -> torch.Tensor:
        """Return uninitialized memory for the logits of any batch of up to `token_count` labels."""
        if not self.is_closed_form:
            return torch.empty(0)
        return self._head.weight.new_empty(token_count, self._head.out_features)

    def backpropagate_loss(self, batch: Batch, logit_buffer: torch.Tensor) -> None:
        if not self.is_closed_form:
            compute_loss_sum(self._model, batch).backward()
            return
        [hidden], _ = self._run_model(batch.input_ids, logit_position_count=0)
        labels = batch.labels.flatten()
        positions = (labels != IGNORED_LABEL).nonzero()[:, 0]
        hidden = hidden.flatten(0, 1).index_select(0, positions)
        label_entries = (torch.arange(len(hidden), device=hidden.device), labels[positions])
        with torch.no_grad():
            buffer = torch.mm(hidden, self._head.weight.T, out=logit_buffer[: len(hidden)])
            if self._head.bias is not None:
                buffer += self._head.bias
            torch.softmax(buffer, 1, out=buffer)
            # The label's entry is p - 1. As minus the sum of the others, it has no cancellation
            # error in bfloat16.
            buffer[label_entries] = 0
            buffer[label_entries] = -buffer.sum(1)
            gradient = buffer @ self._head.weight
        hidden.backward(gradient)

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
