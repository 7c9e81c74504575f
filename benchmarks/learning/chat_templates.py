"""Checks supervised rows against every chat template in a directory, such as those of TRL.

Each template is given to one real tokenizer, with its markers as added tokens and an `eos_token`
that is none of them. Stock `apply_chat_template` is the reference. Exits with 1 on a failure.

    pip install --no-deps --target /tmp/trl trl
    python -m benchmarks.learning.chat_templates /tmp/trl/trl/chat_templates
"""

import argparse
import collections
import json
import re
import sys
import tempfile
from pathlib import Path

from transformers import AutoTokenizer

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.pretrained import PretrainedTokenizer
from parallax_walk.notes.note import Conversation
from parallax_walk.training.batches import IGNORED_LABEL, encode_note

MARKER = re.compile(r"<[^<>\s'\"]{2,40}>|\[/?[A-Z_]{4,20}\]")
NOTE = "The patient wheezes at night and on exertion. "
MESSAGES = tuple(
    ChatMessage(role, content)
    for role, content in (
        ("system", "You assign codes."),
        ("user", "Wheezing since May. Code: "),
        ("assistant", "J45"),
        ("user", "And high blood pressure?"),
        ("assistant", "I10, hypertension"),
    )
)


def create_tokenizers(model_name, template):
    stock = AutoTokenizer.from_pretrained(model_name)
    stock.add_special_tokens({"eos_token": "<eos-of-test>", "bos_token": "<bos-of-test>"})
    stock.chat_template = template
    texts = [render_stock(stock, MESSAGES[1:count], count < 5) for count in (4, 5)]
    markers = set(MARKER.findall("".join(texts)))
    stock.add_tokens(sorted(marker for marker in markers if "think" in marker))
    stock.add_tokens(sorted(m for m in markers if "think" not in m), special_tokens=True)
    with tempfile.TemporaryDirectory() as directory:
        stock.save_pretrained(directory)
        return stock, PretrainedTokenizer(Path(directory), None)


def render_stock(stock, messages, is_prompt):
    """Return "" unless the template renders every message, as strings or as lists of parts."""
    for wrap in (str, lambda text: [{"type": "text", "text": text}]):
        items = [{"role": message.role, "content": wrap(message.content)} for message in messages]
        try:
            text = stock.apply_chat_template(items, add_generation_prompt=is_prompt, tokenize=False)
        except Exception:
            continue
        if all(message.content.strip() in text for message in messages):
            return text
    return ""


def list_spans(row):
    """Return the tokens before each run of labels, and the run."""
    has_loss = [False, *(label != IGNORED_LABEL for label in row.labels), False]
    edges = [i for i in range(1, len(has_loss)) if has_loss[i] != has_loss[i - 1]]
    pairs = zip(edges[::2], edges[1::2], strict=True)
    return [(row.tokens[:start], row.tokens[start:end]) for start, end in pairs]


def find_failures(stock, tokenizer):
    for messages in (MESSAGES, MESSAGES[1:]):
        for is_single_answer in (False, True):
            trained_indices = set()
            for position in range(8):
                note = Conversation(messages)
                row = encode_note(tokenizer, note, 1024, position, 6, is_single_answer)
                for prompt, answer in list_spans(row):
                    text = stock.decode(answer)
                    indices = [i for i, item in enumerate(messages) if item.content in text]
                    if len(indices) != 1:
                        yield "an answer is not whole"
                        continue
                    history = messages[: indices[0]]
                    trained_indices.add(indices[0])
                    reference = render_stock(stock, history, True)
                    if prompt != tokenizer.encode_chat(history):
                        yield "a prompt differs from the served one"
                    if reference and prompt != stock.encode(reference, add_special_tokens=False):
                        yield "a prompt differs from the stock one"
                    if not all(item.content.strip() in stock.decode(prompt) for item in history):
                        yield "a message is missing"
                    if tokenizer.stop_tokens.intersection(answer) != {answer[-1]}:
                        yield "generation stops elsewhere"
            if len(trained_indices) < 2:
                yield "an answer has no loss"
    # The default system message of some templates has over 400 tokens.
    note = Conversation((ChatMessage("user", NOTE * 400), ChatMessage("assistant", NOTE * 40)))
    spans = list_spans(encode_note(tokenizer, note, 2048, 0, 6, True))
    if not any((NOTE * 40).strip() in stock.decode(answer) for _, answer in spans):
        yield "an answer after a long prompt is not whole"


def is_stock_rendering(stock, tokenizer):
    """Whether the row is the start of what the template gives for the finished exchange."""
    row = encode_note(tokenizer, Conversation(MESSAGES[1:3]), 1024, 0)
    text, reference = stock.decode(row.tokens), render_stock(stock, MESSAGES[1:3], False)
    return bool(text) and text[: len(reference)] == reference[: len(text)]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("template_directory", type=Path)
    parser.add_argument("--tokenizer", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    arguments = parser.parse_args()
    paths, results = sorted(arguments.template_directory.glob("*.jinja")), {}
    other_renderings = []
    for path in paths:
        tokenizers = create_tokenizers(arguments.tokenizer, path.read_text())
        try:
            if failures := sorted(set(find_failures(*tokenizers))):
                results[path.stem] = failures
            if not is_stock_rendering(*tokenizers):
                other_renderings.append(path.stem)
        except ConfigurationError:
            results[path.stem] = ["serving refuses the prompt"]
    report = {
        "template_count": len(paths),
        "failed_count": len(results),
        "failure_counts": collections.Counter(f for failures in results.values() for f in failures),
        "failures": results,
        "prompt_is_no_prefix_of_the_finished_exchange": other_renderings,
    }
    print(json.dumps(report))
    sys.exit(bool(results) or not paths)


if __name__ == "__main__":
    main()
