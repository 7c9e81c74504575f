"""Compares a site's tokens and log-probabilities on public texts with the manifest's.

Signed manifests hold results for the texts and the adapter below, so neither may change.
See journal/model-probes.md.
"""

import contextlib
import functools
import importlib.metadata
from collections.abc import Callable, Iterator

import msgspec
import torch
from blake3 import blake3

from parallax_walk.adapter.weights import draw_uniform
from parallax_walk.config.model import ModelProbes, ProbeValues
from parallax_walk.errors import ConfigurationError, WorkerError
from parallax_walk.model.adapter_model import AdapterModel, get_max_shared_length
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.sequences import SequenceBatch, probe_batching_limits
from parallax_walk.model.tokenizer import Tokenizer

_ROW_TEXTS = (
    "Take 2 50 mg tablets twice a day with food, and call the clinic if the rash returns or if "
    "your temperature rises above 38.5 degrees.",
    "A 67-year-old woman was admitted with three days of cough and fever. Her blood pressure was "
    "128/76, and the chest film showed an opacity in the right lower lobe. She improved on "
    "antibiotics, walked without help on the fourth day, and went home with her daughter. "
    "She will see her own doctor in two weeks.",
)
_TOKENIZER_TEXTS = (
    *_ROW_TEXTS,
    " Plan:\n\n\t1.  NPO   after 00:00\r\n    2. don't re-dose; HbA1c=7.25%, 1,234,567 IU \n",
    "5 \xb5g/m\xb2 \u2264 \xbd, 37\xa0\xb0C, fi\xe8vre, fie\u0300vre, \ufb01brosis, \u0130",
    "\u0431\u043e\u043b\u044c \u0623\u0644\u0645 \u75db\u307f \u0926\u0930\u094d\u0926 \U0001f48a",
    "<s> </s> <unk> <|endoftext|> <|im_end|> [INST] <think>",
)
_MESSAGES = (
    ChatMessage("system", "Answer briefly."),
    ChatMessage("user", "How many 50 mg tablets?"),
    ChatMessage("assistant", "2 tablets."),
    ChatMessage("user", " And when?\n"),
)
_MAX_ROW_LENGTH = 32
_ADAPTER_AMPLITUDE = 0.03
# A prime, so that the rows of a factor differ.
_ADAPTER_PERIOD = 65521
_DECODED_TOKEN_COUNT = 8
_LIBRARIES = ("transformers", "tokenizers", "peft", "torch")


class ModelMismatchError(WorkerError):
    """This site's libraries or device compute another function than the consortium's model."""

    def __init__(self, model: AdapterModel, probes: ModelProbes, difference: str) -> None:
        self.cause = f"this machine does not compute the consortium's model: {difference}"
        self.fix = f"select another worker.device than {model.device}, or repair it or its driver"
        if model.spec.probes is None:
            self.fix = f"upgrade transformers; if that does not help, {self.fix}"
        elif (libraries := describe_libraries()) != probes.libraries:
            self.fix = (
                f"install {probes.libraries} in place of {libraries}; "
                f"if that does not help, {self.fix}"
            )
        super().__init__(f"{self.cause}; {self.fix}")


def describe_libraries() -> str:
    """Omit the label of a build, such as +cpu, which each site selects for its device."""
    versions = {name: importlib.metadata.version(name).partition("+")[0] for name in _LIBRARIES}
    return " ".join(f"{name}=={version}" for name, version in versions.items())


def compute_token_hashes(tokenizer: Tokenizer) -> dict[str, str]:
    """Return a digest for each use of the tokenizer."""

    def encode_or_refuse(encode: Callable[..., list[int]], *arguments: object) -> list[int] | None:
        with contextlib.suppress(ConfigurationError):
            return encode(*arguments)
        return None

    rows = [tokenizer.encode_text(text) for text in _TOKENIZER_TEXTS]
    question, answer = _MESSAGES[1:3]
    results = {
        "text": rows,
        "decoding": [tokenizer.decode_tokens(row) for row in rows],
        "special tokens": [
            tokenizer.start_tokens,
            tokenizer.end_tokens,
            sorted(tokenizer.stop_tokens),
        ],
        "chat": [
            encode_or_refuse(tokenizer.encode_chat, [question]),
            encode_or_refuse(tokenizer.encode_chat, _MESSAGES),
            encode_or_refuse(tokenizer.encode_answer, answer.content, question.content, "\n"),
        ],
    }
    return {use: blake3(msgspec.json.encode(item)).hexdigest(16) for use, item in results.items()}


def encode_probe_rows(model: AdapterModel) -> list[list[int]]:
    """Return a short and a long row, which together fit one packed row."""
    length = min(_MAX_ROW_LENGTH, (get_max_shared_length(model) - 1) * 2 // 3)
    tokenizer = model.tokenizer
    return [
        (tokenizer.start_tokens + tokenizer.encode_text(text))[: label_count + 1]
        for text, label_count in zip(_ROW_TEXTS, (length * 3 // 7, length), strict=True)
    ]


@contextlib.contextmanager
def load_probe_adapter(model: AdapterModel) -> Iterator[None]:
    """Give the adapter public weights during the block, with which every factor has a gradient."""
    weights, previous = model.flat_weights, model.flat_weights.clone()
    period = weights.new_tensor(draw_uniform(0, "probe adapter", (_ADAPTER_PERIOD,)))
    for part in weights.split(_ADAPTER_PERIOD):
        torch.mul(period[: len(part)], _ADAPTER_AMPLITUDE, out=part)
    try:
        yield
    finally:
        weights.copy_(previous)
        model.clear_gradients()


def select_logprobs(logits: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
    return logits.float().log_softmax(-1).gather(-1, labels[..., None])[..., 0]


def measure_difference(actual: torch.Tensor, expected: tuple[float, ...]) -> float:
    """Return the mean absolute difference from the last `len(actual)` values of `expected`."""
    return (actual.cpu() - torch.tensor(expected[-len(actual) :])).abs().mean().item()


def verify_values(
    model: AdapterModel,
    probes: ModelProbes,
    results: dict[str, torch.Tensor],
    expected: ProbeValues,
) -> None:
    for name, actual in results.items():
        if not actual.isfinite().all() or not actual.any():
            raise ModelMismatchError(model, probes, f"{name} are not finite, or all zero")
        if not (difference := measure_difference(actual, expected.values)) <= expected.tolerance:
            limit = f"rounding explains at most {expected.tolerance:.2g}"
            raise ModelMismatchError(
                model, probes, f"{name} differ by {difference:.2g}, and {limit}"
            )


def verify_tokens(model: AdapterModel, probes: ModelProbes) -> None:
    hashes = compute_token_hashes(model.tokenizer)
    if uses := [use for use, digest in probes.token_hashes.items() if hashes[use] != digest]:
        raise ModelMismatchError(model, probes, f"the tokenizer differs in {', '.join(uses)}")


@torch.inference_mode()
def compute_served_logprobs(model: AdapterModel) -> dict[str, torch.Tensor]:
    """Read the probe rows in each way that completions may use, and return the results by name."""
    rows, limits = encode_probe_rows(model), probe_batching_limits(model)
    read_rows = functools.partial(_read_as_completions, model, limits.allows_chunks)
    results = {"a single completion": read_rows(rows[-1:])}
    results["batched completions"] = (
        read_rows(rows) if limits.allows_padding else read_rows(rows[-1:] * 2).chunk(2)[1]
    )
    return {f"the log-probabilities of {name}": values for name, values in results.items()}


def _read_as_completions(
    model: AdapterModel, allows_chunks: bool, rows: list[list[int]]
) -> torch.Tensor:
    """Read the start of `rows` as prompts, and the rest token by token from the cache."""
    batch = SequenceBatch(model, [row[:-1] for row in rows])
    prompt_width = batch.width - min(_DECODED_TOKEN_COUNT, len(rows[0]) // 2)
    ends = [prompt_width // 2] * allows_chunks + list(range(prompt_width, batch.width + 1))
    logits = torch.cat([batch.read_columns(end, keeps_all_logits=True) for end in ends], 1)
    return torch.cat(
        [
            select_logprobs(row_logits[1 - len(row) :], batch.tokens.new_tensor(row[1:]))
            for row_logits, row in zip(logits, rows, strict=True)
        ]
    )
