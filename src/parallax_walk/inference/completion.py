"""The state of one completion: its prompt, its tokens and the text that may be streamed."""

import math
import random
import time

from parallax_walk.errors import ConfigurationError
from parallax_walk.inference.types import FinishReason, GenerationChunk, GenerationRequest
from parallax_walk.model.tokenizer import Tokenizer, join_messages

# Longer prompts are refused before they are tokenized.
_MAX_CHARACTERS_PER_TOKEN = 64
# Tokens are decoded after this many prompt tokens, because tokenizers strip a leading space.
_DECODING_CONTEXT_LENGTH = 4


class Completion:
    def __init__(
        self,
        request_id: int,
        weights_hash: bytes,
        request: GenerationRequest,
        tokenizer: Tokenizer,
        context_length: int,
    ) -> None:
        _validate_request(request)
        self.request_id = request_id
        self.weights_hash = weights_hash
        self.request = request
        self.arrival_time = time.monotonic()
        self.is_finished = False
        self.random = random.Random(request.seed)
        self.prompt_tokens = _encode_prompt(request, tokenizer, context_length)
        self.max_tokens = min(request.max_tokens, context_length - len(self.prompt_tokens))
        self._tokenizer = tokenizer
        self._tokens = self.prompt_tokens[-_DECODING_CONTEXT_LENGTH:]
        self._token_count = 0
        self._sent_length = len(tokenizer.decode_tokens(self._tokens))

    def append_token(self, token: int) -> GenerationChunk:
        """Return the new text. A possible start of a stop string or character is held back."""
        self._token_count += 1
        reason: FinishReason | None = "length" if self._token_count >= self.max_tokens else None
        if token in self._tokenizer.stop_tokens:
            reason = "stop"
        else:
            self._tokens.append(token)
        text = self._tokenizer.decode_tokens(self._tokens)[self._sent_length :]
        stops = [stop for stop in self.request.stop if stop]
        if matches := [text.index(stop) for stop in stops if stop in text]:
            text, reason = text[: min(matches)], "stop"
        elif reason is None:
            text = text.rstrip("\N{REPLACEMENT CHARACTER}")
            for index in range(len(text)):
                if any(stop.startswith(text[index:]) for stop in stops):
                    text = text[:index]
                    break
        self._sent_length += len(text)
        self.is_finished = reason is not None
        return GenerationChunk(text, reason, len(self.prompt_tokens), self._token_count)


def _validate_request(request: GenerationRequest) -> None:
    if (request.prompt is None) == (not request.messages):
        raise ConfigurationError("a request must have either a prompt or messages")
    if request.max_tokens < 1:
        raise ConfigurationError(f"max_tokens must be at least 1, got {request.max_tokens}")
    if not 0 <= request.temperature < math.inf:
        raise ConfigurationError(f"temperature must be at least 0, got {request.temperature}")
    if not 0 <= request.top_p <= 1:
        raise ConfigurationError(f"top_p must be between 0 and 1, got {request.top_p}")


def _encode_prompt(
    request: GenerationRequest, tokenizer: Tokenizer, context_length: int
) -> list[int]:
    text = request.prompt or join_messages(request.messages or [])
    limit = f"the model's context holds {context_length} tokens, including the completion"
    if len(text) > context_length * _MAX_CHARACTERS_PER_TOKEN:
        raise ConfigurationError(f"the prompt has {len(text)} characters, but {limit}")
    if request.messages:
        tokens = tokenizer.encode_chat(request.messages)
    else:
        tokens = tokenizer.start_tokens + tokenizer.encode_text(text)
    if len(tokens) >= context_length:
        raise ConfigurationError(f"the prompt has {len(tokens)} tokens, but {limit}")
    if not tokens:
        raise ConfigurationError("the prompt is empty, and the model has no start token")
    return tokens
