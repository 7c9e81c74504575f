"""Finds record numbers of one file that differ only in leading zeros, which a store ignores."""

import sqlite3

MAX_BUFFERED_COUNT = 65536


class SpellingCheck:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._positions: dict[tuple[str, str, str], str] = {}
        connection.execute("CREATE TABLE spellings (source, file, number, width, position)")

    def add_number(self, source: str, file: str, patient_id: str, position: str) -> None:
        self._positions[source, file, patient_id] = position
        if len(self._positions) == MAX_BUFFERED_COUNT:
            self._flush_numbers()

    def list_problems(self, source: str) -> list[tuple[str, str, str]]:
        """Return each file of `source` with two spellings, a position in it, and the reason."""
        self._flush_numbers()
        query = """SELECT file, min(position), other FROM (
                SELECT file, min(position) AS position, max(position) AS other FROM (
                    SELECT file, number, position FROM spellings WHERE source = ?
                    GROUP BY file, number, width)
                GROUP BY file, number HAVING count(*) > 1)
            GROUP BY file"""
        reason = (
            "its patient and that of {} differ only in leading zeros; pass --ignore-leading-zeros "
            "once if they are one patient, and otherwise export each number after a letter"
        )
        rows = self._connection.execute(query, (source,))
        return [(file, first, reason.format(other)) for file, first, other in rows]

    def _flush_numbers(self) -> None:
        rows = (
            (source, file, digits.lstrip("0"), len(digits), position)
            for (source, file, patient_id), position in self._positions.items()
            if (digits := patient_id.rpartition("/")[2]).isdigit()
        )
        self._connection.executemany("INSERT INTO spellings VALUES (?, ?, ?, ?, ?)", rows)
        self._positions.clear()
