"""Withdraws patients and notes from one store, and recognizes them when they arrive again."""

import time
from collections.abc import Iterable
from enum import StrEnum

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.digests import (
    DIGEST_BYTES,
    KEY_BYTES,
    DigestKey,
    hash_folded_patient_id,
    hash_text,
)
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.retractions import Retractions
from parallax_walk.notes.tables import NoteTables, StoredNote, Unit


class Kind(StrEnum):
    """What the hashes of an entry stand for. A store keeps them encrypted with its key."""

    PATIENT = "patient"
    # Matches only a unit of format version 2 whose identifier's case is not known yet.
    FOLDED_PATIENT = "folded_patient"
    NOTE_ID = "note_id"
    # A note of a withdrawn patient. Whoever has it is that patient, under another identifier.
    PATIENT_NOTE_ID = "patient_note_id"
    TEXT = "text"
    TEXT_WITHOUT_PATIENT = "text_without_patient"
    # The hash of a text, then that of a patient.
    TEXT_OF_PATIENT = "text_of_patient"
    # The key of a store of format version 2, then a row of its table `withdrawals`.
    VERSION_2 = "version_2"
    # Not withdrawals: a patient whose split is that of an earlier identifier or of their notes.
    TRAINING_PATIENT = "training_patient"
    HELD_OUT_PATIENT = "held_out_patient"
    # Not a withdrawal: a note's identifier, then a patient from whom it moved without a merge.
    MISFILED_NOTE = "misfiled_note"
    # Not a withdrawal: the same two values, if an answer says that this only note was misfiled.
    DENIED_MERGE = "denied_merge"
    # Not a withdrawal: a note's identifier, then the number of an unconfirmed merge that its latest
    # row named.
    RETURNED_NOTE = "returned_note"
    # Not a withdrawal: a note's identifier, then the patient of a request that matched by text.
    UNCONFIRMED_NOTE_ID = "unconfirmed_note_id"
    # Not a withdrawal: the identifier of a note that the site's list erased by its text alone. The
    # store may have been a backup from before the note's amendment.
    TEXT_MATCHED_NOTE_ID = "text_matched_note_id"
    # Not a withdrawal: the value of a PATIENT_NOTE_ID entry or of a removed double entry, then a
    # patient who had that note.
    NOTE_OWNER = "note_owner"
    # Not a withdrawal: the value of an entry that has matched no note so far.
    UNMATCHED = "unmatched"
    # Not a withdrawal: the entries that are older than this one are from format version 3.
    VERSION_4_START = "version_4_start"


Entry = tuple[str, bytes]
# Shorter than the start of a command, so entries that are this close are from one command.
_MAX_ENTRY_INTERVAL_MS = 100
# Format version 3 did not mark an unmatched request, but listed the text of each match with it.
_SELECT_SIMULTANEOUS_TEXT = f"""
SELECT 1 FROM withdrawal_entries AS request CROSS JOIN withdrawal_entries AS text
WHERE request.kind = ? AND request.value = ?
    AND text.kind IN ('{Kind.TEXT_WITHOUT_PATIENT}', '{Kind.TEXT_OF_PATIENT}')
    AND abs(text.changed_ms - request.changed_ms) <= {_MAX_ENTRY_INTERVAL_MS} LIMIT 1"""
_SELECT_RETAINED_SPLIT = f"""
SELECT retained.is_held_out FROM units AS retained
CROSS JOIN units AS owner ON owner.digest = substr(retained.digest, {DIGEST_BYTES + 1})
WHERE retained.digest > ? AND retained.digest <= ?
    AND coalesce(owner.successor_id, owner.unit_id) = ? LIMIT 1"""


class Withdrawals:
    """`removed_count` is the number of stored notes that this object has deleted."""

    def __init__(self, tables: NoteTables) -> None:
        self.tables, self._key = tables, tables.key
        self.removed_count = 0
        self.reload_entries()

    def reload_entries(self) -> None:
        self.is_empty = not self.tables.writer.read_integer("SELECT 1 FROM withdrawal_entries")
        query = "SELECT DISTINCT substr(value, 1, ?) FROM withdrawal_entries WHERE kind = ?"
        self._version_2_keys = [
            DigestKey(self._key.decrypt_hashes(value))
            for (value,) in self.tables.execute(query, (KEY_BYTES, Kind.VERSION_2))
        ]

    def is_withdrawn(self, entry: Entry) -> bool:
        return self.read_state(entry) == 1

    def is_misfiled(self, id_digest: bytes | None, patient_digest: bytes) -> bool:
        return id_digest is not None and self.is_withdrawn(
            (Kind.MISFILED_NOTE, id_digest + patient_digest)
        )

    def is_evidence_of_withdrawal(
        self, id_digest: bytes, text_hash: bytes, patient_digest: bytes
    ) -> bool:
        """Whether having this PATIENT_NOTE_ID suggests that the patient is a withdrawn one."""
        states = set(self.read_owner_states(text_hash).values()) | {
            self.read_state((Kind.PATIENT, patient_digest))
        }
        is_owner_restored = 0 in states and not (1 in states or self.is_owner_withdrawn(id_digest))
        return not (is_owner_restored or self.is_misfiled(id_digest, patient_digest))

    def read_owner_states(self, text_hash: bytes) -> dict[bytes, int | None]:
        """Return `is_withdrawn` of the entry of each patient for whom the text is withdrawn."""
        return self._read_patient_states(Kind.TEXT_OF_PATIENT, self._key.encrypt_hashes(text_hash))

    def is_owner_withdrawn(self, id_digest: bytes) -> bool:
        """Whether `id_digest` has a NOTE_OWNER entry, and every such patient is still withdrawn."""
        return set(self._read_patient_states(Kind.NOTE_OWNER, id_digest).values()) == {1}

    def has_only_withdrawn_owners(self, id_digest: bytes, text_hash: bytes) -> bool:
        """For a removed note. The text of a double entry may be listed for other patients only."""
        states = self._read_patient_states(Kind.NOTE_OWNER, id_digest)
        return set((states or self.read_owner_states(text_hash)).values()) == {1}

    def _read_patient_states(self, kind: Kind, prefix: bytes) -> dict[bytes, int | None]:
        """The values of `kind` are a `prefix` and a patient digest."""
        query = "SELECT value FROM withdrawal_entries WHERE kind = ? AND value BETWEEN ? AND ?"
        rows = self.tables.execute(query, (kind, prefix, prefix + b"\xff" * DIGEST_BYTES))
        digests = [value[len(prefix) :] for (value,) in rows]
        return {digest: self.read_state((Kind.PATIENT, digest)) for digest in digests}

    def has_matched(self, entry: Entry) -> bool:
        """Whether `entry` is an earlier withdrawal that has erased or kept out a note."""
        kind, value = entry
        if not self.is_withdrawn(entry) or self.is_withdrawn((Kind.UNMATCHED, value)):
            return False
        if kind == Kind.NOTE_ID and self.is_from_version_3(entry):
            return self.read_state((Kind.UNMATCHED, value)) == 0 or bool(
                self.tables.writer.read_integer(_SELECT_SIMULTANEOUS_TEXT, *entry)
            )
        if (
            kind != Kind.PATIENT
            or self.tables.last_folded_note_id
            or self.tables.find_unit("digest = ?", value)
        ):
            return True
        return self.count_owner_texts(value) > 0

    def record_matches(self, entries: list[Entry]) -> None:
        """Record that `entries` have erased or kept out a note."""
        marks = [
            (Kind.UNMATCHED, value)
            for kind, value in entries
            if self.is_withdrawn((Kind.UNMATCHED, value))
            or (kind == Kind.NOTE_ID and self.is_from_version_3((kind, value)))
        ]
        self.record_entries(marks, is_withdrawn=False)

    def count_owner_texts(self, digest: bytes) -> int:
        """Count the TEXT_OF_PATIENT entries of the patient with this `digest`."""
        query = "SELECT count(*) FROM withdrawal_entries WHERE kind = ? AND substr(value, ?) = ?"
        return self.tables.writer.read_integer(query, Kind.TEXT_OF_PATIENT, KEY_BYTES + 1, digest)

    def find_entries(self, record: NoteRecord, text_hash: bytes) -> list[Entry]:
        """Return the entries that withdraw `record`."""
        key, text = self._key, self._key.encrypt_hashes(text_hash)
        entries: list[Entry] = [(Kind.TEXT, text)]
        if record.patient_id is None:
            entries.append((Kind.TEXT_WITHOUT_PATIENT, text))
        else:
            patient = key.digest_patient_id(record.patient_id)
            entries += [(Kind.PATIENT, patient), (Kind.TEXT_OF_PATIENT, text + patient)]
        if record.note_id is not None:
            note_id = key.digest_note_id(record.note_id)
            entries += [(Kind.NOTE_ID, note_id), (Kind.PATIENT_NOTE_ID, note_id)]
        return [*filter(self.is_withdrawn, entries), *self.find_version_2_entries(record)]

    def find_version_2_entries(self, record: NoteRecord) -> list[Entry]:
        key = self._key
        entries: list[Entry] = []
        for old_key in self._version_2_keys:
            unit = old_text = old_key.digest_hash(hash_text(record.text))
            if record.patient_id is not None:
                unit = old_key.digest_hash(hash_folded_patient_id(record.patient_id))
            digests = [unit, old_text, old_text + unit]
            if record.note_id is not None:
                digests.append(old_key.digest_folded_note_id(record.note_id))
            entries += [(Kind.VERSION_2, key.encrypt_hashes(old_key.key + row)) for row in digests]
        return list(filter(self.is_withdrawn, entries))

    def list_patient_entries(self, patient_id: str) -> list[Entry]:
        return [
            (Kind.PATIENT, self._key.digest_patient_id(patient_id)),
            (Kind.FOLDED_PATIENT, self._key.encrypt_hashes(hash_folded_patient_id(patient_id))),
        ]

    def count_patient_texts(self, text_hash: bytes) -> int:
        """Count the texts of the withdrawn patient who had this one. Return 0 if none had it."""
        text = self._key.encrypt_hashes(text_hash)
        return self.tables.writer.read_integer(
            """SELECT count(*) FROM withdrawal_entries WHERE kind = ?1 AND substr(value, ?2) IN (
                SELECT patients.value FROM withdrawal_entries AS texts
                CROSS JOIN withdrawal_entries AS patients
                ON patients.kind = ?3 AND patients.value = substr(texts.value, ?2)
                WHERE texts.kind = ?1 AND texts.value BETWEEN ?4 AND ?5
                    AND patients.is_withdrawn)""",
            Kind.TEXT_OF_PATIENT,
            len(text) + 1,
            Kind.PATIENT,
            text,
            text + b"\xff" * DIGEST_BYTES,
        )

    def is_from_version_3(self, entry: Entry) -> bool:
        query = "SELECT 1 FROM withdrawal_entries WHERE kind = ? AND value = ? AND changed_ms < ?"
        return bool(self.tables.writer.read_integer(query, *entry, self.read_version_4_start_ms()))

    def read_version_4_start_ms(self) -> int:
        read_integer = self.tables.writer.read_integer
        query = "SELECT changed_ms FROM withdrawal_entries WHERE kind = ?"
        return read_integer(query, Kind.VERSION_4_START) or 1 + read_integer(
            "SELECT max(changed_ms) FROM withdrawal_entries"
        )

    def record_entries(self, entries: Iterable[Entry], is_withdrawn: bool = True) -> None:
        if not (rows := [(*entry, is_withdrawn, time.time_ns() // 10**6) for entry in entries]):
            return
        self.is_empty = False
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
        if withdrawn_entries := list(filter(self.is_withdrawn, entries)):
            self.record_entries(withdrawn_entries, is_withdrawn=False)

    def withdraw_entries(self, entries: list[Entry]) -> None:
        self.record_entries(entries)
        for entry in entries:
            self.apply_entry(*entry)

    def apply_entry(self, kind: str, value: bytes, id_kind: Kind = Kind.NOTE_ID) -> None:
        """Delete the stored notes that the entry withdraws. `apply_patient_notes` has one kind.

        `id_kind` is recorded for the identifier of a note that matches by its text.
        """
        removed_count = self.removed_count
        tables, hashes = self.tables, self._key.decrypt_hashes(value)
        digest = self._key.digest_hash(hashes[:KEY_BYTES])
        match kind:
            case Kind.PATIENT:
                self.withdraw_unit(tables.find_unit("digest = ?", value))
            case Kind.FOLDED_PATIENT:
                self.withdraw_unit(tables.find_unit("digest = ?", digest))
            case Kind.NOTE_ID:
                self.withdraw_notes("id_digest = ?", value)
            case Kind.TEXT:
                self.withdraw_notes("text_digest = ?", digest, id_kind=id_kind)
            case Kind.TEXT_WITHOUT_PATIENT:
                self.withdraw_notes(
                    """text_digest = ?
                    AND NOT (SELECT is_patient FROM units WHERE units.unit_id = notes.unit_id)""",
                    digest,
                    id_kind=id_kind,
                )
            case Kind.TEXT_OF_PATIENT:
                unit = tables.find_unit("digest = ?", value[KEY_BYTES:])
                self.withdraw_text(digest, unit, id_kind)
            case Kind.VERSION_2:
                self._apply_version_2_entry(hashes[:KEY_BYTES], hashes[KEY_BYTES:])
        if self.removed_count > removed_count:
            self.record_matches([(kind, value)])

    def withdraw_unit(self, unit: Unit | None) -> None:
        """Withdraw the unit's notes, and every identifier that it has had."""
        if unit is None:
            return
        unit_id = self.tables.get_survivor(unit).unit_id
        self.record_entries(self.list_unit_entries(unit_id))
        for note in self.tables.drain_notes("unit_id = ?", unit_id):
            if self.is_misfiled(note.id_digest, self.tables.get_unit(unit_id).digest):
                self.delete_note(note)
                self.record_split(note.id_digest, note.is_held_out)
            else:
                self._withdraw_note(note, Kind.PATIENT_NOTE_ID if unit.is_patient else Kind.NOTE_ID)

    def retain_split(self, note: StoredNote, owner: Unit) -> None:
        """Call it before erasing `note`, which a restoration or a later version may store again."""
        if owner.is_patient and (note.id_digest or note.is_held_out != owner.is_held_out):
            self.record_split(note.id_digest or note.text_digest + owner.digest, note.is_held_out)

    def find_retained_split(
        self, patient: Unit, id_digest: bytes | None, text_digest: bytes
    ) -> int | None:
        """Return the split of an erased note with `id_digest`, or with this text and patient."""
        tables = self.tables
        if id_digest and (unit := tables.find_unit("digest = ?", id_digest)):
            return unit.is_held_out
        bounds = (text_digest, text_digest + b"\xff" * DIGEST_BYTES)
        row = tables.execute(_SELECT_RETAINED_SPLIT, (*bounds, patient.unit_id)).fetchone()
        return row and row[0]

    def record_split(self, digest: bytes | None, is_held_out: int | None) -> None:
        """A unit with the digest of an erased note keeps its split until it is stored again."""
        query = "INSERT OR IGNORE INTO units (digest, is_patient, is_held_out) VALUES (?, 0, ?)"
        self.tables.execute(query, (digest, is_held_out))

    def list_unit_entries(self, unit_id: int) -> list[Entry]:
        query = """SELECT digest FROM units WHERE (unit_id = ?1 OR successor_id = ?1)
            AND is_patient AND digest IS NOT folded_digest"""
        return [(Kind.PATIENT, digest) for (digest,) in self.tables.execute(query, (unit_id,))]

    def withdraw_text(
        self, text_digest: bytes, unit: Unit | None, id_kind: Kind = Kind.NOTE_ID
    ) -> None:
        if unit is not None:
            unit_id = self.tables.get_survivor(unit).unit_id
            self.withdraw_notes(
                "text_digest = ? AND unit_id = ?", text_digest, unit_id, id_kind=id_kind
            )

    def withdraw_notes(
        self, condition: str, *parameters: object, id_kind: Kind = Kind.NOTE_ID
    ) -> None:
        for note in self.tables.drain_notes(condition, *parameters):
            self._withdraw_note(note, id_kind)

    def delete_note(self, note: StoredNote) -> None:
        self.tables.delete_note(note)
        self.removed_count += 1

    def read_state(self, entry: Entry) -> int | None:
        query = "SELECT is_withdrawn FROM withdrawal_entries WHERE kind = ? AND value = ?"
        row = self.tables.execute(query, entry).fetchone()
        return row and row[0]

    def _withdraw_note(self, note: StoredNote, id_kind: Kind) -> None:
        """Also withdraw the text, for exports that lack the note's identifier or its patient."""
        value = self._key.encrypt_hashes(hash_text(self.tables.read_text(note)))
        entries: list[Entry] = [(Kind.TEXT_WITHOUT_PATIENT, value)]
        unit = self.tables.get_unit(note.unit_id)
        if unit.digest == unit.folded_digest:
            # The patient has no hash here, so the text is withdrawn whoever has it.
            entries += [(Kind.TEXT, value)] if id_kind != Kind.PATIENT_NOTE_ID else []
        elif unit.is_patient:
            entries.append((Kind.TEXT_OF_PATIENT, value + unit.digest))
        condition = "text_digest = ? AND unit_id = ? AND note_id != ?"
        if copy := self.tables.find_note(condition, note.text_digest, note.unit_id, note.note_id):
            # The text of a double entry is withdrawn with its last copy.
            entries = []
        if note.id_digest is not None:
            entries.append((id_kind, note.id_digest))
            needs_owner = id_kind == Kind.PATIENT_NOTE_ID or (copy and unit.is_patient)
            if needs_owner and unit.digest != unit.folded_digest:
                entries.append((Kind.NOTE_OWNER, note.id_digest + unit.digest))
            Retractions(self.tables).write_withdrawn_version(note.id_digest, note.version)
        self.record_entries(entries)
        self.retain_split(note, unit)
        self.delete_note(note)

    def _apply_version_2_entry(self, key: bytes, row: bytes) -> None:
        tables = self.tables
        if key != self._key.key and tables.find_note("1"):
            raise ConfigurationError(
                f"{tables.writer.directory} was prepared without the removals that release 0.3.0 "
                "recorded at this site; prepare a new directory with --config naming node.toml"
            )
        unit = tables.find_unit("folded_digest = ?1 OR digest = ?1", row[-DIGEST_BYTES:])
        if len(row) > DIGEST_BYTES:
            self.withdraw_text(row[:DIGEST_BYTES], unit)
        else:
            self.withdraw_unit(unit)
            self.withdraw_notes("text_digest = ?1 OR id_digest = ?1", row)
