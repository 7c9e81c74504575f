"""Releases up to 0.5.0 kept the hashes of a site's list unencrypted, in another table."""

import sqlite3


def read_unkeyed_entries(connection: sqlite3.Connection) -> list[tuple[str, bytes, int, int]]:
    query = "SELECT * FROM withdrawal_entries"
    return connection.execute(query).fetchall() if _has_table(connection) else []


def drop_unkeyed_entries(connection: sqlite3.Connection) -> None:
    """Commits the transaction. Free pages may have copies of the entries, hence VACUUM."""
    if _has_table(connection):
        connection.execute("DROP TABLE withdrawal_entries")
        connection.commit()
        connection.execute("VACUUM")


def _has_table(connection: sqlite3.Connection) -> bool:
    return bool(connection.execute("PRAGMA table_info(withdrawal_entries)").fetchall())
