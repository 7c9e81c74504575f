"""Records how distances on public text relate to changes of the held-out loss, in one process.

    python -m benchmarks.learning.version_distance CORPORA/ontologies label --signal 0.16

The walk is a stand-in for the shipped one: stock PEFT, normalized steps, and with `--signal` below
1 Gaussian noise in the place of a private step. One JSON line is printed per pair of checkpoints.
"""

import argparse
import json
import random
from pathlib import Path

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.learning.corpora import load_topics
from parallax_walk.evaluation.distance import PUBLIC_TEXTS

LABELS = ["cell", "enzyme", "metabolism", "process", "regulation", "bone", "symptom"]
TOKEN_COUNT, BATCH_SIZE, TEST_COUNT, OWN_SHARE = 32, 16, 48, 0.85


def encode_row(tokenizer, task, text, label):
    """Return the tokens, and the index of the first one that has a loss."""
    tokens = [tokenizer.eos_token_id, *tokenizer.encode(text)[:TOKEN_COUNT]]
    if task == "text":
        return tokens, 1
    tokens += tokenizer.encode("\nTopic:")
    return [*tokens, *tokenizer.encode(f" {label}"), tokenizer.eos_token_id], len(tokens)


def compute_log_probabilities(module, rows):
    """Return the predictions for the tokens with a loss, those tokens, and their rows."""
    width = max(len(tokens) for tokens, _ in rows)
    inputs = torch.tensor([tokens + [0] * (width - len(tokens)) for tokens, _ in rows])
    mask = torch.tensor([[s <= i < len(t) for i in range(1, width)] for t, s in rows])
    model = module.get_base_model()
    hidden = model.base_model(input_ids=inputs[:, :-1]).last_hidden_state[mask]
    logits = model.get_output_embeddings()(hidden)
    return logits.log_softmax(-1), inputs[:, 1:][mask], mask.nonzero()[:, 0]


def compute_row_losses(module, rows):
    predictions, targets, indices = compute_log_probabilities(module, rows)
    losses = torch.nn.functional.nll_loss(predictions, targets, reduction="none")
    return torch.zeros(len(rows)).index_add(0, indices, losses) / indices.bincount()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("task", choices=["text", "label"])
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--rate", type=float, default=0.00066)
    parser.add_argument("--signal", type=float, default=1.0)
    parser.add_argument("--visits", type=int, default=400)
    arguments = parser.parse_args()
    torch.set_num_threads(2)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    module = AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    config = LoraConfig(r=8, lora_alpha=16, target_modules="all-linear")
    module = get_peft_model(module, config).eval()
    parameters = [item for item in module.parameters() if item.requires_grad]
    topics, generator = load_topics(arguments.corpus_directory), random.Random(0)
    tests = [
        [
            encode_row(tokenizer, arguments.task, text, label)
            for text in topic.test_texts[:TEST_COUNT]
        ]
        for topic, label in zip(topics, LABELS, strict=True)
    ]
    public_rows = [encode_row(tokenizer, "text", text, "") for text in PUBLIC_TEXTS]

    def set_weights(weights):
        torch.nn.utils.vector_to_parameters(weights.clone(), parameters)

    def take_step(weights, step, damage):
        set_weights(weights)
        rows = []
        for _ in range(BATCH_SIZE):
            index = step % 7 if generator.random() < OWN_SHARE else generator.randrange(7)
            text = generator.choice(topics[index].training_rows)["text"]
            if damage == "one_label" and index == 5:
                index, text = 0, text if arguments.task == "label" else text[::-1]
            if damage == "absent_label" and index == 5:
                index, text = 6, generator.choice(topics[6].training_rows)["text"]
            rows.append(encode_row(tokenizer, arguments.task, text, LABELS[index]))
        gradients = torch.autograd.grad(compute_row_losses(module, rows).mean(), parameters)
        gradient = torch.cat([item.flatten() for item in gradients])
        signal = 0.0 if damage == "noise" else arguments.signal
        update = signal * gradient / gradient.square().mean().sqrt()
        update += (1 - signal**2) ** 0.5 * torch.randn_like(update)
        decay = (1 + step / 80) ** -0.5 if arguments.signal < 1 else 1
        return weights - arguments.rate * decay * (5 if damage == "rate" else 1) * update

    @torch.no_grad()
    def create_checkpoint(weights, step):
        set_weights(weights)
        losses = torch.stack([compute_row_losses(module, rows) for rows in tests])
        start = torch.full((16, 1), tokenizer.eos_token_id)
        options = {"do_sample": True, "top_k": 0, "max_new_tokens": 32, "min_new_tokens": 32}
        samples = module.generate(input_ids=start, attention_mask=start * 0 + 1, **options)
        return {"weights": weights, "step": step, "losses": losses, "samples": samples.tolist()}

    @torch.no_grad()
    def print_pair(damage, old, new):
        changes, row = new["losses"] - old["losses"], {}
        generated_rows = [(tokens, 1) for tokens in old["samples"]]
        for name, rows in (("public", public_rows), ("generated", generated_rows)):
            predictions = []
            for item in (old, new):
                set_weights(item["weights"])
                predictions.append(compute_log_probabilities(module, rows)[0])
            shift = predictions[0] - predictions[1]
            row[f"{name}_kl"] = (predictions[0].exp() * shift).sum(1).mean()
            row[f"{name}_shift"] = shift.std(1).mean()
        row |= {
            "weight_distance": (new["weights"] - old["weights"]).square().mean().sqrt(),
            "loss": new["losses"].mean(),
            "change": changes.mean(),
            "worst_site_change": changes.mean(1).max(),
            "unit_deviation": changes.std(1).mean(),
            "site_deviation": changes.mean(1).std(),
            **{f"clipped_{radius}": changes.clamp(-radius, radius).mean() for radius in (1, 2, 3)},
        }
        row = {name: round(float(value), 4) for name, value in row.items()}
        print(
            json.dumps({"damage": damage, "old": old["step"], "new": new["step"], **row}),
            flush=True,
        )

    weights = torch.nn.utils.parameters_to_vector(parameters).detach()
    checkpoints = [create_checkpoint(weights, 0)]
    for step in range(1, arguments.visits + 1):
        weights = take_step(weights, step, None)
        if step in (3, 10) or (step % (arguments.visits // 16) in (0, 3) and step > 10):
            checkpoints.append(create_checkpoint(weights, step))
            print_pair(None, *checkpoints[-2:])
    for damage in ("one_label", "absent_label", "rate", "noise"):
        damaged = weights
        for step in range(1, 65):
            damaged = take_step(damaged, arguments.visits + 4 + step, damage)
            if step in (1, 2, 4, 8, 16, 32, 64):
                print_pair(damage, checkpoints[-1], create_checkpoint(damaged, step))


if __name__ == "__main__":
    main()
