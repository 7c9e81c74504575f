"""Stores the links that sources state, and finds those that still hold.

A record's latest version has its links. Where no version orders two statements, the later run drops
a link but cannot restore one.
"""

from collections import defaultdict

from parallax_walk.notes.changes import ImportRefusedError, Link, decode_sequence_number
from parallax_walk.notes.merge.clocks import read_present_versions
from parallax_walk.notes.store.tables import NoteTables

Numbers = tuple[bytes, bytes]
# A link's mark is its two numbers and one of these. A doubtful link has a version in the future,
# or the statement that lacks it has no version, and may be an abridged copy of the record.
_DROPPED, _DOUBTFUL = b"dropped", b"doubtful"
_INSERT_LINK = """
INSERT INTO links VALUES (?, ?, ?, ?, ?) ON CONFLICT (key, patient, other) DO UPDATE
SET min_version = max(min_version, excluded.min_version),
    max_version = max(max_version, excluded.max_version)"""
_SELECT_LINKS = """
SELECT key, patient, other, max_version = x'' OR NOT EXISTS (
        SELECT 1 FROM links WHERE key = link.key AND min_version > link.max_version),
    (SELECT substr(value, 1 + length(patient) + length(other)) FROM marks WHERE key = link.key
        AND substr(value, 1, length(patient) + length(other)) = CAST(patient || other AS BLOB))
FROM links AS link INDEXED BY stated_links WHERE patient != other"""
_SELECT_RECORD = """
SELECT patient, other, min_version, max_version FROM links WHERE key = ? ORDER BY max_version"""


def read_links(tables: NoteTables) -> tuple[set[Numbers], set[Numbers]]:
    """Return the links that hold and the doubtful ones, such as those that one side has dropped."""
    states: dict[Numbers, dict[bytes, set[bytes | None]]] = defaultdict(lambda: defaultdict(set))
    for key, patient, other, is_latest, mark in tables.execute(_SELECT_LINKS):
        states[min(patient, other), max(patient, other)][key].add(mark if is_latest else _DROPPED)
    current, doubtful = set(), set()
    for numbers, records in states.items():
        if b"" in records or all(None in marks for marks in records.values()):
            current.add(numbers)
        elif any(marks != {_DROPPED} for marks in records.values()):
            doubtful.add(numbers)
    return current, doubtful


class LinkUpdater:
    """Valid for one run, which must end with `drop_omitted_links`."""

    def __init__(self, tables: NoteTables) -> None:
        self._tables = tables
        # The links that this run states and the `max_version` of its statements, by record.
        self._stated_links: dict[bytes, set[Numbers]] = defaultdict(set)
        self._stated_versions: dict[bytes, set[bytes]] = defaultdict(set)

    def add_link(self, link: Link) -> list[Numbers]:
        """Return the pairs of numbers about which it raises a question."""
        key, execute = self._tables.key, self._tables.execute
        patient = key.digest_patient_id(link.patient)
        others = set(map(key.digest_patient_id, link.same_patients)) - {patient}
        if not link.key:
            for other in (patient, *others):
                execute(_INSERT_LINK, (b"", patient, other, b"", b""))
            return []
        digest = key.digest_hash(link.key.encode(errors="surrogatepass"))
        rows = execute(_SELECT_RECORD, (digest,)).fetchall()
        if link.systems:
            self._check_systems(link, patient, rows[-1][3] if rows else b"")
        pairs = [(rows[-1][0], patient)] if rows and all(row[0] != patient for row in rows) else []
        if link.is_complete and (others or any(row[0] != row[1] for row in rows)):
            self._stated_links[digest].update((patient, other) for other in others)
            self._stated_versions[digest].add(link.max_version)
        for other in others if rows else ():
            marks = (digest, patient + other + _DROPPED, patient + other + _DOUBTFUL)
            if link.min_version > rows[-1][3]:
                execute("DELETE FROM marks WHERE key = ? AND value IN (?, ?)", marks)
            elif not any(b"" < link.max_version < row[2] for row in rows):
                query = "SELECT 1 FROM marks WHERE key = ? AND value = ?"
                pairs += [(patient, other)] * self._tables.writer.read_integer(query, *marks[:2])
        for other in (patient, *others):
            execute(_INSERT_LINK, (digest, patient, other, link.min_version, link.max_version))
        return pairs

    def _check_systems(self, link: Link, patient: bytes, stored_version: bytes) -> None:
        """Two servers may have one id for two patients, who then share no identifier system.

        Only a record's next version may replace all identifiers, such as a temporary one.
        """
        # Without a `versionId`, the start of a version has the counter 0, and its end the greatest.
        counter, stored_counter = map(decode_sequence_number, (link.min_version, stored_version))
        is_next = b"" < stored_version < link.min_version and not 0 < counter <= stored_counter
        tables = self._tables
        marks = {tables.key.digest_hash(i.encode(errors="surrogatepass")) for i in link.systems}
        rows = tables.execute("SELECT value FROM marks WHERE key = ?", (patient,))
        if (stored := {value for (value,) in rows}) and stored.isdisjoint(marks) and not is_next:
            raise ImportRefusedError(
                f"{link.file!r}, {link.position}",
                "another Patient with this id has only identifiers of other systems, and may be "
                "of another server; pass --patient-system URL, with --source NAME and "
                "--note-id-prefix for each server, or --unique-ids once if an id is one patient",
            )
        new_rows = [(patient, mark) for mark in marks - stored]
        tables.writer.execute_many("INSERT INTO marks VALUES (?, ?)", new_rows)

    def drop_omitted_links(self) -> None:
        execute, (_, future_version) = self._tables.execute, read_present_versions()
        for key, versions in self._stated_versions.items():
            rows, version = execute(_SELECT_RECORD, (key,)).fetchall(), max(versions)
            for patient, other, first, last in rows:
                is_ordered = b"" < version < first <= future_version or any(
                    b"" < last < row[2] for row in rows
                )
                if patient == other or (patient, other) in self._stated_links[key] or is_ordered:
                    continue
                marks = [patient + other + item for item in (_DROPPED, _DOUBTFUL)]
                execute("DELETE FROM marks WHERE key = ? AND value IN (?, ?)", (key, *marks))
                execute(
                    "INSERT INTO marks VALUES (?, ?)",
                    (key, marks[bool(last) and (not version or version < first)]),
                )
