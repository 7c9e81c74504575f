"""Converts the digests of identifiers that earlier releases normalized differently.

A digest does not reveal its identifier, so each is converted when an import or a removal names it.
"""

import functools
from collections.abc import Callable, Sequence

from parallax_walk.notes.binary_identifiers import BinaryIdentifiers
from parallax_walk.notes.digests import (
    DIGEST_BYTES,
    NOTE_ID_KIND,
    PATIENT_ID_KIND,
    hash_folded_patient_id,
    hash_text,
)
from parallax_walk.notes.identifiers import list_earlier_forms, may_be_other_identifier
from parallax_walk.notes.note import NoteRecord
from parallax_walk.notes.tables import Unit
from parallax_walk.notes.withdrawals import Entry, Kind, Withdrawals

_CACHED_PATIENT_COUNT = 1 << 16
# The index of each digest in the concatenation ?1 that occurs in the store.
_SELECT_USED_DIGESTS = f"""
WITH RECURSIVE forms(form_index, form) AS (
    SELECT 0, substr(?1, 1, {DIGEST_BYTES}) UNION ALL
    SELECT form_index + 1, substr(?1, (form_index + 1) * {DIGEST_BYTES} + 1, {DIGEST_BYTES})
    FROM forms WHERE (form_index + 1) * {DIGEST_BYTES} < length(?1))
SELECT form_index FROM forms WHERE form IN (SELECT digest FROM units)
    OR EXISTS (SELECT 1 FROM notes WHERE id_digest = form)
    OR form = (SELECT substr(min(digest), 1, {DIGEST_BYTES}) FROM retractions WHERE digest >= form)
    OR EXISTS (SELECT 1 FROM withdrawal_entries WHERE value = form
        AND kind IN ('{Kind.PATIENT}', '{Kind.NOTE_ID}', '{Kind.PATIENT_NOTE_ID}'))"""


class IdentifierConverter:
    """Valid for one transaction. `link_units` gets two stored units that are one patient."""

    def __init__(self, withdrawals: Withdrawals, link_units: Callable[[Unit, Unit], None]) -> None:
        self._withdrawals, self._tables, self._link_units = (
            withdrawals,
            withdrawals.tables,
            link_units,
        )
        writer = self._tables.writer
        self._last_note_id = writer.read_setting("last_version_3_note_id")
        self._last_unit_id = writer.read_setting("last_version_3_unit_id")
        self._entry_end_ms = withdrawals.read_version_4_start_ms()
        query = "SELECT 1 FROM withdrawal_entries WHERE changed_ms < ?"
        self._has_earlier_data = self._last_unit_id or writer.read_integer(
            query, self._entry_end_ms
        )
        self._has_folded_digests = self._tables.last_folded_note_id or writer.read_integer(
            """SELECT 1 FROM withdrawal_entries WHERE kind = ?
            UNION ALL SELECT 1 FROM units WHERE folded_digest IS NOT NULL""",
            Kind.VERSION_2,
        )
        self._get_binary_identifiers = functools.cache(
            functools.partial(BinaryIdentifiers, withdrawals)
        )
        # The prefixes under which this run has found a stored note by a guessed form.
        self._reformatted_prefixes: set[str] = set()
        # Whether a `--note-id` argument may name a stored note that it did not match.
        self.has_ambiguous_padding = False
        self._convert_unit_once = functools.lru_cache(_CACHED_PATIENT_COUNT, typed=True)(
            self._convert_unit
        )

    def read_identifier(self, kind: bytes, identifier: str, record: NoteRecord) -> str:
        """Return the form in which the store has `identifier`, if a binary column changed that."""
        if not self._has_earlier_data:
            return identifier
        identifiers = self._get_binary_identifiers(kind, getattr(identifier, "prefix", ""))
        return identifiers.read_identifier(identifier, record)

    def convert_patient(self, patient_id: str | None) -> Sequence[str]:
        """Return the earlier forms of `patient_id` that may have rows."""
        return self._convert_unit_once(patient_id) if patient_id and self._has_earlier_data else ()

    def convert_record(self, record: NoteRecord) -> bool:
        """Return whether a stored note got the record's identifier, which two may then have."""
        if not self._has_earlier_data:
            return False
        record.patient_id = record.patient_id and self.read_identifier(
            PATIENT_ID_KIND, record.patient_id, record
        )
        record.note_id = record.note_id and self.read_identifier(
            NOTE_ID_KIND, record.note_id, record
        )
        key, text_hash = self._tables.key, hash_text(record.text)
        text, patient = (
            key.encrypt_hashes(text_hash),
            key.digest_patient_id(record.patient_id or ""),
        )
        patient_forms = self.convert_patient(record.patient_id)
        for digest in map(key.digest_patient_id, patient_forms):
            self._copy_entry((Kind.TEXT_OF_PATIENT, text + digest), text + patient)
            text_digest = key.digest_hash(text_hash)
            self._move_retractions(text_digest + digest, text_digest + patient)
        for form in patient_forms:
            self._copy_version_2_entry(
                NoteRecord(record.text, form), (Kind.TEXT_OF_PATIENT, text + patient)
            )
        return record.note_id is not None and self._convert_note(record, record.note_id)

    def _list_guessed_forms(
        self, kind: bytes, identifier: str, own_forms: Sequence[str]
    ) -> list[str]:
        """Return the forms of other column types for which the store may have a row."""
        forms: list[str] = [
            form for form in list_earlier_forms(identifier, True) if form not in own_forms
        ]
        if self._has_folded_digests or not forms:
            return forms
        digests = self._tables.key.digest_identifiers(kind, forms)
        return [forms[index] for (index,) in self._tables.execute(_SELECT_USED_DIGESTS, (digests,))]

    def _convert_unit(self, patient_id: str) -> list[str]:
        tables, key = self._tables, self._tables.key
        digest, own_forms = key.digest_patient_id(patient_id), list_earlier_forms(patient_id, False)
        is_known = tables.find_unit("digest = ? AND unit_id <= ?", digest, self._last_unit_id)
        forms: list[str] = []
        for form in (*own_forms, *self._list_guessed_forms(PATIENT_ID_KIND, patient_id, own_forms)):
            if is_known and may_be_other_identifier(form):
                continue
            digests = (key.digest_patient_id(form), key.digest_hash(hash_folded_patient_id(form)))
            earlier = tables.find_unit(
                "digest IN (?, ?) AND unit_id <= ?", *digests, self._last_unit_id
            )
            if earlier and (unit := tables.find_unit("digest = ?", digest)):
                self._link_units(earlier, unit)
            elif earlier:
                alias = tables.add_unit(digest, True, earlier.is_held_out)
                query = "UPDATE units SET successor_id = ? WHERE unit_id = ?"
                tables.execute(query, (tables.get_survivor(earlier).unit_id, alias.unit_id))
                query = """INSERT INTO unconfirmed_merges
                    SELECT ?, id_digest, source_id FROM unconfirmed_merges WHERE digest = ?"""
                tables.execute(query, (digest, earlier.digest))
            self._copy_entry((Kind.PATIENT, digests[0]), digest)
            if earlier or form in own_forms:
                forms.append(form)
        return forms

    def _convert_note(self, record: NoteRecord, note_id: str) -> bool:
        tables, key = self._tables, self._tables.key
        digest, converted_count = key.digest_note_id(note_id), 0
        is_known = tables.find_note("id_digest = ?", digest) is not None
        own_forms, prefix = list_earlier_forms(note_id, False), getattr(note_id, "prefix", "")
        forms: list[str] = [*own_forms]
        if self._last_note_id and not is_known:
            forms += self._list_guessed_forms(NOTE_ID_KIND, note_id, own_forms)
        for form in forms:
            if is_known and may_be_other_identifier(form):
                continue
            earlier_digest = key.digest_note_id(form)
            if prefix and form not in own_forms:
                if converted_count or not self._is_same_note(record, prefix, form):
                    continue
                self._reformatted_prefixes.add(prefix)
            row_count = tables.execute(
                "UPDATE notes SET id_digest = ? WHERE id_digest IN (?, ?) AND +note_id <= ?",
                (digest, earlier_digest, key.digest_folded_note_id(form), self._last_note_id),
            ).rowcount
            converted_count += row_count
            setting_name = _get_padding_setting(prefix, form)
            if setting_name and record.file and (row_count or form in own_forms):
                tables.writer.write_setting(setting_name, 1)
            self._move_retractions(earlier_digest, digest)
            for kind in (Kind.NOTE_ID, Kind.PATIENT_NOTE_ID):
                self._copy_entry((kind, earlier_digest), digest)
            self._copy_version_2_entry(NoteRecord(b"", note_id=form), (Kind.NOTE_ID, digest))
        return converted_count > 0

    def _is_same_note(self, record: NoteRecord, prefix: str, guessed_form: str) -> bool:
        """A guess may belong to another prefix: clinic1 and 057 were stored as clinic10 and 57."""
        tables, guessed_digest = self._tables, self._tables.key.digest_note_id(guessed_form)
        note, is_delimited = (
            tables.find_note("id_digest = ?", guessed_digest),
            not prefix[-1].isdigit(),
        )
        # An argument of `data remove --note-id` has no file, and nothing to compare.
        setting_name = None if record.file else _get_padding_setting(prefix, guessed_form)
        if setting_name and not tables.writer.read_setting(setting_name):
            self.has_ambiguous_padding |= note is not None
            return False
        if note is None:
            return is_delimited and prefix in self._reformatted_prefixes
        is_same_text = note.text_digest == tables.key.digest_hash(hash_text(record.text))
        if record.patient_id is None or not tables.get_unit(note.unit_id).is_patient:
            return is_same_text or (is_delimited and not record.file)
        unit = tables.find_patient_unit(record.patient_id)
        is_same_patient = unit is not None and unit.unit_id == note.unit_id
        return is_same_patient and (is_same_text or is_delimited)

    def _copy_entry(self, entry: Entry, value: bytes) -> None:
        """An existing entry for `value` prevails, because it may be a restoration."""
        query = """SELECT 1 FROM withdrawal_entries
            WHERE kind = ?1 AND value = ?2 AND is_withdrawn AND changed_ms < ?3
            AND NOT EXISTS (SELECT 1 FROM withdrawal_entries WHERE kind = ?1 AND value = ?4)"""
        if self._tables.writer.read_integer(query, *entry, self._entry_end_ms, value):
            self._withdrawals.withdraw_entries([(entry[0], value)])

    def _copy_version_2_entry(self, earlier_record: NoteRecord, entry: Entry) -> None:
        withdrawals = self._withdrawals
        if (
            withdrawals.find_version_2_entries(earlier_record)
            and withdrawals.read_state(entry) is None
        ):
            withdrawals.withdraw_entries([entry])

    def _move_retractions(self, earlier_digest: bytes, digest: bytes) -> None:
        """Move the rows whose digest starts with `earlier_digest`."""
        if not self._last_unit_id:
            return
        query = "SELECT digest FROM retractions WHERE digest BETWEEN ? AND ?"
        rows = self._tables.execute(query, (earlier_digest, earlier_digest + b"\xff" * 32))
        for (value,) in rows.fetchall():
            query = "UPDATE OR IGNORE retractions SET digest = ? WHERE digest = ?"
            self._tables.execute(query, (digest + value[len(digest) :], value))


def _get_padding_setting(prefix: str, form: str) -> str | None:
    """Name the setting that shows that `prefix` had numbers padded like `form`, if it is padded."""
    is_padded = prefix and form.startswith(f"{prefix}0")
    return f"earlier_padding {len(form)} {prefix}" if is_padded else None
