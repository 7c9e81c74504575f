"""Refuses the last row of a delimited file if truncation can explain how it changes a note."""

from parallax_walk.notes.answers import UncertainSourcesError
from parallax_walk.notes.note import CellRole, NoteRecord, decode_note, get_note_text
from parallax_walk.notes.tables import NoteTables, StoredNote, Unit

_REASON = (
    "the file may be truncated, because it has no final line break and its last cell shortens, "
    "replaces or moves a stored note; export it again, or append a line break if it is complete"
)


class TruncatedRows:
    """Valid for one import."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        # By note identifier, the location of a suspect row and the text that it replaced.
        self._replaced_texts: dict[bytes | None, tuple[str, bytes]] = {}
        # The source and target units of the moves by complete rows.
        self._moves: set[tuple[int, int]] = set()

    def review_row(self, record: NoteRecord, stored: StoredNote, patient: Unit | None) -> None:
        """Call it before the current `record` of `patient` changes `stored`."""
        if patient and patient.unit_id != stored.unit_id:
            move = (stored.unit_id, patient.unit_id)
            if record.unterminated_cell != CellRole.PATIENT:
                self._moves.add(move)
            elif move not in self._moves and self._tables.get_unit(stored.unit_id).is_patient:
                raise UncertainSourcesError(record.format_location(), _REASON)
        earlier = self._replaced_texts.pop(stored.id_digest, None)
        if record.unterminated_cell:
            for text in (self._tables.read_text(stored), *(earlier[1:] if earlier else ())):
                if _may_be_truncated(record, text):
                    self._replaced_texts[stored.id_digest] = (record.format_location(), text)

    def check_retraction(self, record: NoteRecord, stored: StoredNote) -> None:
        """Raise UncertainSourcesError if `record` may be the retraction of another note."""
        if record.unterminated_cell == CellRole.NOTE_ID and (
            record.text != self._tables.read_text(stored)
        ):
            raise UncertainSourcesError(record.format_location(), _REASON)

    def check_replaced_texts(self) -> None:
        """Raise UncertainSourcesError for a suspect row that no later row of the run replaced."""
        if self._replaced_texts:
            raise UncertainSourcesError(min(self._replaced_texts.values())[0], _REASON)


def _may_be_truncated(record: NoteRecord, stored_note: bytes) -> bool:
    text, stored_text = (get_note_text(decode_note(note)) for note in (record.text, stored_note))
    if record.unterminated_cell == CellRole.NOTE_ID:
        return not text.startswith(stored_text)
    if text == stored_text or not stored_text.startswith(text):
        return False
    if record.unterminated_cell == CellRole.QUOTED_CONTENT:
        # The final quote may be the first character of an escaped one.
        return stored_text.removeprefix(text).lstrip().startswith('"')
    return record.unterminated_cell == CellRole.CONTENT
