"""Separates short binary identifiers, which format version 3 stored as hexadecimal digits.

There, 12 was stored as 3132. So in such a store 3132 keeps its own earlier form, 33313332.
"""

import re

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.identifiers import Identifier, add_prefix
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.source_answers import EarlierIdType, Question
from parallax_walk.notes.writer import StoreWriter

PATIENT_ID_TYPE_SETTING, NOTE_ID_TYPE_SETTING = "earlier_patient_id_type", "earlier_note_id_type"
_SHORT_NUMBER = re.compile(r"\d{1,4}")
_ENCODED_SHORT_NUMBER = re.compile(r"(3\d){1,4}")


class BinaryIdentifiers:
    """The patient or note identifiers of a store with data of format version 3 or earlier."""

    def __init__(self, writer: StoreWriter, setting_name: str) -> None:
        self._writer, self._setting_name = writer, setting_name
        self._earlier_type = writer.read_setting(setting_name)

    def read_identifier(self, identifier: str, record: NoteRecord) -> str:
        """Return the form in which the store has the `identifier` of `record`."""
        if not (isinstance(identifier, Identifier) and identifier.is_binary):
            return identifier
        text = bytes.fromhex(identifier.earlier_text).decode()
        if not (_SHORT_NUMBER.fullmatch(text) or _ENCODED_SHORT_NUMBER.fullmatch(text)):
            return identifier
        if not self._earlier_type:
            self._earlier_type = record.answers.get_answer(Question.EARLIER_ID_TYPE)
            if self._earlier_type is None:
                raise UncertainSourcesError(
                    record.format_location(),
                    "an earlier release stored a short binary identifier like another number; pass "
                    "--earlier-id-type binary if this column was binary before the upgrade too, "
                    "or else --earlier-id-type other",
                )
            self._writer.write_setting(self._setting_name, self._earlier_type)
        if self._earlier_type == EarlierIdType.OTHER:
            return add_prefix(identifier.prefix, text)
        return self._encode_identifier(identifier, text)

    def read_argument(self, identifier: str) -> str:
        """Return the form in which the store has an `identifier` of the command line."""
        return self._encode_identifier(identifier, getattr(identifier, "earlier_text", identifier))

    def _encode_identifier(self, identifier: str, text: str) -> str:
        if self._earlier_type == EarlierIdType.BINARY and _ENCODED_SHORT_NUMBER.fullmatch(text):
            return getattr(identifier, "prefix", "") + text.encode().hex()
        return identifier
