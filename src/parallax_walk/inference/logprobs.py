"""Records the log-probabilities of one completion's tokens, and of its prompt if it is echoed."""

import codecs

import torch

from parallax_walk.inference.types import GenerationRequest, TokenLogprob
from parallax_walk.model.tokenizer import Tokenizer, decode_continuation, is_inside_word

# JSON has no infinity.
_MIN_LOGPROB = -9999.0


class LogprobRecorder:
    """`prompt_tokens` are the tokens of `prompt_text`, without a start token that the node adds."""

    def __init__(
        self,
        tokenizer: Tokenizer,
        request: GenerationRequest,
        prompt_text: str,
        prompt_tokens: list[int],
    ) -> None:
        self._tokenizer = tokenizer
        self._top_count = request.top_logprob_count or 0
        self._prompt_length = len(prompt_text)
        self._entries: list[TokenLogprob] = []
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._text_offset = 0
        self._is_inside_word = False
        # The number of tokens at the end of the prompt that need a log-probability.
        self.scored_prompt_token_count = 0
        if request.echoes_prompt and prompt_tokens:
            self.scored_prompt_token_count = len(prompt_tokens) - 1
            self._append_entry(prompt_tokens[0], None, [], not prompt_text.startswith(" "))
        elif prompt_tokens:
            self._is_inside_word = is_inside_word(tokenizer, prompt_tokens[-1])
        self._is_in_prompt = True

    def record_tokens(self, logits: torch.Tensor, tokens: torch.Tensor, is_prompt: bool) -> None:
        """Row i of `logits` predicts `tokens[i]`."""
        if self._is_in_prompt and not is_prompt:
            self._decoder.reset()
            self._text_offset = self._prompt_length
        self._is_in_prompt = is_prompt
        logprobs = logits.float().log_softmax(1).clamp_(min=_MIN_LOGPROB)
        top_logprobs, top_tokens = (part.tolist() for part in logprobs.topk(self._top_count))
        selected = logprobs.gather(1, tokens[:, None])[:, 0].tolist()
        for row, token in enumerate(tokens.tolist()):
            top_bytes = map(self._get_token_bytes, top_tokens[row])
            top = list(zip(top_bytes, top_logprobs[row], strict=True))
            self._append_entry(token, selected[row], top)

    def pop_entries(self) -> list[TokenLogprob]:
        entries, self._entries = self._entries, []
        return entries

    def _append_entry(
        self,
        token: int,
        logprob: float | None,
        top_logprobs: list[tuple[bytes, float]],
        strips_space: bool = False,
    ) -> None:
        """`strips_space` removes the space that SentencePiece puts before a text."""
        token_bytes = self._get_token_bytes(token)
        if strips_space:
            token_bytes = token_bytes.removeprefix(b" ")
        is_stop_token = token in self._tokenizer.stop_tokens
        self._entries.append(
            TokenLogprob(token_bytes, logprob, top_logprobs, self._text_offset, is_stop_token)
        )
        # A special token has no text.
        if decode_continuation(self._tokenizer, [token]):
            self._text_offset += len(self._decoder.decode(token_bytes))
            self._is_inside_word = is_inside_word(self._tokenizer, token)

    def _get_token_bytes(self, token: int) -> bytes:
        token_bytes = self._tokenizer.get_token_bytes(token)
        return token_bytes.removeprefix(b" ") if self._is_inside_word else token_bytes
