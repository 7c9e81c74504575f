"""The entries that a store shares with its site's list, and the notes that they erase."""

import time
from collections.abc import Iterable
from enum import StrEnum

from parallax_walk.notes.digests import DIGEST_BYTES, KEY_BYTES, hash_text
from parallax_walk.notes.note import list_equivalent_texts
from parallax_walk.notes.store.tables import LACKS_PATIENT, NoteTables, StoredNote


class Kind(StrEnum):
    """What the hashes of an entry stand for. A store keeps them encrypted with its key."""

    PATIENT = "patient"
    NOTE_ID = "note_id"
    # A note that was stored for a patient when a command withdrew them.
    PATIENT_NOTE_ID = "patient_note_id"
    TEXT = "text"
    TEXT_WITHOUT_PATIENT = "text_without_patient"
    # The hash of a text, then that of a patient.
    TEXT_OF_PATIENT = "text_of_patient"
    # The other kinds withdraw nothing, and `is_withdrawn` says whether their statement holds.
    # A patient whose split is that of a linked number or of their notes.
    TRAINING_PATIENT = "training_patient"
    HELD_OUT_PATIENT = "held_out_patient"
    # The identifier, or else the text, of a note whose patient has notes in both splits.
    TRAINING_NOTE = "training_note"
    HELD_OUT_NOTE = "held_out_note"
    # A withdrawn note's identifier, then the patient who had it.
    NOTE_OWNER = "note_owner"
    # The answer about two record numbers, and whether it prevails over a source's link.
    SAME_PATIENT = "same_patient"
    OVERRULED_LINK = "overruled_link"
    # Two record numbers that share their arrival, which a restored store may not know.
    RELATED_NUMBERS = "related_numbers"
    # Two record numbers whose missing answer withholds notes.
    DOUBTFUL_PAIR = "doubtful_pair"
    # The value of a request that has matched no note so far.
    UNMATCHED = "unmatched"
    # A random value, whose time is that of a `data remove`, or of a `--confirm-restore`.
    REMOVAL_COMMAND = "removal_command"
    CONFIRMED_RESTORE = "confirmed_restore"
    # The entries that are older than this one are from format version 3.
    VERSION_4_START = "version_4_start"


Entry = tuple[str, bytes]
SPLIT_KINDS = (Kind.TRAINING_PATIENT, Kind.HELD_OUT_PATIENT)
_NOTE_SPLIT_KINDS = (Kind.TRAINING_NOTE, Kind.HELD_OUT_NOTE)


def format_entry_test(kind: str, expression: str) -> str:
    """Return the SQL condition that the entry with the value `expression` holds."""
    return f"""EXISTS (SELECT 1 FROM withdrawal_entries
        WHERE kind = '{kind}' AND value = {expression} AND is_withdrawn)"""


class Withdrawals:
    """`removed_count` is the number of stored notes that this object has deleted."""

    def __init__(self, tables: NoteTables) -> None:
        self.tables, self._key = tables, tables.key
        self.removed_count = 0

    def read_state(self, entry: Entry) -> int | None:
        query = "SELECT is_withdrawn FROM withdrawal_entries WHERE kind = ? AND value = ?"
        row = self.tables.execute(query, entry).fetchone()
        return row and row[0]

    def is_withdrawn(self, entry: Entry) -> bool:
        return self.read_state(entry) == 1

    def list_values(self, kind: str, is_withdrawn: bool = True) -> list[bytes]:
        query = "SELECT value FROM withdrawal_entries WHERE kind = ? AND is_withdrawn = ?"
        return [value for (value,) in self.tables.execute(query, (kind, is_withdrawn))]

    def list_owners(self, kind: str, prefix: bytes) -> list[bytes]:
        """The values of `kind` are a `prefix` and a patient's digest. Return these digests."""
        query = """SELECT value FROM withdrawal_entries
            WHERE kind = ? AND value BETWEEN ? AND ? AND is_withdrawn"""
        rows = self.tables.execute(query, (kind, prefix, prefix + b"\xff" * DIGEST_BYTES))
        return [value[len(prefix) :] for (value,) in rows]

    def encode_pair(self, patient: bytes, other: bytes) -> bytes:
        """The two digests have the same order under every key."""
        return b"".join(sorted((patient, other), key=self._key.decrypt_hashes))

    def record_answer(self, patient: bytes, other: bytes, is_same_patient: bool) -> None:
        entry = (Kind.SAME_PATIENT, self.encode_pair(patient, other))
        self.record_entries([entry], is_same_patient)

    def record_split(self, patient: bytes, is_held_out: int) -> None:
        """Call it for a patient whose new notes get another split than that of their hash."""
        query = "UPDATE units SET is_held_out = ? WHERE digest = ? AND NOT has_split"
        self.tables.execute(query, (is_held_out, patient))
        self.record_entries([(SPLIT_KINDS[is_held_out], patient)])
        self.clear_entries([(SPLIT_KINDS[1 - is_held_out], patient)])

    def record_note_splits(self, unit_id: int) -> None:
        """A restored backup gets the link from the list before it imports these notes again."""
        query = "SELECT * FROM notes WHERE unit_id = ? AND is_held_out IS NOT NULL"
        for note in map(StoredNote._make, self.tables.execute(query, (unit_id,))):
            value = note.id_digest or self._key.encrypt_hashes(
                hash_text(self.tables.read_text(note))
            )
            self.record_entries([(_NOTE_SPLIT_KINDS[bool(note.is_held_out)], value)])

    def read_version_4_start_ms(self) -> int:
        read_integer = self.tables.writer.read_integer
        query = "SELECT changed_ms FROM withdrawal_entries WHERE kind = ?"
        return read_integer(query, Kind.VERSION_4_START) or 1 + read_integer(
            "SELECT max(changed_ms) FROM withdrawal_entries"
        )

    def record_entries(self, entries: Iterable[Entry], is_withdrawn: bool = True) -> None:
        if not (rows := [(*entry, is_withdrawn, time.time_ns() // 10**6) for entry in entries]):
            return
        marker = (Kind.VERSION_4_START, b"", self.read_version_4_start_ms())
        self.tables.execute("INSERT OR IGNORE INTO withdrawal_entries VALUES (?, ?, 0, ?)", marker)
        self.tables.writer.execute_many(
            """INSERT INTO withdrawal_entries VALUES (?, ?, ?, ?) ON CONFLICT (kind, value)
            DO UPDATE SET is_withdrawn = excluded.is_withdrawn,
                changed_ms = max(changed_ms + 1, excluded.changed_ms)
            WHERE is_withdrawn != excluded.is_withdrawn""",
            rows,
        )

    def clear_entries(self, entries: Iterable[Entry]) -> None:
        self.record_entries(filter(self.is_withdrawn, entries), is_withdrawn=False)

    def apply_entry(self, kind: str, value: bytes, id_kind: Kind | None = None) -> None:
        """Delete the notes that an entry about a note or a text withdraws."""
        removed_count = self.removed_count
        digest = self._key.digest_hash(self._key.decrypt_hashes(value[:KEY_BYTES]))
        match kind:
            case Kind.NOTE_ID:
                self.withdraw_notes("id_digest = ?", value, id_kind=id_kind)
            case Kind.PATIENT_NOTE_ID:
                # This store may have it under another patient, who keeps its text.
                for note in self.tables.drain_notes("id_digest = ?", value):
                    self.delete_note(note)
            case Kind.TEXT:
                self.withdraw_notes("text_digest = ?", digest, id_kind=id_kind)
            case Kind.TEXT_WITHOUT_PATIENT:
                condition = f"text_digest = ? AND {LACKS_PATIENT}"
                self.withdraw_notes(condition, digest, id_kind=id_kind)
            case Kind.TEXT_OF_PATIENT:
                if unit := self.tables.find_unit("digest = ?", value[KEY_BYTES:]):
                    condition = "text_digest = ? AND unit_id = ?"
                    self.withdraw_notes(condition, digest, unit.survivor_id, id_kind=id_kind)
            case Kind.TRAINING_NOTE | Kind.HELD_OUT_NOTE:
                key = value if len(value) == DIGEST_BYTES else digest
                self.tables.retain_split(key, kind == Kind.HELD_OUT_NOTE)
        if self.removed_count > removed_count:
            self.clear_entries([(Kind.UNMATCHED, value)])

    def withdraw_notes(
        self, condition: str, *parameters: object, id_kind: Kind | None = None
    ) -> None:
        """Only a command passes `id_kind`, which is recorded for each note's identifier.

        Otherwise the store may be a backup, from before the note got another text or patient.
        """
        for note in self.tables.drain_notes(condition, *parameters):
            entries = self._list_text_entries(note, id_kind)
            if note.id_digest and id_kind:
                entries.append((id_kind, note.id_digest))
            if note.id_digest and note.patient:
                entries.append((Kind.NOTE_OWNER, note.id_digest + note.patient))
            self.record_entries(entries)
            self.delete_note(note)

    def delete_note(self, note: StoredNote) -> None:
        self.tables.retire_note(note)
        self.removed_count += 1

    def _list_text_entries(self, note: StoredNote, id_kind: Kind | None) -> list[Entry]:
        """These keep out an export that lacks the note's identifier or its patient."""
        condition = "text_digest = ? AND unit_id = ? AND note_id != ?"
        if self.tables.find_note(condition, note.text_digest, note.unit_id, note.note_id):
            # The text of a double entry is withdrawn with its last copy.
            return []
        suffixes = {Kind.TEXT_WITHOUT_PATIENT: b""}
        if note.patient:
            suffixes[Kind.TEXT_OF_PATIENT] = note.patient
        elif id_kind == Kind.NOTE_ID and self.tables.get_unit(note.unit_id).is_patient:
            # The store has no digest of this patient's number yet.
            suffixes[Kind.TEXT] = b""
        return [
            (kind, self._key.encrypt_hashes(hash_text(text)) + suffix)
            for text in list_equivalent_texts(self.tables.read_text(note))
            for kind, suffix in suffixes.items()
        ]
