"""Writes the records of a run to temporary tables, with digests in place of identifiers."""

import functools
import itertools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from parallax_walk.notes.changes import Action, Change, ImportRefusedError, Link
from parallax_walk.notes.digests import (
    DIGEST_BYTES,
    KEY_BYTES,
    NOTE_ID_KIND,
    hash_folded_patient_id,
    hash_text,
    is_hash_held_out,
)
from parallax_walk.notes.merge.lines import append_stored_lines
from parallax_walk.notes.merge.links import LinkUpdater
from parallax_walk.notes.merge.patients import Cause, Patients
from parallax_walk.notes.merge.rule import LIVE_ACTIONS, Head
from parallax_walk.notes.merge.spellings import SpellingFinder
from parallax_walk.notes.migrations.digests import EarlierDigests
from parallax_walk.notes.migrations.texts import (
    add_dropped_input,
    restore_other_forms,
    select_text_hash,
)
from parallax_walk.notes.store.sources import Source, add_source
from parallax_walk.notes.withdrawals.entries import SPLIT_KINDS, format_entry_test

_BATCH_BYTES, _ROW_BYTES = 1 << 19, 512
_CACHED_PATIENT_COUNT = 1 << 18
_TABLES = (
    # `text_value` is the encrypted hash of the text, and `text_split` the split of that hash.
    f"""staged (row_id INTEGER PRIMARY KEY, key, patient, text_digest, action,
        min_version, max_version, source_id, text_split, file_index, position, text_value,
        id_digest AS (iif(length(key) = {DIGEST_BYTES}, key, NULL)))""",
    "draft_keys (key PRIMARY KEY) WITHOUT ROWID",
    "draft_lines (key, version, number, PRIMARY KEY (key, version, number)) WITHOUT ROWID",
    "staged_texts (row_id INTEGER PRIMARY KEY, text)",
)
HEAD_COLUMNS = "key, patient, text_digest, action, min_version, max_version, source_id"
# A full export repeats most notes, and their texts need no temporary space.
_INSERT_NEW_TEXT = """INSERT INTO staged_texts SELECT ?, ?
WHERE NOT EXISTS (SELECT 1 FROM notes WHERE id_digest = ? AND +text_digest = ?)"""
_INSERT_PATIENT = f"""
INSERT INTO units (digest, is_patient, has_split, is_held_out) SELECT ?1, 1, 0, CASE
    WHEN {format_entry_test(SPLIT_KINDS[1], "?1")} THEN 1
    WHEN {format_entry_test(SPLIT_KINDS[0], "?1")} THEN 0 ELSE ?2 END
WHERE NOT EXISTS (SELECT 1 FROM units WHERE digest = ?1)"""


class Row(NamedTuple):
    row_id: int
    key: bytes
    text_value: bytes
    change: Head

    @property
    def id_digest(self) -> bytes | None:
        return self.key if len(self.key) == DIGEST_BYTES else None


class Stage:
    """Valid for one transaction. A `row_id` identifies a record only in messages."""

    def __init__(
        self,
        patients: Patients,
        sources: dict[str, Source],
        held_out_fraction: float,
        earlier_digests: EarlierDigests,
    ) -> None:
        self.patients, self.tables, self.sources = patients, patients.tables, sources
        self._held_out_fraction, self._earlier_digests = held_out_fraction, earlier_digests
        self._register_patient = functools.lru_cache(_CACHED_PATIENT_COUNT, True)(self._add_patient)
        self._no_patient = self.tables.key.digest_patient_id("")
        self._has_drafts = False
        self._file_indices: dict[str, int] = {}
        self.unterminated_row_ids: set[int] = set()
        # The sources to whose contract this run adds a column of identifiers.
        self.newly_identified_source_ids: set[int] = set()
        # The links that have shown a pair.
        self._links: dict[int, Link] = {}
        self._link_updater, self.spellings = (
            LinkUpdater(self.tables),
            SpellingFinder(patients, sources),
        )
        for table in _TABLES:
            self.tables.execute(f"CREATE TEMPORARY TABLE {table}")

    def add_records(self, records: Iterable[Change | Link], restores_withdrawn: bool) -> None:
        batch: dict[int, Change] = {}
        batch_bytes, draft_action = 0, Action.DRAFT
        for row_id, record in enumerate(self._earlier_digests.convert_records(records), 1):
            if isinstance(record, Link):
                self._add_link(row_id, record)
                continue
            if record.action is draft_action:
                digest = self.tables.key.digest_note_id(record.key or "")
                self.tables.execute("INSERT OR IGNORE INTO draft_keys VALUES (?)", (digest,))
                if record.line_number is not None:
                    values = (digest, record.min_version, record.line_number)
                    self.tables.execute(
                        "INSERT OR IGNORE INTO draft_lines VALUES (?, ?, ?)", values
                    )
                    self._has_drafts = True
                continue
            if record.line_ends and record.text and self._has_drafts:
                append_stored_lines(self.tables, record)
            if record.source in self.spellings.unchecked_sources:
                self.spellings.check_change(record)
            if record.text_without_input:
                add_dropped_input(self.patients.withdrawals, record)
            if restores_withdrawn and record.action in LIVE_ACTIONS:
                restore_other_forms(self.patients.withdrawals, record)
            if record.is_unterminated:
                self.unterminated_row_ids.add(row_id)
            batch[row_id] = record
            batch_bytes += _ROW_BYTES + len(record.text)
            if batch_bytes > _BATCH_BYTES:
                self._write_batch(batch)
                batch, batch_bytes = {}, 0
        self._write_batch(batch)
        self._register_patient.cache_clear()
        self.tables.execute(f"CREATE INDEX staged_by_key ON staged ({HEAD_COLUMNS})")
        self._link_updater.drop_omitted_links()
        self.spellings.add_pairs()

    def read_rows(self, source: str) -> Iterator[Row]:
        """`source` is the end of a query, which includes the table `staged`."""
        query = f"SELECT staged.row_id, text_value, {HEAD_COLUMNS} FROM {source}"
        for row_id, text_value, key, *change in self.tables.execute(query):
            yield Row(row_id, key, text_value, Head(*change))

    def read_text(self, row_id: int) -> bytes:
        [(text,)] = self.tables.execute("SELECT text FROM staged_texts WHERE row_id = ?", (row_id,))
        return text

    def get_source(self, source_id: int) -> Source:
        return next(source for source in self.sources.values() if source.source_id == source_id)

    def find_row_source(self, row_id: int) -> Source:
        if link := self._links.get(row_id):
            return self.sources[link.source]
        query = "SELECT source_id FROM staged WHERE row_id = ?"
        return self.get_source(self.tables.writer.read_integer(query, row_id))

    def format_location(self, row_id: int) -> str:
        if link := self._links.get(row_id):
            return f"{link.file!r}, {link.position}"
        query = "SELECT file_index, position FROM staged WHERE row_id = ?"
        [(file_index, position)] = self.tables.execute(query, (row_id,))
        return f"{next(itertools.islice(self._file_indices, file_index, None))!r}, {position}"

    def create_refusal(self, row_ids: list[int], count: int, reason: str) -> ImportRefusedError:
        """`row_ids` are the first of `count` cases."""
        locations = "; ".join(map(self.format_location, sorted(set(row_ids))))
        remainder = f" and {count - len(row_ids):,} more" if count > len(row_ids) else ""
        return ImportRefusedError(locations + remainder, reason)

    def _write_batch(self, batch: dict[int, Change]) -> None:
        """The sqlite3 module binds a bytearray several times as fast as bytes."""
        key, changes, files = self.tables.key, batch.values(), self._file_indices
        patients = [
            self._register_patient(item.patient) if item.patient else b"" for item in changes
        ]
        id_digests = key.digest_identifiers(
            NOTE_ID_KIND, [item.key for item in changes if item.key]
        )
        next_id_digest = iter(_split_values(id_digests, DIGEST_BYTES)).__next__
        hashes, rows, texts, line_ends = [], [], [], []
        for (row_id, change), patient in zip(batch.items(), patients, strict=True):
            id_digest = next_id_digest() if change.key else None
            text_hash = hash_text(change.text)
            split = 0 if patient else int(is_hash_held_out(text_hash, self._held_out_fraction))
            if change.earlier_text or not change.text.isascii():
                text_hash = select_text_hash(self.tables, change, bytes(id_digest or b""), patient)
            text_digest = bytearray(key.digest_hash(text_hash))
            note_key = id_digest or text_digest + (patient or self._no_patient)
            hashes.append(text_hash)
            if len(change.line_ends) > 1:
                line_ends.append((note_key, text_digest, msgspec.msgpack.encode(change.line_ends)))
            texts.append((row_id, bytearray(change.text), note_key, text_digest))
            rows.append(
                [
                    *(row_id, note_key, bytearray(patient), text_digest, int(change.action)),
                    *(bytearray(change.min_version), bytearray(change.max_version)),
                    add_source(self.sources, change.source).source_id,
                    *(split, files.setdefault(change.file, len(files)), change.position),
                ]
            )
        values = _split_values(key.encrypt_hashes(b"".join(hashes)), KEY_BYTES)
        for row, value in zip(rows, values, strict=True):
            row.append(value)
        self.tables.writer.execute_many(f"INSERT INTO staged VALUES (?{', ?' * 11})", rows)
        self.tables.writer.execute_many(
            "INSERT OR IGNORE INTO line_ends VALUES (?, ?, ?)", line_ends
        )
        if self.tables.last_note_id:
            self.tables.writer.execute_many(_INSERT_NEW_TEXT, texts)
        else:
            query = "INSERT INTO staged_texts VALUES (?, ?)"
            self.tables.writer.execute_many(query, [text[:2] for text in texts])

    def _add_patient(self, patient_id: str) -> bytes:
        digest = self.tables.key.digest_patient_id(patient_id)
        is_held_out = is_hash_held_out(hash_folded_patient_id(patient_id), self._held_out_fraction)
        is_new = self.tables.execute(_INSERT_PATIENT, (digest, int(is_held_out))).rowcount > 0
        self.spellings.add_number(patient_id, digest, is_new)
        return digest

    def _add_link(self, row_id: int, link: Link) -> None:
        for patient, other in self._link_updater.add_link(link):
            self._links[row_id] = link
            self.patients.add_pair(patient, other, Cause.KEY, row_id)


def _split_values(data: bytes, size: int) -> list[bytearray]:
    values = bytearray(data)
    return [values[offset : offset + size] for offset in range(0, len(values), size)]
