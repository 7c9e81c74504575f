"""Applies a model's chat template, and finds out how it frames an answer.

A template is an arbitrary program, so its behavior is observed on placeholder messages.
"""

import functools
import re
from collections.abc import Sequence
from datetime import UTC, date, datetime, time
from typing import Any, NamedTuple

from parallax_walk.errors import ConfigurationError
from parallax_walk.model.chat import ChatMessage
from parallax_walk.model.tokenizer import join_messages

_REASONING_START, _REASONING_END = "<think>", "</think>"
# The names under which templates take the switch for reasoning.
_REASONING_OPTIONS = ("enable_thinking", "thinking")
_INSTRUCTION_ROLES = ("system", "developer")
_QUESTION, _ANSWER, _NEXT_QUESTION = (f"placeholder{index}x" for index in range(3))
_DATE_DIRECTIVE_PATTERN = re.compile("%[-_0^]?[A-Za-z]")
# Shadows the function that reads the clock. transformers passes only data to a template.
_DATE_MACRO = (
    "{% macro strftime_now(format) %}{% set date = namespace(text=format) %}"
    "{% for directive, value in date_directives %}"
    "{% set date.text = date.text.replace(directive, value) %}"
    "{% endfor %}{{ date.text }}{% endmacro +%}"
)


class AnswerFrame(NamedTuple):
    """The text around an answer that follows a served prompt."""

    # The served prompt after the last message's content.
    prompt_end: str
    # What the model writes before the answer, such as an empty reasoning block.
    opening: str
    # What the model writes after the answer. It ends with `stop_text`, which is one token.
    closing: str
    stop_text: str
    strips_start: bool
    strips_end: bool

    def format_answer(self, text: str) -> str:
        """Return what the model writes after the prompt, up to its stop token."""
        text = text.lstrip() if self.strips_start else text
        text = text.rstrip() if self.strips_end else text
        has_reasoning = _REASONING_END in text
        if has_reasoning and _has_open_reasoning(self.prompt_end):
            text = text.removeprefix(_REASONING_START).lstrip("\n")
        opening = "" if has_reasoning and _REASONING_END in self.opening else self.opening
        return opening + text + self.closing


class ChatTemplate:
    def __init__(self, tokenizer: Any, current_date: date) -> None:
        self._tokenizer = tokenizer
        self._current_time = datetime.combine(current_date, time(), UTC)
        self._find_rejection = functools.lru_cache(maxsize=256)(self._probe_roles)
        # Some multimodal templates render a string as nothing, and need a list of parts.
        self._needs_parts = False
        self._needs_parts = self._probe_roles(("user",)) is not None

    def render_prompt(
        self, messages: Sequence[ChatMessage], uses_reasoning: bool | None = None
    ) -> str:
        """Raise ConfigurationError if the template rejects or omits a message.

        If it does so for a system message, that message becomes the start of the next user message.
        """
        if rejection := self._find_rejection(tuple(message.role for message in messages)):
            messages = _merge_instructions(messages)
            if self._find_rejection(tuple(message.role for message in messages)):
                raise ConfigurationError(rejection)
        options = (
            {} if uses_reasoning is None else dict.fromkeys(_REASONING_OPTIONS, uses_reasoning)
        )
        prompt = self._render_messages(messages, is_prompt=True, **options)
        is_left_open = uses_reasoning is False and _has_open_reasoning(prompt)
        return prompt + _REASONING_END if is_left_open else prompt

    def find_answer_frame(self, stop_texts: Sequence[str]) -> AnswerFrame | None:
        """Return None if the template renders no answer, or if no token can end one.

        `stop_texts` are the tokens at which the model is configured to stop, `eos_token` first.
        """
        exchange = [ChatMessage("user", _QUESTION), ChatMessage("assistant", _ANSWER)]
        try:
            prompt, final, padded, earlier = (
                self._render_messages(messages, is_prompt).partition(_QUESTION)[2]
                for messages, is_prompt in (
                    (exchange[:1], True),
                    (exchange, False),
                    ([exchange[0], ChatMessage("assistant", f"\t{_ANSWER}\t")], False),
                    ([*exchange, ChatMessage("user", _NEXT_QUESTION)], True),
                )
            )
        except ConfigurationError:
            return None
        before, answer, after = final.partition(_ANSWER)
        # Some templates end an answer only with the start of the next turn.
        separator = earlier.partition(_ANSWER)[2].partition(_NEXT_QUESTION)[0]
        ending = self._find_ending(after if after.strip() else separator, stop_texts)
        if not answer or ending is None:
            return None
        if before.startswith(prompt):
            opening = before.removeprefix(prompt)
        else:
            opening = _REASONING_END if _has_open_reasoning(prompt) else ""
        strips_start, strips_end = f"\t{_ANSWER}" not in padded, f"{_ANSWER}\t" not in padded
        return AnswerFrame(prompt, opening, *ending, strips_start, strips_end)

    def _find_ending(self, text: str, stop_texts: Sequence[str]) -> tuple[str, str] | None:
        """Return `text` up to its end-of-turn token, and that token.

        Of the first run of added tokens, it is the first configured stop token, or else the first.
        """
        added_texts = [token.content for token in self._tokenizer.added_tokens_decoder.values()]
        texts = sorted(filter(str.strip, {*added_texts, *stop_texts}), key=len, reverse=True)
        run: list[re.Match[str]] = []
        for match in re.finditer("|".join(map(re.escape, texts)) or "(?!)", text):
            if run and match.start() > run[-1].end():
                break
            run.append(match)
        if not run:
            return (stop_texts[0], stop_texts[0]) if stop_texts else None
        last = next((match for match in run if match[0] in stop_texts), run[0])
        return text[: last.end()], last[0]

    def _probe_roles(self, roles: tuple[str, ...]) -> str | None:
        """Return why messages with `roles` cannot be rendered, or None if they can."""
        messages = [ChatMessage(role, f"placeholder{index}x") for index, role in enumerate(roles)]
        try:
            text = self._render_messages(messages, is_prompt=True)
        except ConfigurationError as error:
            return str(error)
        role = next((message.role for message in messages if message.content not in text), None)
        return role and f"the chat template omits a message with the role {role}"

    @functools.cached_property
    def _date_options(self) -> dict[str, Any]:
        template = self._tokenizer.get_chat_template()
        if "strftime_now" not in template:
            return {}
        directives = dict.fromkeys(_DATE_DIRECTIVE_PATTERN.findall(template))
        values = [(item, self._current_time.strftime(item)) for item in directives]
        return {"chat_template": _DATE_MACRO + template, "date_directives": values}

    def _render_messages(
        self, messages: Sequence[ChatMessage], is_prompt: bool, **options: bool
    ) -> str:
        items = [
            {
                # Most templates know the instructions only as "system".
                "role": "system" if message.role in _INSTRUCTION_ROLES else message.role,
                "content": [{"type": "text", "text": message.content}]
                if self._needs_parts
                else message.content,
            }
            for message in messages
        ]
        try:
            return self._tokenizer.apply_chat_template(
                items,
                add_generation_prompt=is_prompt,
                tokenize=False,
                **self._date_options,
                **options,
            )
        except Exception as error:
            # Besides Jinja's own errors, a template can raise any that a Python expression can.
            raise ConfigurationError(f"the chat template rejects the messages: {error}") from None


def _has_open_reasoning(prompt: str) -> bool:
    return prompt.rstrip().endswith(_REASONING_START)


def _merge_instructions(messages: Sequence[ChatMessage]) -> list[ChatMessage]:
    merged: list[ChatMessage] = []
    for message in messages:
        if merged and merged[-1].role in _INSTRUCTION_ROLES and message.role == "user":
            start = len(merged)
            while start and merged[start - 1].role in _INSTRUCTION_ROLES:
                start -= 1
            merged[start:] = [ChatMessage("user", join_messages([*merged[start:], message]))]
        else:
            merged.append(message)
    return merged
