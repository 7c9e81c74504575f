"""Decides whether a binary column's identifiers are NUL-padded text or little-endian integers."""

from collections.abc import Iterable

from parallax_walk.notes.formats.rows import SourceFileError
from parallax_walk.notes.identifiers import (
    INTEGER_BYTE_COUNTS,
    Identifier,
    decode_identifier,
    may_be_integer,
)
from parallax_walk.notes.source_answers import BinaryIds, Question, SourceAnswers


def has_padded_text(values: Iterable[bytes | None], role: str, answers: SourceAnswers) -> bool:
    """The source keeps the result for `role`, because one night may have too few `values`."""
    key = f"{Question.BINARY_IDS} {role}"
    stored_answer = answers.get_answer(key)
    if stored_answer and answers.get_answer(Question.BINARY_IDS) is None:
        return stored_answer == BinaryIds.TEXT
    has_text, has_ambiguous_value, has_only_digits = False, False, True
    for value in values:
        if value is None or not any(value):
            continue
        if not isinstance(decode_identifier(value, is_padded_text=True), Identifier):
            if len(value) in INTEGER_BYTE_COUNTS:
                answers.stored.values[key] = [BinaryIds.INTEGER]
                return False
        elif may_be_integer(value):
            has_ambiguous_value = True
            # As text, 01 would be the same identifier as 1.
            has_only_digits &= value.rstrip(b"\0").isdigit() and not value.startswith(b"0")
        else:
            has_text |= len(value) > 2
    answer = answers.get_answer(Question.BINARY_IDS)
    if answer is None and (has_text or (has_ambiguous_value and has_only_digits)):
        answer = BinaryIds.TEXT
    if answer is not None:
        answers.stored.values[key] = [answer]
    elif has_ambiguous_value:
        raise SourceFileError(
            "short binary identifiers may be NUL-padded text or integers; pass --binary-ids text "
            "or --binary-ids integer"
        )
    return answer == BinaryIds.TEXT
