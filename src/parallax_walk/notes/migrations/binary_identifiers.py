"""Separates short binary identifiers, which format version 3 stored as hexadecimal digits.

There, 12 was stored as 3132. So in such a store 3132 keeps its own earlier form, 33313332.
"""

import collections
import re
from enum import StrEnum

from parallax_walk.notes.changes import Change, ImportRefusedError
from parallax_walk.notes.digests import DIGEST_BYTES, NOTE_ID_KIND, PATIENT_ID_KIND
from parallax_walk.notes.identifiers import (
    Identifier,
    add_prefix,
    normalize_identifier,
)
from parallax_walk.notes.withdrawals.entries import Kind, Withdrawals

_SETTING_NAMES = {PATIENT_ID_KIND: "earlier_patient_id_type", NOTE_ID_KIND: "earlier_note_id_type"}
_SELECT_EARLIER_ENTRIES = "SELECT value, 0 FROM withdrawal_entries WHERE changed_ms < ?"
# Each digest of an earlier format, and whether it is from the store and not only from the list.
_SELECT_EARLIER_DIGESTS = {
    PATIENT_ID_KIND: f"""SELECT digest, 1 FROM units WHERE is_patient
        AND unit_id <= (SELECT value FROM settings WHERE name = 'last_version_3_unit_id')
        UNION ALL {_SELECT_EARLIER_ENTRIES} AND kind = '{Kind.PATIENT}'""",
    NOTE_ID_KIND: f"""SELECT id_digest AS digest, 1 FROM notes WHERE id_digest IS NOT NULL
        AND note_id <= (SELECT value FROM settings WHERE name = 'last_version_3_note_id')
        UNION ALL {_SELECT_EARLIER_ENTRIES}
            AND kind IN ('{Kind.NOTE_ID}', '{Kind.PATIENT_NOTE_ID}')""",
}
_ENCODED_SHORT_NUMBER = re.compile(r"(3[0-9]){1,4}")
_AMBIGUOUS_NUMBER = re.compile(r"[0-9]{1,4}|(3[0-9]){1,4}")
# A column of numbers has this many more encoded forms than neighbors with probability below 1e-4.
_MIN_ENCODED_FORM_COUNT = 16


class EarlierIdType(StrEnum):
    BINARY = "binary"
    OTHER = "other"


class BinaryIdentifiers:
    """The identifiers of one `kind` and `prefix`, in a store with data of an earlier format.

    A setting has the earlier type. Each source without a binary column has its own, because it may
    be another system.
    """

    def __init__(
        self, withdrawals: Withdrawals, answer: EarlierIdType | None, kind: bytes, prefix: str
    ) -> None:
        self._answer = answer
        tables, self._entry_end_ms = withdrawals.tables, withdrawals.read_version_4_start_ms()
        self._tables, self._kind, self._prefix = tables, kind, prefix
        self._setting_name = _SETTING_NAMES[kind] + (prefix and repr(prefix))
        self._settings = dict(tables.writer.read_rows("SELECT * FROM settings"))

    def read_identifier(self, identifier: str, change: Change) -> str:
        """Return the form in which the store has `identifier`. An argument has no file."""
        text = getattr(identifier, "earlier_text", identifier)
        if is_binary := getattr(identifier, "is_binary", False):
            text = bytes.fromhex(text).decode()
        number = normalize_identifier(text.rstrip("\0")).decode(errors="replace")
        if not _AMBIGUOUS_NUMBER.fullmatch(number):
            return identifier
        earlier_type = self._settings.get(self._setting_name)
        if not is_binary:
            earlier_type = self._select_source_type(number, change)
        elif _AMBIGUOUS_NUMBER.fullmatch(text) and not earlier_type:
            earlier_type = self._write_setting("", self._require_answer(change))
        if earlier_type != EarlierIdType.BINARY:
            is_changed = is_binary and earlier_type and _AMBIGUOUS_NUMBER.fullmatch(text)
            return add_prefix(self._prefix, text) if is_changed else identifier
        if not is_binary:
            text = text if text.isdigit() else number
        if not _ENCODED_SHORT_NUMBER.fullmatch(number):
            binary_text = Identifier(number)
            binary_text.earlier_text = text.encode().hex()
            return add_prefix(self._prefix, binary_text)
        encoded = Identifier(normalize_identifier(self._prefix + number.encode().hex()).decode())
        encoded.prefix, encoded.earlier_text = self._prefix, text.encode().hex()
        return encoded

    def _select_source_type(self, number: str, change: Change) -> str:
        """Return the earlier type for a column that is not binary, or for an argument."""
        earlier_type = self._settings.get(self._setting_name)
        is_doubtful = earlier_type or self._may_be_binary()
        if not (is_doubtful or change.file) and _ENCODED_SHORT_NUMBER.fullmatch(number):
            # A removal cannot be undone, so one possible match is enough to ask.
            query = f"SELECT 1 FROM ({_SELECT_EARLIER_DIGESTS[self._kind]}) WHERE digest = ?"
            [digest] = self._digest_numbers([int(number)])
            is_doubtful = self._tables.writer.read_integer(query, self._entry_end_ms, digest)
        if earlier_type == EarlierIdType.OTHER or not is_doubtful:
            return EarlierIdType.OTHER
        suffix = f" source {change.source}"
        # Format version 4 named a source by the list of its columns.
        start = f"{self._setting_name} source [" if change.file else self._setting_name
        answers = {
            value
            for name, value in self._settings.items()
            if name.startswith(start) and name.partition(" source ")[0] == self._setting_name
        }
        answer = self._settings.get(self._setting_name + suffix)
        answer = answer or (answers.pop() if len(answers) == 1 else self._require_answer(change))
        if change.file and self._setting_name + suffix not in self._settings:
            self._write_setting(suffix, answer)
        if answer == EarlierIdType.BINARY and not earlier_type:
            self._write_setting("", answer)
        return answer

    def _may_be_binary(self) -> bool:
        """The result is stored, because converting identifiers changes the digests."""
        suffix = " evidence"
        evidence = self._settings.get(self._setting_name + suffix) or self._write_setting(
            suffix, EarlierIdType.BINARY if self._has_encoded_forms() else EarlierIdType.OTHER
        )
        return evidence == EarlierIdType.BINARY

    def _has_encoded_forms(self) -> bool:
        """A column of numbers has 3122 and 3142 as often as 3132, and a binary one has neither."""
        forms = [int(str(number).encode().hex()) for number in range(10_000)]
        form_digests = self._digest_numbers(forms)
        neighbors = self._digest_numbers([form + offset for form in forms for offset in (-10, 10)])
        matches, totals, form_totals = set(), [0, 0], [0, 0]
        query = _SELECT_EARLIER_DIGESTS[self._kind]
        for digest, is_stored in self._tables.execute(query, (self._entry_end_ms,)):
            if digest in neighbors or digest in form_digests:
                matches.add(digest)
            totals[is_stored] += 1
            form_totals[is_stored] += digest in form_digests
        # Beside a binary column, a text column may have the numbers of some lengths.
        form_counts, neighbor_counts = (
            collections.Counter(lengths[digest] for digest in matches if digest in lengths)
            for lengths in (form_digests, neighbors)
        )
        excess_count = (form_counts - neighbor_counts).total()
        has_only_forms = form_totals[totals[1] > 0] == totals[totals[1] > 0] > 0
        return excess_count >= _MIN_ENCODED_FORM_COUNT or has_only_forms

    def _digest_numbers(self, numbers: list[int]) -> dict[bytes, int]:
        """Return the digit count of each number, by its digest."""
        identifiers = (f"{self._prefix}{number}" for number in numbers)
        digests = self._tables.key.digest_identifiers(self._kind, identifiers)
        offsets = range(0, len(digests), DIGEST_BYTES)
        return {
            digests[offset : offset + DIGEST_BYTES]: len(str(number))
            for offset, number in zip(offsets, numbers, strict=True)
        }

    def _write_setting(self, suffix: str, value: str) -> str:
        self._settings[self._setting_name + suffix] = value
        self._tables.writer.write_setting(self._setting_name + suffix, value)
        return value

    def _require_answer(self, change: Change) -> str:
        if self._answer:
            return self._answer.value
        raise ImportRefusedError(
            f"{change.file!r}, {change.position}" if change.file else "an identifier to remove",
            "an earlier release stored a short binary identifier like another number; pass "
            "--earlier-id-type binary if these identifiers were in a binary Parquet column before "
            "release 0.5.0, or else --earlier-id-type other",
        )
