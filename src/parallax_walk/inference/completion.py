"""The state of one completion: its prompt, its tokens and the text that may be streamed."""

import math
import random
import time

from parallax_walk.errors import ConfigurationError, ContextLengthError
from parallax_walk.inference.grammar import SchemaConstraint
from parallax_walk.inference.logprobs import LogprobRecorder
from parallax_walk.inference.sampling import create_logits_processors
from parallax_walk.inference.types import FinishReason, GenerationChunk, GenerationRequest
from parallax_walk.model.adapter_model import AdapterModel
from parallax_walk.model.tokenizer import decode_continuation, join_messages

# Longer prompts are refused before they are tokenized.
_MAX_CHARACTERS_PER_TOKEN = 64


class Completion:
    def __init__(
        self, request_id: int, weights_hash: bytes, request: GenerationRequest, model: AdapterModel
    ) -> None:
        _validate_request(request)
        self.request_id = request_id
        self.weights_hash = weights_hash
        self.request = request
        self.arrival_time = time.monotonic()
        self.is_finished = False
        self.random = random.Random(request.seed)
        # It runs alone: the rounding of a shared batch could move a draw to any other token.
        self.is_seeded_sample = (
            request.seed is not None and request.temperature > 0 and not request.allows_shared_batch
        )
        self.prompt_tokens = _encode_prompt(request, model)
        self.max_tokens = min(request.max_tokens, model.context_length - len(self.prompt_tokens))
        schema = request.json_schema
        self.constraint = None if schema is None else SchemaConstraint(schema, model)
        # A ban could exclude every token that the schema allows.
        self.logits_processors = (
            []
            if schema
            else create_logits_processors(model, len(self.prompt_tokens), self.max_tokens)
        )
        # Ends this completion without the rest of its batch.
        self.error: ConfigurationError | None = None
        self._tokenizer = model.tokenizer
        self._token_count = 0
        is_text = isinstance(request.prompt, str) and not _find_start_marker(request.prompt, model)
        prompt_text = (
            str(request.prompt) if is_text else self._tokenizer.decode_tokens(self.prompt_tokens)
        )
        self._echoed_text = prompt_text if request.echoes_prompt else ""
        self._previous_tokens = self.prompt_tokens if prompt_text else []
        # The tokens since all text was last sent, and the length of their text that has been sent.
        self._pending_tokens: list[int] = []
        self._sent_length = 0
        self._is_in_byte_run = False
        # The text that has been sent, which is kept only for a `constraint`.
        self._sent_parts: list[str] = []
        self.logprobs = None
        if request.top_logprob_count is not None:
            start_token_count = len(self._tokenizer.start_tokens) if is_text else 0
            self.logprobs = LogprobRecorder(
                self._tokenizer, request, prompt_text, self.prompt_tokens[start_token_count:]
            )

    def append_token(self, token: int) -> GenerationChunk:
        """Return the new text. A possible start of a stop string or character is held back."""
        self._token_count += 1
        reason: FinishReason | None = "length" if self._token_count >= self.max_tokens else None
        if self.constraint is not None and self.constraint.consume_token(token):
            reason = "stop"
        if token in self._tokenizer.stop_tokens:
            reason = "stop"
        elif self._tokenizer.is_byte_fallback(token) or decode_continuation(
            self._tokenizer, [token]
        ):
            self._pending_tokens.append(token)
            self._is_in_byte_run = self._tokenizer.is_byte_fallback(token)
        unsent_text = text = self._decode_pending_tokens()[self._sent_length :]
        stops = [stop for stop in self.request.stop if stop]
        if matches := [text.index(stop) for stop in stops if stop in text]:
            text, reason = text[: min(matches)], "stop"
        elif reason is None:
            # One invalid byte changes the text of a whole run of byte fallback tokens.
            is_unstable = self._is_in_byte_run or self._tokenizer.decodes_whole_text
            text = "" if is_unstable else text.rstrip("\N{REPLACEMENT CHARACTER}")
            for index in range(len(text)):
                if any(stop.startswith(text[index:]) for stop in stops):
                    text = text[:index]
                    break
        if self.constraint is not None:
            self._sent_parts.append(text)
            if reason == "stop":
                self.constraint.check_text("".join(self._sent_parts))
        self._sent_length += len(text)
        if text and text == unsent_text:
            self._previous_tokens = self._pending_tokens
            self._pending_tokens, self._sent_length = [], 0
        return self.create_chunk(text, reason)

    def create_chunk(self, text: str, reason: FinishReason | None) -> GenerationChunk:
        """Return the next chunk. The first one starts with the echoed prompt."""
        text, self._echoed_text = self._echoed_text + text, ""
        self.is_finished = reason is not None
        logprobs = None if self.logprobs is None else self.logprobs.pop_entries()
        return GenerationChunk(text, reason, len(self.prompt_tokens), self._token_count, logprobs)

    def _decode_pending_tokens(self) -> str:
        if self._previous_tokens:
            return decode_continuation(self._tokenizer, self._pending_tokens, self._previous_tokens)
        return self._tokenizer.decode_tokens(self._pending_tokens)


def _validate_request(request: GenerationRequest) -> None:
    if (request.prompt is None) == (not request.messages):
        raise ConfigurationError("a request must have either a prompt or messages")
    if request.max_tokens < 0:
        raise ConfigurationError(f"max_tokens must be at least 0, got {request.max_tokens}")
    if not 0 <= request.temperature < math.inf:
        raise ConfigurationError(f"temperature must be at least 0, got {request.temperature}")
    if not 0 <= request.top_p <= 1:
        raise ConfigurationError(f"top_p must be between 0 and 1, got {request.top_p}")


def _find_start_marker(text: str, model: AdapterModel) -> str:
    """Return the name of the start token if `text` begins with it, and else an empty string.

    Evaluation harnesses write an empty context as the start token, or else as the end token.
    """
    tokenizer = model.tokenizer
    tokens = tokenizer.start_tokens or tokenizer.end_tokens
    marker = b"".join(map(tokenizer.get_token_bytes, tokens)).decode(errors="replace")
    return marker if text.startswith(marker) else ""


def _encode_prompt(request: GenerationRequest, model: AdapterModel) -> list[int]:
    tokenizer, context_length = model.tokenizer, model.context_length
    limit = f"the model's context holds {context_length} tokens, including the completion"
    if isinstance(request.prompt, list):
        tokens = request.prompt
    else:
        text = request.prompt or join_messages(request.messages or [])
        if len(text) > context_length * _MAX_CHARACTERS_PER_TOKEN:
            raise ContextLengthError(f"the prompt has {len(text)} characters, but {limit}")
        if request.messages:
            tokens = tokenizer.encode_chat(request.messages, request.uses_reasoning)
        elif marker := _find_start_marker(text, model):
            start_tokens = tokenizer.start_tokens or tokenizer.end_tokens
            tokens = start_tokens + tokenizer.encode_text(text.removeprefix(marker))
        else:
            tokens = tokenizer.start_tokens + tokenizer.encode_text(text)
    if len(tokens) + min(request.max_tokens, 1) > context_length:
        raise ContextLengthError(f"the prompt has {len(tokens)} tokens, but {limit}")
    if not tokens:
        raise ConfigurationError("the prompt is empty, and the model has no start token")
    vocabulary_size = len(model.module.get_output_embeddings().weight)
    if min(tokens) < 0 or max(tokens) >= vocabulary_size:
        raise ConfigurationError(f"prompt token ids must be between 0 and {vocabulary_size - 1}")
    return tokens
