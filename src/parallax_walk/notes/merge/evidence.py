"""Finds the pairs of record numbers that share texts, or a note that the site's list names."""

from collections import defaultdict
from collections.abc import Iterable

from parallax_walk.notes.digests import DIGEST_BYTES, KEY_BYTES, hash_text
from parallax_walk.notes.merge.patients import Cause, Patients
from parallax_walk.notes.merge.rule import LIVE_ACTIONS
from parallax_walk.notes.note import list_equivalent_texts
from parallax_walk.notes.store.tables import NoteTables
from parallax_walk.notes.withdrawals.entries import Entry, Kind, format_entry_test

# Enough rows to find a third patient, and so a template, beside several numbers of two.
_MAX_HOLDER_COUNT = 16
# A text with more holders is a template, even if all but one of them are withdrawn.
_MAX_NUMBER_COUNT = 4
# One shared text is evidence about a patient with at most this many notes.
MAX_SMALL_NOTE_COUNT = 2


def format_prefix_test(column: str, prefix: str) -> str:
    """Return the SQL condition that `column` is `prefix` and then a digest."""
    return f"{column} > {prefix} AND {column} <= CAST({prefix} || x'{'ff' * DIGEST_BYTES}' AS BLOB)"


_SELECT_HOLDERS = " UNION ".join(
    f"SELECT * FROM (SELECT DISTINCT patient FROM {source} LIMIT {_MAX_HOLDER_COUNT})"
    for source in (
        "notes WHERE text_digest = ?1",
        f"heads WHERE {format_prefix_test('key', '?1')}",
        f"history WHERE {format_prefix_test('key', '?1')}",
    )
)
_IS_OTHER_KEY = f"{format_prefix_test('key', 'staged.text_digest')} AND key != staged.key"
# The new changes without an identifier whose text another number has or had.
_SELECT_SHARED_TEXTS = f"""
SELECT text_value, min(row_id) FROM new_rows CROSS JOIN staged USING (row_id)
WHERE id_digest IS NULL AND patient != x''
    AND NOT EXISTS (SELECT 1 FROM history WHERE key = staged.key)
    AND (EXISTS (SELECT 1 FROM heads WHERE {_IS_OTHER_KEY})
        OR EXISTS (SELECT 1 FROM history WHERE {_IS_OTHER_KEY})
        OR EXISTS (SELECT 1 FROM notes
            WHERE text_digest = staged.text_digest AND patient != staged.patient)
        OR EXISTS (SELECT 1 FROM withdrawal_entries WHERE kind = '{Kind.TEXT_OF_PATIENT}'
            AND {format_prefix_test("value", "text_value")}))
GROUP BY text_value"""
_IS_WITHDRAWN = format_entry_test(Kind.PATIENT, "patient")
_CREATE_WITHDRAWN_TEXTS = """CREATE TEMPORARY TABLE withdrawn_texts (
    text_digest, patient, PRIMARY KEY (text_digest, patient), UNIQUE (patient, text_digest))"""
_COPY_WITHDRAWN_TEXTS = f"""INSERT OR IGNORE INTO withdrawn_texts SELECT text_digest, patient
FROM {{}} WHERE text_digest NOT IN (x'', ?) AND patient IN (
    SELECT value FROM withdrawal_entries WHERE kind = '{Kind.PATIENT}' AND is_withdrawn)"""
# The new notes with an identifier and a withdrawn patient's text.
_SELECT_REISSUED_NOTES = f"""
SELECT text_digest, patient, min(row_id) FROM new_rows CROSS JOIN staged USING (row_id)
WHERE id_digest IS NOT NULL AND patient != x'' AND action IN {LIVE_ACTIONS}
    AND text_digest IN (SELECT text_digest FROM withdrawn_texts) AND NOT {_IS_WITHDRAWN}
    AND NOT EXISTS (
        SELECT 1 FROM history WHERE key = staged.key AND text_digest = staged.text_digest)
GROUP BY text_digest"""
_SELECT_WITHDRAWN_HOLDERS = f"""{_SELECT_HOLDERS} UNION SELECT * FROM (
    SELECT patient FROM withdrawn_texts WHERE text_digest = ?1 LIMIT {_MAX_HOLDER_COUNT})"""
_SELECT_LISTED_OWNERS = f"""
SELECT patient, substr(value, {DIGEST_BYTES + 1}), row_id
FROM withdrawal_entries CROSS JOIN staged ON key = substr(value, 1, {DIGEST_BYTES})
WHERE kind = '{Kind.NOTE_OWNER}' AND is_withdrawn AND row_id IN new_rows"""


def add_staged_pairs(patients: Patients) -> None:
    """Call it once the heads and the notes have the staged changes."""
    execute = patients.tables.execute
    for patient, owner, row_id in execute(_SELECT_LISTED_OWNERS).fetchall():
        patients.add_pair(patient, owner, Cause.KEY, row_id)
    _add_text_pairs(patients, execute(_SELECT_SHARED_TEXTS))
    if patients.withdrawals.list_values(Kind.PATIENT):
        _add_reissued_pairs(patients)


class WithdrawnTexts:
    """Each text that a withdrawn patient has had, stored or not. Valid for one transaction."""

    def __init__(self, patients: Patients) -> None:
        tables, key, withdrawals = patients.tables, patients.tables.key, patients.withdrawals
        self._patients, numbers = patients, set(withdrawals.list_values(Kind.PATIENT))
        tables.execute(_CREATE_WITHDRAWN_TEXTS)
        for table in ("heads", "history"):
            tables.execute(_COPY_WITHDRAWN_TEXTS.format(table), (key.empty_text,))
        rows = (
            (key.digest_hash(key.decrypt_hashes(value[:KEY_BYTES])), value[KEY_BYTES:])
            for value in withdrawals.list_values(Kind.TEXT_OF_PATIENT)
            if value[KEY_BYTES:] in numbers
        )
        tables.writer.execute_many("INSERT OR IGNORE INTO withdrawn_texts VALUES (?, ?)", rows)
        self._members: dict[bytes, list[bytes]] = defaultdict(list)
        for number in numbers:
            self._members[patients.find_unit_root(number)].append(number)

    def list_holders(self, text_digest: bytes) -> set[bytes]:
        rows = self._patients.tables.execute(_SELECT_WITHDRAWN_HOLDERS, (text_digest,))
        return {self._patients.find_unit_root(number) for (number,) in rows if number}

    def list_remaining_holders(self, text_digest: bytes) -> set[bytes]:
        """Omit the withdrawn holders if they are few, because they may all be one patient."""
        holders = self.list_holders(text_digest)
        if len(holders) > _MAX_NUMBER_COUNT:
            return holders
        return {root for root in holders if root not in self._members}

    def list_texts(self, root: bytes) -> set[bytes]:
        query = "SELECT text_digest FROM withdrawn_texts WHERE patient = ?"
        execute, numbers = self._patients.tables.execute, self._members.get(root, ())
        return {row[0] for number in numbers for row in execute(query, (number,))}


def add_requested_pairs(patients: Patients, numbers: list[bytes]) -> None:
    """Call it before erasing these patients, whose texts another number may have too."""
    if not numbers:
        return
    patients.withdraw_linked_numbers()
    withdrawn_texts = WithdrawnTexts(patients)
    for root in set(map(patients.find_unit_root, numbers)):
        stored_texts = _list_stored_texts(patients, root)
        texts = stored_texts | withdrawn_texts.list_texts(root)
        shared: dict[bytes, set[bytes]] = defaultdict(set)
        for text_digest in texts:
            if len(others := withdrawn_texts.list_remaining_holders(text_digest)) == 1:
                shared[others.pop()].add(text_digest)
        for other, shared_texts in shared.items():
            # One text is a template, unless it is all that both numbers have.
            is_evidence = len(shared_texts) > 1 or (
                shared_texts == (stored_texts or texts) == _list_stored_texts(patients, other)
            )
            if is_evidence:
                patients.add_pair(root, other, Cause.TEXTS)


def _list_stored_texts(patients: Patients, number: bytes) -> set[bytes]:
    query = "SELECT DISTINCT text_digest FROM notes WHERE unit_id = ?"
    return {item for (item,) in patients.tables.execute(query, (patients.find_holder(number),))}


def _add_reissued_pairs(patients: Patients) -> None:
    """A merge may give the notes of a withdrawn patient a new number and new identifiers."""
    tables, withdrawn_texts = patients.tables, WithdrawnTexts(patients)
    list_holders = withdrawn_texts.list_holders
    for text_digest, patient, row_id in tables.execute(_SELECT_REISSUED_NOTES).fetchall():
        holders, root = list_holders(text_digest), patients.find_unit_root(patient)
        if root not in holders or withdrawn_texts.list_remaining_holders(text_digest) - {root}:
            continue
        for owner in sorted(holders - {root}):
            if not patients.is_undecided((patient, owner)):
                continue
            texts = _list_stored_texts(patients, patient)
            owner_texts = withdrawn_texts.list_texts(owner)
            if sum(list_holders(item) == holders for item in texts & owner_texts) > 1:
                patients.add_pair(patient, owner, Cause.TEXTS, row_id)
            # Between two patients with further notes, one text is a rare template.
            elif len(holders) == 2 and min(len(texts), len(owner_texts)) <= MAX_SMALL_NOTE_COUNT:
                patients.add_pair(patient, owner, Cause.TEXT, row_id)


def _encrypt_text(tables: NoteTables, text: bytes) -> bytes:
    return tables.key.encrypt_hashes(hash_text(list_equivalent_texts(text)[0]))


def add_listed_pairs(patients: Patients, entries: list[Entry]) -> None:
    """Call it before applying `entries`, which another directory or a later state has listed."""
    query = "SELECT patient FROM heads WHERE key = ?1 UNION SELECT patient FROM notes"
    texts = set()
    for kind, value in entries:
        if kind == Kind.NOTE_OWNER:
            key, owner = value[:DIGEST_BYTES], value[DIGEST_BYTES:]
            for (patient,) in patients.tables.execute(f"{query} WHERE id_digest = ?1", (key,)):
                patients.add_pair(patient, owner, Cause.KEY)
        elif kind == Kind.DOUBTFUL_PAIR:
            patients.add_pair(value[:DIGEST_BYTES], value[DIGEST_BYTES:], Cause.KEY)
        elif kind == Kind.TEXT_OF_PATIENT:
            texts.add((value[:KEY_BYTES], 0))
    _add_text_pairs(patients, texts)


def _add_text_pairs(patients: Patients, texts: Iterable[tuple[bytes, int]]) -> None:
    """Two patients who alone share two texts are a pair. `texts` has encrypted hashes and rows.

    One text is enough if a row brings it and one of the two is withdrawn.
    """
    shared: dict[tuple[bytes, ...], list[tuple[bytes, int]]] = defaultdict(list)
    for value, row_id in texts:
        if len(holders := _list_holders(patients, value)) == 2 and len(shared[holders]) < 2:
            shared[holders].append((value, row_id))
    for holders, ((value, row_id), *others) in shared.items():
        entries = ((Kind.PATIENT, number) for number in holders)
        if others or _has_further_text(patients, holders, value):
            patients.add_pair(holders[0], holders[1], Cause.TEXTS, row_id)
        elif row_id and any(map(patients.withdrawals.is_withdrawn, entries)):
            patients.add_pair(holders[0], holders[1], Cause.TEXT, row_id)


def _list_holders(patients: Patients, value: bytes) -> tuple[bytes, ...]:
    """Return one number of each patient who has or had the text with the encrypted hash `value`."""
    key = patients.tables.key
    rows = patients.tables.execute(_SELECT_HOLDERS, (key.digest_hash(key.decrypt_hashes(value)),))
    numbers = [number for (number,) in rows if number]
    numbers += patients.withdrawals.list_owners(Kind.TEXT_OF_PATIENT, value)
    return tuple(sorted(set(map(patients.find_unit_root, numbers))))


def _has_further_text(patients: Patients, holders: tuple[bytes, ...], value: bytes) -> bool:
    tables = patients.tables
    query = "SELECT text FROM notes CROSS JOIN texts USING (note_id) WHERE unit_id IN (?, ?)"
    rows = tables.execute(f"{query} AND +id_digest IS NULL", [*map(patients.find_holder, holders)])
    values = {_encrypt_text(tables, text) for (text,) in rows}
    return any(_list_holders(patients, other) == holders for other in values - {value})
