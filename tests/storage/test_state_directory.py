import os
import sqlite3
import stat
from contextlib import closing
from unittest.mock import Mock

import msgspec
import psutil
import pytest

from parallax_walk.engine.ledger.stored_rows import read_requested_rows
from parallax_walk.errors import ConfigurationError, CorruptDataError, StorageError
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage.encoded_rows import encode_row
from parallax_walk.storage.ledger_reader import read_ledger
from parallax_walk.storage.state_directory import StateDirectory, ensure_store_id
from tests.protocol.chains import create_started_chain

ROWS = [LedgerRow(entry.record, None) for entry in create_started_chain(9).entries]


def list_slots(path):
    return [row.record.slot for row in read_ledger(path)]


def execute_sql(path, statement):
    with closing(sqlite3.connect(path / "state.db")) as database, database:
        database.execute(statement)


def test_state_survives_reopening_and_is_private(tmp_path):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_batch({"key": b"value"}, ROWS)
        store.write_blob("blob", b"weights")
        store_id = store.store_id
    with closing(StateDirectory(tmp_path)) as store:
        assert (store.store_id, store.read_value("key")) == (store_id, b"value")
        assert (store.read_blob("blob"), store.read_rows(1, 100)) == (b"weights", ROWS)
        assert not any(stat.S_IMODE(path.stat().st_mode) & 0o077 for path in tmp_path.rglob("*"))


def test_blobs_are_listed_oldest_first(tmp_path):
    with closing(StateDirectory(tmp_path)) as store:
        for modified_at, name in enumerate("bca"):
            store.write_blob(name, b"weights")
            os.utime(tmp_path / "weights" / name, (modified_at, modified_at))
        assert store.list_blobs() == ["b", "c", "a"]


def test_writes_to_a_read_only_disk_leave_no_file_behind(tmp_path, monkeypatch):
    with closing(StateDirectory(tmp_path)) as store:
        with monkeypatch.context() as patch:
            for function in ("replace", "unlink"):
                patch.setattr(os, function, Mock(side_effect=OSError("read-only file system")))
            for name in "ab":
                with pytest.raises(StorageError, match="read-only"):
                    store.write_blob(name, b"longer weights")
        store.write_blob("c", b"weights")
        assert (store.list_blobs(), store.read_blob("c")) == (["c"], b"weights")


def test_second_opener_is_refused(tmp_path):
    with closing(StateDirectory(tmp_path)), pytest.raises(StorageError, match="in use"):
        StateDirectory(tmp_path)


def test_ledger_end_stops_at_a_gap(tmp_path):
    with closing(StateDirectory(tmp_path)) as store:
        assert store.write_batch({}, ROWS[:2] + ROWS[4:6] + ROWS[8:]) == 2
        assert store.write_batch({}, ROWS[2:4]) == 6
        assert store.skip_ledger_gap(8) == 10


def test_retention_bounds_the_ledger(tmp_path):
    with closing(StateDirectory(tmp_path, ledger_retention_slots=3)) as store:
        for row in ROWS:
            store.write_batch({}, [row])
        assert list_slots(tmp_path) == [8, 9, 10]


def test_retention_passes_a_gap_that_is_never_filled(tmp_path):
    with closing(StateDirectory(tmp_path, ledger_retention_slots=3)) as store:
        for row in ROWS[:1] + ROWS[2:]:
            store.write_batch({}, [row])
        assert (list_slots(tmp_path), store.get_ledger_end()) == ([8, 9, 10], 10)


def test_recovery_replaces_rows_of_older_generations(tmp_path):
    recovery = LedgerRow(ROWS[4].record.replace_fields(generation=1), None)
    with closing(StateDirectory(tmp_path)) as store:
        store.write_batch({}, ROWS)
        store.write_batch({}, [recovery])
        assert store.truncate_ledger(5, 1) == 5
        assert store.read_rows(1, 100) == [*ROWS[:4], recovery]


@pytest.mark.parametrize("damage", ["value", "header"])
def test_damaged_database_is_kept_aside_and_the_site_gets_a_new_store_id(tmp_path, damage):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_batch({"key": b"value"}, [])
        old_store_id = store.store_id
    if damage == "value":
        execute_sql(tmp_path, "UPDATE state SET value = x'00'")
    else:
        (tmp_path / "state.db").write_bytes(b"x" * 8192)
    with closing(StateDirectory(tmp_path)) as store:
        assert store.store_id != old_store_id
        assert store.read_value("key") is None
    assert len(list(tmp_path.glob("corrupt-*/state.db"))) == 1


def test_newer_format_is_refused_and_left_alone(tmp_path):
    ensure_store_id(tmp_path)
    execute_sql(tmp_path, "PRAGMA user_version = 99")
    with pytest.raises(ConfigurationError, match="format 99"):
        StateDirectory(tmp_path)
    assert not list(tmp_path.glob("corrupt-*"))


def test_row_that_is_damaged_while_the_store_is_open_is_withheld_alone(tmp_path):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_batch({}, ROWS)
        # The record and its hash are intact, and the missing certificate has become an empty one.
        damaged = msgspec.msgpack.encode((ROWS[2].record, ((0, 0, 0), ())))
        with closing(sqlite3.connect(tmp_path / "state.db")) as database, database:
            database.execute("UPDATE ledger SET row = ? WHERE slot = 3", (damaged,))
        with pytest.raises(CorruptDataError, match="slot 3 does not match its checksum"):
            store.read_rows(1, 100)
        expected = [encode_row(row) for row in (*ROWS[:2], *ROWS[3:])]
        assert read_requested_rows(store, [range(1, 100)], 100) == expected


def test_database_is_read_in_order_before_sqlite_verifies_it(tmp_path, monkeypatch):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_batch({"large": bytes(4 << 20)}, ())
    read_sizes, connect = [], sqlite3.connect

    def record_read_size(*arguments, **options):
        read_sizes.append(psutil.Process().io_counters().read_chars)
        return connect(*arguments, **options)

    monkeypatch.setattr(sqlite3, "connect", record_read_size)
    read_sizes.append(psutil.Process().io_counters().read_chars)
    StateDirectory(tmp_path).close()
    assert read_sizes[1] - read_sizes[0] >= (tmp_path / "state.db").stat().st_size
