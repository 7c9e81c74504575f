"""The engine's part of safety: outputs wait for their write, and a restart reads it back."""

import pytest
from msgspec.structs import replace

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.elected_records import create_elected_entry
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.messages import AncestryRequest
from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import StorageError
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.environment import Process
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.inputs import InstallManifest
from parallax_walk.protocol.outputs import AcknowledgeSave
from parallax_walk.protocol.records import Ballot, Kind, LedgerRow, Visit
from parallax_walk.protocol.rejoin import MAX_FORMER_ID_COUNT, Identity
from parallax_walk.protocol.state import Candidacy, PendingSave
from parallax_walk.protocol.versions import Version
from parallax_walk.storage.layout import IDENTITY_KEY, MANIFEST_KEY
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation


class ManualSite:
    """An engine that is never polled, and whose writes complete when the test says so."""

    def __init__(self):
        self.simulation = Simulation(replace(draw_schedule(3, 7), faults=()))
        self.simulation.start()
        self.host = self.simulation.hosts[0]
        self.disk, self.writes, self.calls = self.host.store, [], []
        self.disk.observe_batch = lambda values, rows: rows
        self.host.run_io = lambda function, callback: self.writes.append((function, callback))
        self.signed_manifest = self.host.engine.manifests.signed_manifest
        self.restart()

    def restart(self):
        self.writes.clear()
        self.host.boot_id += 1
        self.engine = SiteEngine(
            self.host, self.host.engine.context.get_site_id(0), self.signed_manifest
        )
        self.replica: Replica = self.engine.replica
        self.writer = self.replica.writer
        self.engine.start()

    def finish_write(self, error=None):
        ((function, callback),) = self.writes
        self.writes.clear()
        result = error or function()
        self.disk.sync()
        callback(result)

    def change_state(self, **changes):
        self.replica.state = replace(self.replica.state, **changes)
        self.writer.set_state(self.replica.state)

    def wait_for_write(self, name):
        self.writer.call_when_stored(lambda: self.calls.append(name))

    def advance_time(self, duration_s):
        self.simulation.loop.now += duration_s
        self.writer.poll()

    def create_chain(self, name):
        changes = {"weights_hash": name, "staged": Version(1, name + b" staged", 0)}
        entry = create_child(self.replica.anchor, Kind.UPDATE, 0, b"", **changes)
        return self.replica.committed.append_entry(entry)

    def create_change(self, field):
        state, chain = self.replica.state, self.create_chain(b"new")
        row = LedgerRow(chain.tail, None)
        return {
            "acceptor": replace(state.acceptor, promised_ballot=Ballot(5, 1, 1)),
            "identity": Identity(state.identity.voter_id, (7,)),
            "authored": Proposal(Ballot(5, 0, 1), chain),
            "fork": Fork(row, row),
        }[field]


@pytest.fixture
def site():
    site = ManualSite()
    site.finish_write()
    return site


@pytest.mark.parametrize("field", ["acceptor", "identity", "authored", "fork"])
def test_callback_waits_for_a_change_that_a_restart_then_finds(site, field):
    site.host.log_event = lambda event: None
    site.wait_for_write("idle")
    site.change_state(**{field: (value := site.create_change(field))})
    site.wait_for_write("changed")
    assert site.calls == ["idle"]
    site.finish_write()
    assert (site.calls, site.writes) == (["idle", "changed"], [])
    site.restart()
    assert getattr(site.replica.state, field) == value


@pytest.mark.parametrize("field", ["acceptor", "identity", "authored", "fork"])
def test_only_the_acceptor_state_is_written_lazily(site, field):
    site.change_state(**{field: site.create_change(field)})
    site.advance_time(0)
    assert len(site.writes) == (field != "acceptor")
    site.advance_time(1.1 * timeouts.LAZY_WRITE_INTERVAL_S)
    assert len(site.writes) == 1


def test_change_during_a_write_waits_for_the_next_write(site):
    site.writer.set_value("first", b"1")
    site.wait_for_write("first")
    site.wait_for_write("same write")
    site.finish_write()
    site.writer.set_value("second", b"2")
    site.wait_for_write("second")
    site.change_state(acceptor=site.create_change("acceptor"))
    site.wait_for_write("state")
    assert not site.writer.is_value_stored("second")
    site.finish_write()
    assert (site.calls, site.writer.is_value_stored("second")) == (
        ["first", "same write", "second"],
        True,
    )
    site.finish_write()
    assert site.calls[3:] == ["state"]


def test_failed_write_is_repeated_whole_before_its_callback(site):
    row = LedgerRow(site.create_chain(b"new").tail, None)
    site.writer.add_rows([row])
    site.wait_for_write("row")
    site.finish_write(StorageError("full"))
    site.writer.set_value("key", b"old")
    site.advance_time(1.1 * timeouts.WRITE_RETRY_INTERVAL_S)
    site.writer.set_value("key", b"new")
    site.writer.set_value("other", b"value")
    site.finish_write(StorageError("full"))
    site.advance_time(1.1 * timeouts.WRITE_RETRY_INTERVAL_S)
    site.finish_write(StorageError("full"))
    assert not (
        site.calls or site.writer.is_value_stored("key") or site.replica.environment.can_write
    )
    site.advance_time(1.1 * timeouts.WRITE_RETRY_INTERVAL_S)
    site.finish_write()
    assert (site.calls, site.disk.rows, site.writer.ledger_end) == (["row"], {1: row}, 1)
    assert (site.disk.values["key"], site.disk.values["other"]) == (b"new", b"value")
    assert site.replica.environment.can_write


def test_new_voter_id_is_advertised_and_the_disk_marked_only_after_the_first_write(site):
    old_id = site.replica.advertised_voter_id
    site.restart()
    assert site.replica.advertised_voter_id == old_id
    old_identity = site.disk.values[IDENTITY_KEY]
    site.disk.counter.values = None
    site.restart()
    site.finish_write(StorageError("full"))
    assert site.replica.environment.get_process(0) == Process(site.host.boot_id, 0)
    assert site.disk.counter.values is None
    site.advance_time(1.1 * timeouts.WRITE_RETRY_INTERVAL_S)
    site.finish_write()
    assert site.replica.advertised_voter_id == site.host.boot_id
    assert site.disk.values[IDENTITY_KEY] != old_identity


def test_empty_disk_has_lost_state_and_one_without_an_identity_has_not(site):
    assert site.replica.state.identity.has_lost_state
    site.change_state(
        acceptor=replace(site.replica.state.acceptor, chain=site.create_chain(b"new"))
    )
    site.wait_for_write("accepted")
    site.finish_write()
    del site.disk.values[IDENTITY_KEY]
    site.restart()
    assert site.replica.state.identity == Identity(site.disk.store_id)
    assert site.replica.state.acceptor.accepted_position == (0, 1)


def test_generation_counts_as_stored_only_with_its_manifest(site):
    site.writer.set_value(MANIFEST_KEY, site.signed_manifest)
    site.replica.apply_input(InstallManifest(1, None))
    site.wait_for_write("manifest")
    assert site.replica.environment.stored_generation == 0
    site.finish_write()
    assert site.replica.environment.stored_generation == 1


def test_configured_generation_fences_at_once_and_counts_as_stored_after_the_first_write(site):
    manifest = replace(site.simulation.manifest, generation=1)
    site.host.verify_manifest = lambda signed_manifest: manifest
    site.restart()
    assert (site.replica.state.is_fenced, site.replica.environment.stored_generation) == (True, 0)
    site.finish_write()
    assert site.replica.environment.stored_generation == 1


def test_weights_of_every_state_that_a_restart_can_find_stay_pinned(site):
    names = [b"stored", b"writing", b"queued"]
    for name in names:
        site.change_state(
            acceptor=replace(site.replica.state.acceptor, chain=site.create_chain(name))
        )
        site.wait_for_write(name)
        if name == b"stored":
            site.finish_write()
    save = PendingSave(site.create_chain(b"unacknowledged").entries[-1], True)
    site.change_state(pending_saves={b"": save})
    expected = {site.replica.anchor.weights_hash, b"unacknowledged", b"queued staged", *names}
    assert expected <= set(site.replica.get_pinned_hashes())


def test_site_without_a_majority_is_reported_as_such(site):
    environment = site.replica.environment
    assert not environment.is_connected
    assert not environment.has_stored_weights(b"unknown")


def test_conflicting_manifest_disconnects_a_running_site():
    simulation = Simulation(replace(draw_schedule(3, 7), faults=()))
    simulation.start()
    engine = simulation.hosts[0].engine
    assert simulation.loop.run_until(lambda: engine.replica.is_active, 10)
    engine.context.manifest_conflict = "two histories"
    assert not engine.replica.is_active


def request_ancestry(site, slot):
    """Return a list that receives the slots of each reply's rows."""
    replies, network = [], site.engine.context.network
    network.send = lambda _, reply: replies.append([r.record.slot for r in reply.rows])
    network._dispatch(1, AncestryRequest(slot))
    return replies


def commit_records(site, count):
    site.advance_time(2 * timeouts.WRITE_TIMEOUT_S)
    for _ in range(count):
        site.replica.apply_input(InstallManifest(0, site.create_chain(b"new").entries[-1]))


@pytest.mark.parametrize(("slot", "expected_slots"), [(1, [1, 2, 3]), (3, [3])])
def test_ancestry_reply_includes_the_rows_that_were_not_written_yet(site, slot, expected_slots):
    commit_records(site, 3)
    site.wait_for_write("rows")
    site.advance_time(timeouts.WRITE_TIMEOUT_S / 2)
    replies = request_ancestry(site, slot)
    site.finish_write()
    site.finish_write()
    assert replies == [expected_slots]


def test_idle_full_damaged_and_hung_disks_all_answer_an_ancestry_request(site):
    commit_records(site, 1)
    site.wait_for_write("rows")
    site.finish_write()
    site.advance_time(2 * timeouts.WRITE_TIMEOUT_S)
    for error, expected in ((None, [[1]]), (StorageError("damaged"), [[]])):
        replies = request_ancestry(site, 1)
        site.finish_write(error)
        assert replies == expected
    site.writer.set_value("key", b"value")
    site.wait_for_write("value")
    site.finish_write(StorageError("full"))
    replies = request_ancestry(site, 1)
    site.finish_write()
    assert replies == [[1]]
    site.advance_time(2 * timeouts.WRITE_RETRY_INTERVAL_S)
    site.advance_time(2 * timeouts.WRITE_TIMEOUT_S)
    assert request_ancestry(site, 1) == [[]]


@pytest.mark.parametrize("has_fork", [False, True])
def test_recovery_after_a_fork_alarm_is_known_to_have_left_a_history(site, has_fork):
    site.host.log_event = lambda event: None
    assert site.replica.has_left_fork is False
    if has_fork:
        site.change_state(fork=site.create_change("fork"))
    recovery = create_child(site.replica.anchor, Kind.RECOVER, 0, b"", generation=1)
    site.replica.apply_input(InstallManifest(1, recovery))
    commit_records(site, 1)
    assert site.replica.has_left_fork == has_fork


def test_saved_event_names_the_acknowledged_record(site):
    logged = []
    site.host.log_event = logged.append
    visit = Visit(0, 3, 4, 0.5, 2.5, None)
    entry = create_child(site.replica.anchor, Kind.UPDATE, 2, b"", visit=visit, epoch=7, step=9)
    site.replica._handle_outputs([AcknowledgeSave(entry)])
    (event,) = logged
    assert (event.slot, event.epoch, event.step) == (1, 7, 9)
    assert (event.author, event.weights_hash) == (
        site.engine.context.get_site_id(2),
        entry.record.weights_hash.hex(),
    )
    assert (event.step_count, event.planned_step_count, event.train_s, event.loss) == (
        3,
        4,
        0.5,
        2.5,
    )


@pytest.mark.parametrize("parent_serial", [0, 9])
def test_elected_record_lowers_neither_the_manifest_serial_nor_the_walk_time(parent_serial):
    simulation = Simulation(replace(draw_schedule(3, 7), faults=()))
    simulation.start()
    engine = simulation.hosts[0].engine
    assert simulation.loop.run_until(lambda: engine.replica.anchor.next_holder, 10)
    chain = engine.replica.committed
    parent = create_child(
        chain.tail, Kind.SKIP, 0, chain.entries[0].walk_state, manifest_serial=parent_serial
    )
    entry, _ = create_elected_entry(
        engine.context, chain.append_entry(parent), Candidacy(Ballot(9, 0, 1), None), (), 2.0
    )
    assert entry.record.manifest_serial == max(parent_serial, simulation.manifest.serial)
    assert entry.record.walk_time_ms == parent.record.walk_time_ms + 2000


def test_fork_that_the_ledger_reports_fences_the_site(site):
    site.host.log_event = lambda event: None
    site.replica.report_fork(
        *(LedgerRow(site.create_chain(name).tail, None) for name in (b"a", b"b"))
    )
    assert site.replica.state.is_fenced


def test_voter_id_that_the_committee_names_outlives_any_number_of_reboots(site):
    site.host.log_event = lambda event: None
    named_id = dict(site.replica.anchor.child_acceptors)[0]
    site.change_state(identity=Identity(1, (named_id, *range(2, 2 * MAX_FORMER_ID_COUNT))))
    site.wait_for_write("identity")
    site.finish_write()
    site.disk.counter.values = None
    site.restart()
    assert named_id in site.replica.state.identity.former_ids
