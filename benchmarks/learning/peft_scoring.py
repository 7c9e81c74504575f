"""Scores adapters with stock transformers and PEFT, and none of this project's code."""

import statistics

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

MAX_TOKEN_COUNT = 256
ROW_COUNT = 8


def encode_texts(tokenizer, texts):
    """Return each text between the start and end tokens."""
    rows = tokenizer(texts, add_special_tokens=False, verbose=False)["input_ids"]
    start, end = tokenizer.bos_token_id, tokenizer.eos_token_id
    return [[start, *row, end] for row in rows]


def compute_token_losses(module, rows):
    """Return the loss of each label, with one row per text and zeros as padding."""
    width = max(map(len, rows))
    tokens = torch.tensor([row + [-100] * (width - len(row)) for row in rows], device=module.device)
    logits = module(input_ids=tokens[:, :-1].clamp(min=0), use_cache=False).logits
    labels = tokens[:, 1:]
    losses = torch.nn.functional.cross_entropy(
        logits.flatten(0, 1).float(), labels.flatten(), reduction="none"
    )
    return losses.view_as(labels)


@torch.no_grad()
def compute_topic_losses(module, tokenizer, topics):
    """Return the loss per token on each topic's test texts."""
    losses = []
    for topic in topics:
        rows = sorted(encode_texts(tokenizer, topic.test_texts), key=len)
        rows = [row[: MAX_TOKEN_COUNT + 1] for row in rows]
        batches = [rows[start : start + ROW_COUNT] for start in range(0, len(rows), ROW_COUNT)]
        loss_sum = sum(compute_token_losses(module, batch).sum().item() for batch in batches)
        losses.append(loss_sum / sum(len(row) - 1 for row in rows))
    return losses


def summarize_losses(losses):
    worst = sorted(losses)[-max(1, len(losses) // 10) :]
    return {
        "loss": round(statistics.mean(losses), 4),
        "worst_decile_loss": round(statistics.mean(worst), 4),
    }


def score_adapter(model_name, adapter_directory, topics):
    """Score the base model if `adapter_directory` is None."""
    module = AutoModelForCausalLM.from_pretrained(model_name, dtype=torch.float32)
    if adapter_directory is not None:
        module = PeftModel.from_pretrained(module, adapter_directory)
    tokenizer = AutoTokenizer.from_pretrained(model_name)
    return summarize_losses(compute_topic_losses(module.eval(), tokenizer, topics))
