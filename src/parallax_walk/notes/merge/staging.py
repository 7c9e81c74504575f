"""Writes the records of a run to temporary tables, with digests in place of identifiers."""

import functools
import itertools
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from parallax_walk.notes.changes import Change, ImportRefusedError, Link
from parallax_walk.notes.digests import (
    DIGEST_BYTES,
    hash_folded_patient_id,
    hash_text,
    is_hash_held_out,
)
from parallax_walk.notes.merge.patients import Cause, Patients
from parallax_walk.notes.merge.rule import LIVE_ACTIONS, Head
from parallax_walk.notes.migrations.digests import EarlierDigests
from parallax_walk.notes.migrations.texts import restore_other_forms, select_text_hash
from parallax_walk.notes.store.sources import Source, add_source
from parallax_walk.notes.withdrawals.entries import SPLIT_KINDS, format_entry_test

_BATCH_BYTES, _ROW_BYTES = 4 << 20, 512
_CACHED_PATIENT_COUNT = 1 << 18
_TABLES = (
    # `text_value` is the encrypted hash of the text, and `text_split` the split of that hash.
    f"""staged (row_id INTEGER PRIMARY KEY, key, text_value, patient, text_digest, action,
        min_version, max_version, source_id, text_split, file_index, position,
        id_digest AS (iif(length(key) = {DIGEST_BYTES}, key, NULL)))""",
    "staged_texts (row_id INTEGER PRIMARY KEY, text)",
)
_ROW_COLUMNS = """staged.row_id, key, text_value, patient, text_digest, action, min_version,
    max_version, source_id"""
# A full export repeats most notes, and their texts need no temporary space.
_INSERT_TEXT = """INSERT INTO staged_texts SELECT ?, ?
WHERE NOT EXISTS (SELECT 1 FROM notes WHERE id_digest = ? AND +text_digest = ?)"""
_INSERT_PATIENT = f"""
INSERT INTO units (digest, is_patient, has_split, is_held_out) SELECT ?1, 1, 0, CASE
    WHEN {format_entry_test(SPLIT_KINDS[1], "?1")} THEN 1
    WHEN {format_entry_test(SPLIT_KINDS[0], "?1")} THEN 0 ELSE ?2 END
WHERE NOT EXISTS (SELECT 1 FROM units WHERE digest = ?1)"""
_INSERT_LINK = """
INSERT INTO links VALUES (?, ?, ?, ?, ?) ON CONFLICT (key, patient, other) DO UPDATE
SET min_version = max(min_version, excluded.min_version),
    max_version = max(max_version, excluded.max_version)"""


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
        self._file_indices: dict[str, int] = {}
        # The links that have shown a pair.
        self._links: dict[int, Link] = {}
        for table in _TABLES:
            self.tables.execute(f"CREATE TEMPORARY TABLE {table}")

    def add_records(self, records: Iterable[Change | Link], restores_withdrawn: bool) -> None:
        rows: list[tuple[Any, ...]] = []
        texts: list[tuple[Any, ...]] = []
        batch_bytes = 0
        for row_id, record in enumerate(self._earlier_digests.convert_records(records), 1):
            if isinstance(record, Link):
                self._add_link(row_id, record)
                continue
            if restores_withdrawn and record.action in LIVE_ACTIONS:
                restore_other_forms(self.patients.withdrawals, record)
            rows.append(row := self._encode_change(row_id, record))
            texts.append((row_id, record.text, row[1], row[4]))
            batch_bytes += _ROW_BYTES + len(record.text)
            if batch_bytes > _BATCH_BYTES:
                self._write_batch(rows, texts)
                rows, texts, batch_bytes = [], [], 0
        self._write_batch(rows, texts)
        self._register_patient.cache_clear()
        self.tables.execute("CREATE INDEX staged_by_key ON staged (key)")

    def read_rows(self, source: str) -> Iterator[Row]:
        """`source` is the end of a query, which includes the table `staged`."""
        for row in self.tables.execute(f"SELECT {_ROW_COLUMNS} FROM {source}"):
            yield Row(row[0], row[1], row[2], Head(*row[3:]))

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

    def _encode_change(self, row_id: int, change: Change) -> tuple[Any, ...]:
        key = self.tables.key
        text_hash = split_hash = hash_text(change.text)
        patient = self._register_patient(change.patient) if change.patient else b""
        id_digest = None if change.key is None else key.digest_note_id(change.key)
        if change.earlier_text or not change.text.isascii():
            text_hash = select_text_hash(self.tables, change, id_digest, patient)
        text_digest = key.digest_hash(text_hash)
        return (
            row_id,
            id_digest or text_digest + (patient or self._no_patient),
            key.encrypt_hashes(text_hash),
            patient,
            text_digest,
            int(change.action),
            change.min_version,
            change.max_version,
            add_source(self.sources, change.source).source_id,
            int(not patient and is_hash_held_out(split_hash, self._held_out_fraction)),
            self._file_indices.setdefault(change.file, len(self._file_indices)),
            change.position,
        )

    def _write_batch(self, rows: list[tuple[Any, ...]], texts: list[tuple[Any, ...]]) -> None:
        self.tables.writer.execute_many(f"INSERT INTO staged VALUES (?{', ?' * 11})", rows)
        self.tables.writer.execute_many(_INSERT_TEXT, texts)

    def _add_patient(self, patient_id: str) -> bytes:
        digest = self.tables.key.digest_patient_id(patient_id)
        is_held_out = is_hash_held_out(hash_folded_patient_id(patient_id), self._held_out_fraction)
        self.tables.execute(_INSERT_PATIENT, (digest, int(is_held_out)))
        return digest

    def _add_link(self, row_id: int, link: Link) -> None:
        key, execute = self.tables.key, self.tables.execute
        patient, digest = key.digest_patient_id(link.patient), b""
        if link.key:
            digest = key.digest_hash(link.key.encode(errors="surrogatepass"))
            query = "SELECT patient FROM links WHERE key = ? ORDER BY max_version"
            numbers = [number for (number,) in execute(query, (digest,))]
            if numbers and patient not in numbers:
                self._links[row_id] = link
                self.patients.add_pair(numbers[-1], patient, Cause.KEY, row_id)
        interval = (link.min_version, link.max_version) if link.key else (b"", b"")
        for other in {patient, *map(key.digest_patient_id, link.same_patients)}:
            execute(_INSERT_LINK, (digest, patient, other, *interval))
