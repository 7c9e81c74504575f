"""Converts the digests of identifiers that releases up to 0.4.0 normalized differently.

A digest does not reveal its identifier, so each is converted when an import or a removal names it.
"""

import functools
from collections.abc import Iterable, Iterator, Sequence

from parallax_walk.notes.changes import Change, Link
from parallax_walk.notes.digests import (
    DIGEST_BYTES,
    KEY_BYTES,
    NOTE_ID_KIND,
    PATIENT_ID_KIND,
    DigestKey,
    hash_folded_patient_id,
    hash_text,
)
from parallax_walk.notes.identifiers import normalize_identifier
from parallax_walk.notes.migrations.binary_identifiers import BinaryIdentifiers, EarlierIdType
from parallax_walk.notes.migrations.entries import VERSION_2
from parallax_walk.notes.migrations.identifiers import list_earlier_forms, may_be_other_identifier
from parallax_walk.notes.migrations.texts import list_text_forms
from parallax_walk.notes.withdrawals.entries import Entry, Kind, Withdrawals

_CACHED_PATIENT_COUNT = 1 << 16
# The index of each digest in the concatenation ?1 that occurs in the store.
_SELECT_USED_DIGESTS = f"""
WITH RECURSIVE forms(form_index, form) AS (
    SELECT 0, substr(?1, 1, {DIGEST_BYTES}) UNION ALL
    SELECT form_index + 1, substr(?1, (form_index + 1) * {DIGEST_BYTES} + 1, {DIGEST_BYTES})
    FROM forms WHERE (form_index + 1) * {DIGEST_BYTES} < length(?1))
SELECT form_index FROM forms WHERE form IN (SELECT digest FROM units)
    OR EXISTS (SELECT 1 FROM heads WHERE key = form)
    OR EXISTS (SELECT 1 FROM withdrawal_entries WHERE value = form
        AND kind IN ('{Kind.PATIENT}', '{Kind.NOTE_ID}', '{Kind.PATIENT_NOTE_ID}'))"""
# A unit of format version 2 takes the first spelling that is named, and others take its split.
_NAME_FOLDED_UNIT = (
    f"""UPDATE OR REPLACE heads SET patient = :digest,
        key = iif(length(key) = {DIGEST_BYTES}, key, CAST(text_digest || :digest AS BLOB))
    WHERE (key, text_digest) IN (
        SELECT coalesce(id_digest, CAST(text_digest || :folded AS BLOB)), text_digest FROM notes
        WHERE unit_id = (SELECT unit_id FROM units WHERE digest = :folded))""",
    """UPDATE notes SET patient = :digest
    WHERE unit_id = (SELECT unit_id FROM units WHERE digest = :folded)""",
    "UPDATE units SET digest = :digest WHERE digest = :folded",
    """INSERT OR IGNORE INTO units (digest, is_patient, is_held_out, folded_digest)
    SELECT :digest, 1, is_held_out, :folded FROM units WHERE folded_digest = :folded""",
)


class EarlierDigests:
    """Valid for one transaction. `Patients.update_units` must follow if `link_count` grows."""

    def __init__(self, withdrawals: Withdrawals, earlier_id_type: EarlierIdType | None) -> None:
        self._withdrawals, self._tables = withdrawals, withdrawals.tables
        writer, self._key = self._tables.writer, self._tables.key
        self._last_note_id = writer.read_setting("last_version_3_note_id")
        self._last_unit_id = writer.read_setting("last_version_3_unit_id")
        self._entry_end_ms = withdrawals.read_version_4_start_ms()
        query = "SELECT 1 FROM withdrawal_entries WHERE changed_ms < ?"
        self._is_needed = self._last_unit_id or writer.read_integer(query, self._entry_end_ms)
        encrypted_keys = {value[:KEY_BYTES] for value in withdrawals.list_values(VERSION_2)}
        self._version_2_keys = [DigestKey(self._key.decrypt_hashes(key)) for key in encrypted_keys]
        self._has_folded_digests = (
            self._version_2_keys
            or writer.read_setting("last_folded_note_id")
            or self._tables.find_unit("folded_digest IS NOT NULL")
        )
        self._get_binary_identifiers = functools.cache(
            functools.partial(BinaryIdentifiers, withdrawals, earlier_id_type)
        )
        # The prefixes under which this run has found a stored note by a guessed form.
        self._reformatted_prefixes: set[str] = set()
        # Whether a `--note-id` argument may name a stored note that it did not match.
        self.has_ambiguous_padding = False
        self.link_count = 0
        self._convert_unit = functools.lru_cache(_CACHED_PATIENT_COUNT, True)(self._link_unit)

    def convert_records(self, records: Iterable[Change | Link]) -> Iterable[Change | Link]:
        return self._convert_records(records) if self._is_needed else records

    def convert_change(self, change: Change) -> Change:
        """A command's argument is a change without a file."""
        if not self._is_needed:
            return change
        key, patient_forms = self._key, []
        if change.patient:
            change.patient = self._read_identifier(PATIENT_ID_KIND, change.patient, change)
            patient_forms = self._convert_unit(change.patient)
        if change.key:
            change.key = self._read_identifier(NOTE_ID_KIND, change.key, change)
            self._convert_note(change, change.key)
        needs_texts = change.text and (patient_forms or self._version_2_keys)
        for text_hash in map(hash_text, list_text_forms(change) if needs_texts else ()):
            value = key.encrypt_hashes(text_hash)
            entry: Entry = (Kind.TEXT_WITHOUT_PATIENT, value)
            if change.patient:
                entry = (Kind.TEXT_OF_PATIENT, value + key.digest_patient_id(change.patient))
            for form in patient_forms:
                self._copy_entry(value + key.digest_patient_id(form), entry)
            self._copy_version_2_entry([text_hash], (Kind.TEXT, value))
            for number in (change.patient, *patient_forms):
                unit_hash = hash_folded_patient_id(number) if number else text_hash
                self._copy_version_2_entry([text_hash, unit_hash], entry)
        return change

    def _convert_records(self, records: Iterable[Change | Link]) -> Iterator[Change | Link]:
        for record in records:
            if isinstance(record, Link):
                for number in (record.patient, *record.same_patients):
                    self._convert_unit(number)
                yield record
            else:
                yield self.convert_change(record)

    def _read_identifier(self, kind: bytes, identifier: str, change: Change) -> str:
        identifiers = self._get_binary_identifiers(kind, getattr(identifier, "prefix", ""))
        return identifiers.read_identifier(identifier, change)

    def _list_guessed_forms(
        self, kind: bytes, identifier: str, own_forms: Sequence[str]
    ) -> list[str]:
        """Return the forms of other column types for which the store may have a row."""
        forms: list[str] = [
            form for form in list_earlier_forms(identifier, True) if form not in own_forms
        ]
        if self._has_folded_digests or not forms:
            return forms
        digests = self._key.digest_identifiers(kind, forms)
        return [forms[index] for (index,) in self._tables.execute(_SELECT_USED_DIGESTS, (digests,))]

    def _link_unit(self, patient_id: str) -> list[str]:
        """Return the earlier forms of `patient_id` that may have entries."""
        tables, key = self._tables, self._key
        digest, own_forms = key.digest_patient_id(patient_id), list_earlier_forms(patient_id, False)
        if self._has_folded_digests and not tables.find_unit("digest = ?", digest):
            folded_digest = key.digest_hash(hash_folded_patient_id(patient_id))
            for statement in _NAME_FOLDED_UNIT:
                tables.execute(statement, {"digest": digest, "folded": folded_digest})
            if other := tables.find_unit(
                "folded_digest = ? AND digest != ?", folded_digest, digest
            ):
                self._withdrawals.record_answer(digest, other.digest, is_same_patient=False)
        is_known = tables.find_unit("digest = ? AND unit_id <= ?", digest, self._last_unit_id)
        forms: list[str] = []
        for form in (*own_forms, *self._list_guessed_forms(PATIENT_ID_KIND, patient_id, own_forms)):
            if is_known and may_be_other_identifier(form):
                continue
            digests = (key.digest_patient_id(form), key.digest_hash(hash_folded_patient_id(form)))
            condition = "digest IN (?, ?) AND unit_id <= ?"
            if earlier := tables.find_unit(condition, *digests, self._last_unit_id):
                query = "INSERT OR IGNORE INTO links VALUES (x'', ?, ?, x'', x'')"
                self.link_count += tables.execute(query, (digest, earlier.digest)).rowcount
            self._copy_entry(digests[0], (Kind.PATIENT, digest))
            if earlier or form in own_forms:
                forms.append(form)
        for form in (patient_id, *forms):
            self._copy_version_2_entry([hash_folded_patient_id(form)], (Kind.PATIENT, digest))
        return forms

    def _convert_note(self, change: Change, note_id: str) -> None:
        tables, key = self._tables, self._key
        digest, converted_count = key.digest_note_id(note_id), 0
        self._convert_folded_note(note_id, digest)
        is_known = tables.find_note("id_digest = ?", digest) is not None
        own_forms, prefix = list_earlier_forms(note_id, False), getattr(note_id, "prefix", "")
        forms: list[str] = [*own_forms]
        if self._last_note_id and not is_known:
            forms += self._list_guessed_forms(NOTE_ID_KIND, note_id, own_forms)
        for form in forms:
            if is_known and may_be_other_identifier(form):
                continue
            if prefix and form not in own_forms:
                if converted_count or not self._is_same_note(change, prefix, form):
                    continue
                self._reformatted_prefixes.add(prefix)
            row_count = self._rename_key(earlier_digest := key.digest_note_id(form), digest)
            row_count += self._convert_folded_note(form, digest)
            converted_count += row_count
            setting_name = _get_padding_setting(prefix, form)
            if setting_name and change.file and (row_count or form in own_forms):
                tables.writer.write_setting(setting_name, 1)
            for kind in (Kind.NOTE_ID, Kind.PATIENT_NOTE_ID):
                self._copy_entry(earlier_digest, (kind, digest))

    def _convert_folded_note(self, form: str, digest: bytes) -> int:
        """Format version 2 ignored the case of an identifier."""
        if not self._has_folded_digests:
            return 0
        folded_id = NOTE_ID_KIND + normalize_identifier(form, folds_case=True)
        row_count = self._rename_key(self._key.digest_hash(folded_id), digest)
        self._copy_version_2_entry([folded_id], (Kind.NOTE_ID, digest))
        return row_count

    def _rename_key(self, earlier_digest: bytes, digest: bytes) -> int:
        """Return the number of stored notes that had `earlier_digest`."""
        tables, digests = self._tables, (digest, earlier_digest)
        if not self._last_unit_id or tables.find_note(
            "id_digest = ? AND +note_id > ?", earlier_digest, self._last_note_id
        ):
            return 0
        for table in ("heads", "history"):
            tables.execute(f"UPDATE OR REPLACE {table} SET key = ? WHERE key = ?", digests)
        query = "UPDATE notes SET id_digest = ? WHERE id_digest = ?"
        return tables.execute(query, digests).rowcount

    def _is_same_note(self, change: Change, prefix: str, guessed_form: str) -> bool:
        """A guess may belong to another prefix: clinic1 and 057 were stored as clinic10 and 57."""
        tables, key, is_delimited = self._tables, self._key, not prefix[-1].isdigit()
        note = tables.find_note("id_digest = ?", key.digest_note_id(guessed_form))
        # An argument of `data remove --note-id` has no file, and nothing to compare.
        setting_name = None if change.file else _get_padding_setting(prefix, guessed_form)
        if setting_name and not tables.writer.read_setting(setting_name):
            self.has_ambiguous_padding |= note is not None
            return False
        if note is None:
            return is_delimited and prefix in self._reformatted_prefixes
        is_same_text = note.text_digest == key.digest_hash(hash_text(change.text))
        if change.patient is None or not note.patient:
            return is_same_text or (is_delimited and not change.file)
        numbers = map(key.digest_patient_id, (change.patient, *self._convert_unit(change.patient)))
        is_same_patient = not set(numbers).isdisjoint(tables.list_numbers(note.unit_id))
        return is_same_patient and (is_same_text or is_delimited)

    def _copy_entry(self, earlier_value: bytes, entry: Entry) -> None:
        query = """SELECT 1 FROM withdrawal_entries
            WHERE kind = ? AND value = ? AND is_withdrawn AND changed_ms < ?"""
        if self._tables.writer.read_integer(query, entry[0], earlier_value, self._entry_end_ms):
            self._add_entry(entry)

    def _copy_version_2_entry(self, hashes: list[bytes], entry: Entry) -> None:
        for earlier_key in self._version_2_keys:
            row = b"".join(map(earlier_key.digest_hash, hashes))
            value = self._key.encrypt_hashes(earlier_key.key + row)
            if self._withdrawals.is_withdrawn((VERSION_2, value)):
                self._add_entry(entry)

    def _add_entry(self, entry: Entry) -> None:
        """An existing entry prevails, because it may be a restoration."""
        if self._withdrawals.read_state(entry) is None:
            self._withdrawals.record_entries([entry])


def _get_padding_setting(prefix: str, form: str) -> str | None:
    """Name the setting that shows that `prefix` had numbers padded like `form`, if it is padded."""
    is_padded = prefix and form.startswith(f"{prefix}0")
    return f"earlier_padding {len(form)} {prefix}" if is_padded else None
