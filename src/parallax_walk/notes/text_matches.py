"""Asks if a retraction without an identifier may mean either of two notes with its text."""

import contextlib
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from parallax_walk.notes.answers import UncertainSourcesError, require_answer
from parallax_walk.notes.database import NotesDatabase
from parallax_walk.notes.digests import DIGEST_BYTES, DigestKey
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.retractions import Retractions, compare_record
from parallax_walk.notes.source_answers import DeletedNotes, Question
from parallax_walk.notes.tables import NoteTables, StoredNote, Unit
from parallax_walk.notes.undated_deletions import encode_text_retraction_key
from parallax_walk.notes.versions import compare_versions
from parallax_walk.notes.writer import StoreWriter

# In the table `retractions`, this follows the identifier of a note that was retracted by its text.
# Instead of a version, the row has the digest of that retraction.
_MATCH_SUFFIX = b"text match"
# This is between the digest of such a retraction, and the identifier of a note with its text that
# the replaced directory still had. The row has the version of the retraction.
_SURVIVOR_INFIX = b"survivor"
_AMBIGUITY_REASON = (
    "a retraction without an identifier matches several notes with one text; add the note's "
    "identifier to the retraction, or pass --retract-any-copy if they are copies of one note, "
    "so that any one may be erased. If an earlier run had the retraction, you can instead import "
    "only the notes that exist, with --restore-withdrawn"
)
_SURVIVOR_REASON = (
    "a retraction without an identifier may mean this note, but the replaced directory still "
    "had its text; pass --deleted-notes keep if this note exists now, or else "
    "--deleted-notes erase"
)


def inherit_survivors(writer: StoreWriter, key: DigestKey, previous: NotesDatabase) -> None:
    """Record each note of `previous` that an applied retraction of its text may have meant."""
    retractions = f"SELECT * FROM retractions WHERE length(digest) = {2 * DIGEST_BYTES}"
    notes = "SELECT id_digest, version FROM notes WHERE text_digest = ? AND +id_digest IS NOT NULL"
    unit = "SELECT coalesce(successor_id, unit_id) FROM units WHERE digest = ?"
    for digest, version in previous.read_rows(retractions):
        text_digest, patient_digest = digest[:DIGEST_BYTES], digest[DIGEST_BYTES:]
        if patient_digest == key.digest_patient_id(""):
            rows = previous.read_rows(notes, text_digest)
        else:
            query = f"{notes} AND unit_id = ({unit})"
            rows = previous.read_rows(query, text_digest, patient_digest)
        for id_digest, note_version in rows:
            with contextlib.suppress(ValueError):
                if version and note_version and compare_versions(note_version, version, None) > 0:
                    continue
            row = (digest + _SURVIVOR_INFIX + id_digest, version)
            writer.execute("REPLACE INTO retractions VALUES (?, ?)", row)


class TextMatches:
    """Valid for one import."""

    def __init__(
        self,
        tables: NoteTables,
        retractions: Retractions,
        find_patient: Callable[[str | None], Unit | None],
    ) -> None:
        self._tables, self._retractions, self._find_patient = tables, retractions, find_patient
        self._last_old_note_id = tables.last_note_id
        # Each retraction that erased a note, its text digest, and its candidates at that time.
        self._erasures: list[tuple[NoteRecord, bytes, set[bytes | None]]] = []
        # By identifier, the retraction, note and candidates of an erasure under RETRACTS_ANY_COPY.
        self._chosen_copies: dict[bytes, tuple[NoteRecord, StoredNote, set[bytes | None]]] = {}
        # Each row that a retraction kept out, with that retraction's version, and its text digest.
        self._exclusions: list[tuple[NoteRecord, bytes]] = []
        # By identifier, each skipped row of a match that has a survivor.
        self._skipped_records: dict[bytes, NoteRecord] = {}

    def select_note(self, record: NoteRecord, match: StoredNote) -> StoredNote:
        """Prefer a note with the text of `match` that the retraction `record` can mean."""
        if match.id_digest is None:
            return match
        notes = self._list_candidates(record, match.text_digest)
        for note in notes:
            if not self.is_survivor(record, note.id_digest, note.text_digest):
                return note
        return notes[0] if notes else match

    def pop_other_copy(
        self, record: NoteRecord, id_digest: bytes
    ) -> tuple[NoteRecord, StoredNote] | None:
        """If `record` retracts a copy that this run chose for a text retraction, choose another."""
        if id_digest not in self._chosen_copies:
            return None
        retraction, copy, candidates = self._chosen_copies[id_digest]
        if compare_record(record, copy.version) < 0:
            return None
        del self._chosen_copies[id_digest]
        for note in self._list_candidates(retraction, copy.text_digest):
            is_survivor = self.is_survivor(retraction, note.id_digest, note.text_digest)
            if note.id_digest in candidates and not is_survivor:
                return retraction, note
        return None

    def is_survivor(self, record: NoteRecord, id_digest: bytes | None, text_digest: bytes) -> bool:
        """Whether the replaced directory kept the note in a retraction no earlier than `record`."""
        digest = self._get_digest(record, text_digest) + _SURVIVOR_INFIX + (id_digest or b"")
        return record.version is not None and any(
            version is not None and compare_record(record, version) <= 0
            for version in self._retractions.read_versions(digest)
        )

    def record_erasure(self, record: NoteRecord, id_digest: bytes, match: StoredNote) -> None:
        """Call it when the retraction `record` erases `match` by its text."""
        text_digest = match.text_digest
        digest = self._get_digest(record, text_digest)
        self._retractions.write_version(id_digest + _MATCH_SUFFIX, digest)
        self._retractions.delete_row(digest + _SURVIVOR_INFIX + id_digest)
        candidates = {note.id_digest for note in self._list_candidates(record, text_digest)}
        self._erasures.append((replace(record, text=b""), text_digest, candidates - {id_digest}))
        if len(candidates) > 1 and record.answers.get_answer(Question.RETRACTS_ANY_COPY):
            self._chosen_copies[id_digest] = (record, match, candidates)

    def record_exclusion(self, record: NoteRecord, id_digest: bytes, text_digest: bytes) -> None:
        """Call it when a stored retraction keeps out the current `record` by its text."""
        digest = self._get_digest(record, text_digest)
        self._retractions.write_version(id_digest + _MATCH_SUFFIX, digest)
        [version] = self._retractions.read_versions(digest)
        self._exclusions.append((replace(record, text=b"", version=version), text_digest))

    def delete_match(self, id_digest: bytes) -> None:
        """Call it when a retraction names the identifier, which leaves no doubt."""
        self._retractions.delete_row(id_digest + _MATCH_SUFFIX)

    def record_skipped_row(self, record: NoteRecord, id_digest: bytes, text_digest: bytes) -> None:
        digest = self._read_match(id_digest)
        if digest.startswith(text_digest) and self._has_absent_survivor(digest):
            self._skipped_records[id_digest] = record

    def reinstate_records(self) -> Iterator[NoteRecord]:
        """Call it after the last row. Ask about each match that arrived without its survivor."""
        tables, retractions = self._tables, self._retractions
        for id_digest, record in list(self._skipped_records.items()):
            digest = self._read_match(id_digest)
            if tables.find_note("id_digest = ?", id_digest) or not (
                digest and self._has_absent_survivor(digest)
            ):
                continue
            text_digest = digest[:DIGEST_BYTES]
            retraction = replace(
                record, version=next(iter(retractions.read_versions(digest)), None)
            )
            if self.is_survivor(record, id_digest, text_digest) and any(
                compare_record(retraction, note.version) > 0
                for note in self._list_candidates(retraction, text_digest)
            ):
                # Another copy is stored instead, about which `check_answers` asks.
                continue
            answer = require_answer(
                record.answers, Question.DELETED_NOTES, record.format_location(), _SURVIVOR_REASON
            )
            self.delete_match(id_digest)
            if answer == DeletedNotes.KEEP:
                text_row = id_digest + text_digest
                for row in (id_digest, text_row, encode_text_retraction_key(id_digest)):
                    retractions.delete_row(row)
                for version in retractions.read_versions(digest):
                    retractions.write_version(digest + _SURVIVOR_INFIX + id_digest, version)
                yield record

    def check_answers(self) -> None:
        """Raise UncertainSourcesError if a note remains that a new match may have meant."""
        records = [
            record
            for record, text_digest, candidates in self._erasures
            for note in self._list_candidates(record, text_digest)
            if note.id_digest in candidates or compare_record(record, note.version) > 0
        ] + [
            record
            for record, text_digest in self._exclusions
            for note in self._list_candidates(record, text_digest)
            if note.note_id > self._last_old_note_id
            and compare_record(record, note.version) > 0
            and not self.is_survivor(record, note.id_digest, text_digest)
        ]
        for record in records:
            if not record.answers.get_answer(Question.RETRACTS_ANY_COPY):
                raise UncertainSourcesError(record.format_location(), _AMBIGUITY_REASON)

    def _list_candidates(self, record: NoteRecord, text_digest: bytes) -> list[StoredNote]:
        """Return the identified notes with the patient and text of `record` that are no later."""
        patient = self._find_patient(record.patient_id)
        query = "SELECT * FROM notes WHERE text_digest = ? AND +id_digest IS NOT NULL"
        if record.patient_id is None:
            rows = self._tables.execute(query, (text_digest,))
        else:
            parameters = (text_digest, patient and patient.unit_id)
            rows = self._tables.execute(f"{query} AND unit_id = ?", parameters)
        notes = [StoredNote(*row) for row in rows]
        return [note for note in notes if compare_record(record, note.version) >= 0]

    def _has_absent_survivor(self, digest: bytes) -> bool:
        tables, prefix = self._tables, digest + _SURVIVOR_INFIX
        query = "SELECT digest FROM retractions WHERE digest BETWEEN ? AND ?"
        rows = tables.execute(query, (prefix, prefix + b"\xff" * DIGEST_BYTES)).fetchall()
        return any(
            not (tables.find_note("id_digest = ?", survivor) or self._is_retracted_by_id(survivor))
            for survivor in (row[len(prefix) :] for (row,) in rows)
        )

    def _is_retracted_by_id(self, id_digest: bytes) -> bool:
        return bool(self._retractions.read_versions(id_digest)) and not self._read_match(id_digest)

    def _read_match(self, id_digest: bytes) -> bytes:
        """Return the digest of the retraction that matched the note's text, or no bytes."""
        values = self._retractions.read_versions(id_digest + _MATCH_SUFFIX)
        return b"".join(value for value in values if isinstance(value, bytes))

    def _get_digest(self, record: NoteRecord, text_digest: bytes) -> bytes:
        return self._retractions.list_digests(record, None, text_digest)[0]
