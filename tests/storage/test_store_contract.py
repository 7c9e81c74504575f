"""The simulated disk must behave as the state directory does, or the simulator proves nothing."""

import shutil
import time
from contextlib import closing
from random import Random

import pytest

from parallax_walk.errors import StorageError
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.machine import Machine
from tests.protocol.chains import create_started_chain

SLOT_COUNT = 20
RECORDS = [entry.record for entry in create_started_chain(SLOT_COUNT - 1).entries]


def draw_call(random):
    """Return the name and the arguments of a `Store` method."""
    slot, generation, name = random.randint(1, SLOT_COUNT), random.randrange(3), random.choice("ab")
    rows = [
        LedgerRow(record.replace_fields(generation=random.randrange(3)), None)
        for record in random.sample(RECORDS, random.randrange(4))
    ]
    return random.choice(
        [
            *3 * [("write_batch", {name: random.randbytes(4)}, rows)],
            ("read_value", name),
            ("read_rows", slot, random.randrange(5)),
            ("read_encoded_rows", slot, random.randrange(5)),
            ("find_ledger_gaps", range(slot, random.randint(1, SLOT_COUNT + 3))),
            ("skip_ledger_gap", slot),
            ("truncate_ledger", slot, generation),
            ("delete_rows", [slot, slot + 2]),
            ("write_blob", name, random.randbytes(4)),
            ("read_blob", name),
            ("delete_blobs", [name]),
        ]
    )


def call_store(store, method, *arguments):
    try:
        result = getattr(store, method)(*arguments)
    except StorageError:
        result = StorageError
    return result, store.get_ledger_end(), store.read_rows(1, SLOT_COUNT), set(store.list_blobs())


@pytest.mark.parametrize("retention_slots", [None, 8])
@pytest.mark.parametrize("seed", range(3))
def test_same_calls_give_same_results_across_crashes(tmp_path, seed, retention_slots):
    random, simulated = Random(seed), SimulatedDisk(1, retention_slots)
    for _ in range(5):
        with closing(StateDirectory(tmp_path, retention_slots)) as real:
            for _ in range(30):
                call = draw_call(random)
                assert call_store(simulated, *call) == call_store(real, *call), call
                simulated.sync()
        simulated.lose_unsynced_writes(random)


@pytest.mark.parametrize("seed", range(4))
def test_same_restarts_reboots_and_file_copies_give_the_same_continuity(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path / "run"))
    random, machine, path = Random(seed), Machine(0, SimulatedDisk(1), 1.0), tmp_path / "state"
    backups = []
    for index in range(12):
        with closing(StateDirectory(path)) as real:
            assert real.continuity is machine.disk.continuity
            for store in (real, machine.disk):
                store.write_batch({"run": b"%d" % index}, [])
                store.mark_continuous()
            machine.disk.sync()
        backups.append((machine.disk.create_backup(), shutil.copytree(path, tmp_path / str(index))))
        if random.random() < 0.25:
            machine.wipe_disk(SimulatedDisk(2 + index), now=0)
            shutil.rmtree(path)
        elif random.random() < 0.6:
            simulated_backup, real_backup = random.choice(backups[-3:])
            machine.restore_disk(simulated_backup, is_file_copy=True, now=0)
            # File times advance with the kernel's tick.
            time.sleep(0.02)
            shutil.rmtree(path)
            shutil.copytree(real_backup, path)
        if random.random() < 0.5:
            machine.reboot()
            shutil.rmtree(tmp_path / "run")
