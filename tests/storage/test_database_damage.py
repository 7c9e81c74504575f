"""A damaged database must either read back exactly or lose its store id."""

import shutil
from contextlib import closing
from random import Random

import pytest

from parallax_walk.protocol.records import Ballot, Certificate, LedgerRow, Signature
from parallax_walk.storage.state_directory import StateDirectory
from tests.protocol.chains import create_started_chain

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


@pytest.mark.parametrize("damage", [flip_bit, overwrite_block, truncate_file])
@pytest.mark.parametrize("name", ["state.db", "state.db-wal"])
def test_site_keeps_its_store_id_only_with_all_of_its_state(tmp_path, name, damage):
    with closing(StateDirectory(tmp_path / "live")) as store:
        store.write_batch({"acceptor": b"first"}, ROWS[:-3])
    with closing(StateDirectory(tmp_path / "live")) as store:
        for row in ROWS[-3:]:
            store.write_batch({"acceptor": row.record.hash}, [row])
        old_store_id, expected = store.store_id, read_contents(store)
        # The copy of an open directory is what a crash leaves.
        shutil.copytree(tmp_path / "live", tmp_path / "crashed")
    for seed in range(20):
        directory = shutil.copytree(tmp_path / "crashed", tmp_path / str(seed))
        data = bytearray((directory / name).read_bytes())
        damage(data, Random(seed))
        (directory / name).write_bytes(data)
        with closing(StateDirectory(directory)) as store:
            is_same_store = store.store_id == old_store_id
            assert read_contents(store) == (expected if is_same_store else (None, 0, [])), seed
            assert store.write_batch({"acceptor": b"next"}, ROWS) == len(ROWS)
    with closing(StateDirectory(tmp_path / "crashed")) as store:
        assert (store.store_id, read_contents(store)) == (old_store_id, expected)
