"""A damaged database must either read back exactly or count as a restore of an earlier state."""

import errno
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import Ballot, Certificate, LedgerRow, Signature
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.storage import state_directory
from parallax_walk.storage.state_directory import StateDirectory
from tests.protocol.chains import create_started_chain

DATABASE_FILES = ("state.db", "state.db-wal")
CERTIFICATE = Certificate(Ballot(1, 2, 3), tuple(Signature(site, b"s" * 64) for site in range(5)))
ROWS = [LedgerRow(entry.record, CERTIFICATE) for entry in create_started_chain(39).entries]


def read_contents(store):
    return store.read_value("acceptor"), store.get_ledger_end(), store.read_rows(1, 100)


def flip_bit(data, random):
    offset = random.choice([offset for offset in range(100, len(data)) if data[offset]])
    data[offset] ^= 1 << random.randrange(8)


def overwrite_block(data, random):
    start = 4096 * random.randrange(len(data) // 4096)
    data[start : start + 4096] = random.randbytes(4096)


def truncate_file(data, random):
    del data[random.randrange(len(data)) :]


@pytest.mark.parametrize("damage", [None, flip_bit, overwrite_block, truncate_file])
@pytest.mark.parametrize("name", ["state.db", "state.db-wal"])
def test_site_keeps_its_store_id_only_with_all_of_its_state(tmp_path, name, damage):
    with closing(StateDirectory(tmp_path / "live")) as store:
        store.write_batch({"acceptor": b"first"}, ROWS[:-3])
    stored_values = [None, b"first", *(row.record.hash for row in ROWS[-3:])]
    for seed in range(20):
        directory = shutil.copytree(tmp_path / "live", tmp_path / str(seed))
        with closing(StateDirectory(directory)) as store:
            store.mark_original()
        with closing(StateDirectory(directory)) as store:
            assert store.continuity is Continuity.REBOOTED
            for row in ROWS[-3:]:
                store.write_batch({"acceptor": row.record.hash}, [row])
            old_store_id, expected = store.store_id, read_contents(store)
            # The files of an open database are what a crash leaves.
            files = {item: bytearray((directory / item).read_bytes()) for item in DATABASE_FILES}
        if damage:
            damage(files[name], Random(seed))
        for item, data in files.items():
            (directory / item).write_bytes(data)
        with closing(StateDirectory(directory)) as store:
            value, _, rows = contents = read_contents(store)
            assert damage or store.store_id == old_store_id
            if store.store_id == old_store_id:
                assert contents == expected, seed
            elif store.continuity is Continuity.RESTORED:
                assert value in stored_values, seed
                assert all(row in ROWS for row in rows), seed
            else:
                assert contents == (None, 0, []), seed
            assert store.write_batch({"acceptor": b"next"}, ROWS) == len(ROWS)


def write_state(store, rows):
    for row in rows:
        store.write_batch({"acceptor": row.record.hash, "versions": row.record.hash}, [row])


@pytest.mark.parametrize("omitted_names", [[], ["values-copy"]])
@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("early_names", [DATABASE_FILES, DATABASE_FILES[:1], DATABASE_FILES[1:]])
def test_files_copied_at_different_times_open_with_their_state(
    tmp_path, early_names, has_checkpoint, omitted_names
):
    live = tmp_path / "live"
    with closing(StateDirectory(live)) as store:
        write_state(store, ROWS[:10])
    with closing(StateDirectory(live)) as store:
        write_state(store, ROWS[10:12])
        early_files = {name: (live / name).read_bytes() for name in early_names}
        write_state(store, ROWS[12:-2])
        if has_checkpoint:
            with closing(sqlite3.connect(live / "state.db")) as database:
                database.execute("PRAGMA wal_checkpoint(RESTART)")
        write_state(store, ROWS[-2:])
        # Release 0.4.0 wrote no copy of the values.
        backup = shutil.copytree(live, tmp_path / "backup", ignore=lambda *_: omitted_names)
    for name, data in early_files.items():
        (backup / name).write_bytes(data)
    for _ in range(2):
        with closing(StateDirectory(backup)) as store:
            assert store.continuity is Continuity.RESTORED
            assert store.read_value("versions") in [row.record.hash for row in ROWS[9:]]
            assert store.read_rows(1, 10) == ROWS[:10]


@pytest.mark.parametrize("data", [b"", b"x" * 8192], ids=["empty", "overwritten"])
def test_destroyed_database_keeps_the_versions_and_their_weights(tmp_path, data):
    with closing(StateDirectory(tmp_path)) as store:
        write_state(store, ROWS[:2])
        store.write_blob("version", b"weights")
    (tmp_path / "state.db").write_bytes(data)
    with closing(StateDirectory(tmp_path)) as store:
        assert store.continuity is Continuity.RESTORED
        assert store.read_value("versions") == store.read_value("acceptor") == ROWS[1].record.hash
        assert store.read_blob("version") == b"weights"


@pytest.mark.parametrize("offset", [0, *range(16, 24), 31, 47, 59, *range(60, 64)])
def test_flipped_bit_in_the_header_does_not_stop_the_node(tmp_path, offset):
    with closing(StateDirectory(tmp_path / "intact")) as store:
        write_state(store, ROWS[:1])
    for bit in range(8):
        directory = shutil.copytree(tmp_path / "intact", tmp_path / str(bit))
        data = bytearray((directory / "state.db").read_bytes())
        data[offset] ^= 1 << bit
        (directory / "state.db").write_bytes(data)
        with closing(StateDirectory(directory)) as store:
            assert store.read_value("versions") == ROWS[0].record.hash
            assert store.write_batch({}, ROWS[:2]) == 2


@pytest.mark.parametrize("failure_count", [1, 2])
def test_failed_read_that_sqlite_reports_as_damage_moves_nothing(
    tmp_path, monkeypatch, failure_count
):
    store_id = state_directory.ensure_store_id(tmp_path)
    errors = [sqlite3.DatabaseError("database disk image is malformed")] * failure_count
    with monkeypatch.context() as patch:
        patch.setattr(state_directory, "_verify_database", Mock(side_effect=[*errors, None]))
        if failure_count == 1:
            assert state_directory.ensure_store_id(tmp_path) == store_id
        else:
            patch.setattr(Path, "open", Mock(side_effect=OSError(errno.EIO, "I/O error")))
            with pytest.raises(StorageError, match="I/O error"):
                StateDirectory(tmp_path)
    assert state_directory.ensure_store_id(tmp_path) == store_id


def write_killed_state(directory, rows):
    """Leave `rows` in the write-ahead log, as a killed process does."""
    with closing(StateDirectory(directory)) as store:
        write_state(store, rows)
        files = {name: (directory / name).read_bytes() for name in DATABASE_FILES}
    for name, data in files.items():
        (directory / name).write_bytes(data)


@pytest.mark.parametrize("log_source", ["earlier", "later", "other_store"])
def test_backup_that_is_copied_beside_another_log_opens_whole(tmp_path, log_source):
    backup, target = tmp_path / "backup", tmp_path / "target"
    write_killed_state(backup, ROWS[:10])
    if log_source == "earlier":
        shutil.copytree(backup, target)
    with closing(StateDirectory(backup)) as store:
        write_state(store, ROWS[10:20])
        store.write_batch({"manifest/2": b"manifest"}, [])
        expected = read_contents(store)
    if log_source == "later":
        with closing(StateDirectory(shutil.copytree(backup, target))) as store:
            write_state(store, ROWS[20:30])
        write_killed_state(target, ROWS[30:])
    elif log_source == "other_store":
        write_killed_state(target, ROWS[:30])
    shutil.copytree(backup, target, dirs_exist_ok=True)
    for _ in range(2):
        with closing(StateDirectory(target)) as store:
            assert store.continuity is Continuity.RESTORED
            assert (read_contents(store), store.read_value("manifest/2")) == (expected, b"manifest")


def test_log_that_was_checkpointed_before_a_kill_is_kept(tmp_path):
    store_id = state_directory.ensure_store_id(tmp_path)
    write_killed_state(tmp_path, ROWS[:10])
    log = (tmp_path / "state.db-wal").read_bytes()
    for _ in range(2):
        (tmp_path / "state.db-wal").write_bytes(log)
        with closing(StateDirectory(tmp_path)) as store:
            assert (store.store_id, store.read_rows(1, 100)) == (store_id, ROWS[:10])
