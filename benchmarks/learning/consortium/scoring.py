"""Scores an exported adapter on each topic's test texts, with stock transformers and PEFT."""

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.consortium.sites import LABELS, create_prompts
from benchmarks.learning.peft_scoring import compute_token_losses, encode_texts

# Per topic. A text gives one label, or the losses of many tokens.
TEXT_COUNTS = {"label": 96, "text": 48}
ROW_COUNT = 48


class Scorer:
    def __init__(self, run, model_directory, dtype, topics):
        self._module = AutoModelForCausalLM.from_pretrained(model_directory, dtype=dtype)
        tokenizer = AutoTokenizer.from_pretrained(model_directory)
        self._label_ids = [row[1] for row in encode_texts(tokenizer, list(LABELS[: len(topics)]))]
        self._task, self._topic_rows = run.task, []
        for topic in topics:
            texts = topic.test_texts[: TEXT_COUNTS[run.task]]
            if run.task == "label":
                prompts = create_prompts(tokenizer, texts, run.tokens)
                rows = [row[:-1] for row in encode_texts(tokenizer, prompts)]
            else:
                windows = slice(run.tokens + 1), slice(-run.tokens - 1, None)
                rows = [row[windows[i % 2]] for i, row in enumerate(encode_texts(tokenizer, texts))]
            self._topic_rows.append(sorted(rows, key=len))

    @torch.no_grad()
    def score_adapter(self, adapter_directory):
        """Return `loss` and, for labels, `accuracy`, each as a list by topic."""
        module = PeftModel.from_pretrained(
            self._module, adapter_directory, autocast_adapter_dtype=False
        ).eval()
        score_topic = self._score_labels if self._task == "label" else self._score_texts
        scores = [score_topic(module, index, rows) for index, rows in enumerate(self._topic_rows)]
        self._module = module.unload()
        vars(self._module).pop("peft_config", None)
        return {name: [round(score[name], 4) for score in scores] for name in scores[0]}

    def _score_texts(self, module, _, rows):
        loss_sum = compute_token_losses(module, rows).sum().item()
        return {"loss": loss_sum / sum(len(row) - 1 for row in rows)}

    def _score_labels(self, module, topic_index, rows):
        """The choice is among the labels, so that the base model scores at chance."""
        parts = []
        for start in range(0, len(rows), ROW_COUNT):
            batch = [torch.tensor(row) for row in rows[start : start + ROW_COUNT]]
            tokens = torch.nn.utils.rnn.pad_sequence(batch, batch_first=True)
            logits = module(input_ids=tokens, use_cache=False).logits
            parts.append(logits[range(len(batch)), [len(row) - 1 for row in batch]])
        logits = torch.cat(parts)[:, self._label_ids].float()
        return {
            "loss": -logits.log_softmax(1)[:, topic_index].mean().item(),
            "accuracy": (logits.argmax(1) == topic_index).float().mean().item(),
        }
