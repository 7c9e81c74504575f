"""Staged diffs, their log at the acceptors, and saves without weights, on a simulated clock."""

import msgspec
import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.log import diff_log, lag
from parallax_walk.engine.log.messages import DiffRequest, GapRequest, StagedChunk
from parallax_walk.engine.messages import Propose, WeightsRequest, decode_message
from parallax_walk.engine.visits import committee
from parallax_walk.overlay.router import Envelope
from parallax_walk.protocol import backups, saves
from parallax_walk.protocol.environment import BackupDesign
from parallax_walk.protocol.messages import Commit
from parallax_walk.testbed.simulator import copies
from parallax_walk.testbed.simulator.copies import has_synced_weights
from parallax_walk.testbed.simulator.event_loop import ViolationError
from tests.simulator.scripted import ScriptedSimulation


@pytest.fixture(autouse=True)
def use_rules_of_large_consortia(monkeypatch):
    monkeypatch.setattr(backups, "MAX_FULL_LOG_MEMBER_COUNT", 8)
    monkeypatch.setattr(copies, "MAX_FULL_LOG_MEMBER_COUNT", 8)


class Traffic:
    """Lists each frame's message with its sender and recipient, and drops those of `is_lost`."""

    def __init__(self, simulation):
        self.frames, self.is_lost = [], lambda site, neighbor, message: False
        send_frame = simulation.links.send_frame

        def observe_frame(site, neighbor, frame, priority):
            message = decode_message(msgspec.msgpack.decode(frame, type=Envelope).payload)
            self.frames.append((site, neighbor, message))
            if not self.is_lost(site, neighbor, message):
                send_frame(site, neighbor, frame, priority)

        simulation.links.send_frame = observe_frame

    def list_messages(self, message_type, site=None):
        frames = (item for item in self.frames if site in (None, item[0]))
        return [message for _, _, message in frames if isinstance(message, message_type)]


def create_simulation(site_count=12, depth=6, **options):
    walk = WalkSettings(publish_interval_s=1000.0)
    options = {"parameter_count": 1000, "walk": walk, **options}
    simulation = ScriptedSimulation(site_count, lookahead_depth=depth, **options)
    simulation.wait_for_saves(2 * site_count)
    return simulation


def is_log_current(simulation, site):
    engine = simulation.hosts[site].engine
    step, anchor = simulation.checker.chosen[-1].step, engine.replica.anchor
    return anchor.step == step and engine.weights.is_stored(anchor.weights_hash)


def list_keepers(simulation):
    return [*simulation.list_acceptors(), simulation.checker.chosen[-1].learner]


def list_unsaved_steps(simulation, first_step, last_step):
    saved_steps = {record.step for record in simulation.checker.saved.values()}
    return sorted(set(range(first_step, last_step + 1)) - saved_steps)


def test_receivers_save_every_update_without_its_weights():
    simulation = create_simulation()
    traffic, first_step = Traffic(simulation), simulation.checker.chosen[-1].step
    simulation.wait_for_saves(40)
    assert not list_unsaved_steps(simulation, first_step, first_step + 25)
    assert not traffic.list_messages(WeightsRequest | DiffRequest | GapRequest)
    others = simulation.list_others(list_keepers(simulation))
    record = next(
        x for x in reversed(simulation.checker.saved.values()) if x.next_holder.site in others
    )
    assert not has_synced_weights(
        simulation.machines[record.next_holder.site].disk, record.weights_hash
    )


def test_proposals_stay_short_and_share_certificates_at_a_high_rate():
    simulation = create_simulation(32, depth=31)
    traffic, first_slot = Traffic(simulation), len(simulation.checker.chosen)
    simulation.loop.run_for(1.5)
    slot_count = len(simulation.checker.chosen) - first_slot
    chains = [message.proposal.chain for message in traffic.list_messages(Propose)]
    assert slot_count > 50 and max(chain.uncommitted_count for chain in chains) > 6
    assert max(len(chain.entries) for chain in chains) == 3
    certified = {message.committed.anchor.slot for message in traffic.list_messages(Commit)}
    assert len(certified) < slot_count / 2


def silence_keepers(simulation, count):
    """Make any learner, and `count` acceptors other than the coordinator, keep no log."""
    traffic, sites = Traffic(simulation), sorted(simulation.list_acceptors())[-count:]
    # These acceptors send no checkpoints either, so other sites pass.
    simulation.checker.eligibility.slowness.has_hidden_fault = True
    for site in (*sites, *simulation.list_others(simulation.list_acceptors())):
        simulation.hosts[site].engine.diff_log._is_spare = lambda chain: True
    return traffic


def test_receiver_stores_the_weights_itself_if_only_four_acceptors_have_them():
    # A round's snapshot would be the fifth copy.
    simulation = create_simulation(backup_design=BackupDesign.DIFFS)
    traffic, others = (
        silence_keepers(simulation, 3),
        simulation.list_others(simulation.list_acceptors()),
    )
    step = simulation.checker.chosen[-1].step + 10

    def list_saves():
        saved = simulation.checker.saved.values()
        return [item for item in saved if item.step > step and item.next_holder.site in others]

    # The checker counts the copies of each save.
    assert simulation.loop.run_until(lambda: len(list_saves()) >= 5, 10)
    # A silenced acceptor that has fetched weights for its own save can be the fifth for another.
    assert any(traffic.list_messages(WeightsRequest, x.next_holder.site) for x in list_saves())


def test_checker_finds_a_save_on_four_disks(monkeypatch):
    simulation = create_simulation(backup_design=BackupDesign.DIFFS)
    silence_keepers(simulation, 3)
    monkeypatch.setattr(saves, "WEIGHT_COPY_COUNT", 4)
    with pytest.raises(ViolationError, match="4 disks can rebuild"):
        simulation.loop.run_for(5)


def test_acceptors_fetch_the_records_that_were_lost():
    simulation = create_simulation()
    acceptors, traffic = simulation.list_acceptors(), Traffic(simulation)

    def is_lost(site, neighbor, message):
        if not isinstance(message, Propose) or neighbor not in acceptors[:5]:
            return False
        tail = message.proposal.chain.tail
        return tail.slot % 8 < 2 and site == tail.author and neighbor != tail.next_holder.site

    traffic.is_lost = is_lost
    simulation.wait_for_saves(40, timeout_s=10)
    assert traffic.list_messages(GapRequest)
    assert simulation.checker.chosen[-1].epoch == 0


def test_acceptors_fetch_the_diffs_that_were_lost():
    simulation = create_simulation()
    acceptors, traffic = simulation.list_acceptors(), Traffic(simulation)
    traffic.is_lost = lambda site, neighbor, message: (
        isinstance(message, StagedChunk) and site not in acceptors and neighbor in acceptors[:3]
    )
    simulation.wait_for_saves(40, timeout_s=10)
    assert all(traffic.list_messages(DiffRequest, site) for site in acceptors[:3])
    assert not traffic.list_messages(WeightsRequest)
    simulation.authority.pause_walk()
    assert simulation.loop.run_until(lambda: is_log_current(simulation, acceptors[0]), 3)


def test_token_is_regenerated_soon_if_two_authors_stop_with_their_records():
    # With 8 keepers among 25 sites, every tour has three other sites in a row.
    simulation = create_simulation(25)
    keepers, traffic = {*list_keepers(simulation)}, Traffic(simulation)
    lost_records = {}

    def is_lost(site, neighbor, message):
        if not isinstance(message, Propose):
            return False
        tail = message.proposal.chain.tail
        if len(lost_records) < 2 and tail.slot > max(lost_records, default=0):
            if {tail.author, tail.next_holder.site} & keepers:
                lost_records.clear()
            else:
                lost_records[tail.slot] = tail
        return tail.slot in lost_records and tail.epoch == 0 and neighbor != tail.next_holder.site

    traffic.is_lost = is_lost
    assert simulation.loop.run_until(lambda: len(lost_records) == 2, 5)
    simulation.stop_sites([record.author for record in lost_records.values()])
    assert simulation.loop.run_until(lambda: simulation.checker.chosen[-1].epoch, 2)
    simulation.wait_for_saves(10, timeout_s=3)


@pytest.mark.parametrize("role", ["holder", "collector"])
def test_saves_resume_within_three_seconds_of_a_kill(role):
    simulation = create_simulation(24, depth=20)
    newest = max(simulation.checker.proposed.values(), key=lambda record: record.slot)
    site = newest.next_holder.site if role == "holder" else min(simulation.list_acceptors())
    simulation.stop_sites([site])
    saved = simulation.checker.saved
    assert simulation.loop.run_until(
        lambda: max(x.slot for x in saved.values()) > newest.slot + 8, 3
    )


@pytest.mark.parametrize("has_damage", [False, True])
def test_restarted_acceptor_resumes_its_log(has_damage):
    simulation = create_simulation(7)
    simulation.stop_sites([6])
    if has_damage:
        simulation.machines[6].disk.corrupt_blobs(simulation.random)
    simulation.wait_for_saves(20)
    simulation.start_sites([6])
    assert simulation.loop.run_until(lambda: is_log_current(simulation, 6), 5)
    simulation.stop_sites([0, 1, 2])
    simulation.wait_for_saves(20, timeout_s=10)


def test_logs_are_replayed_after_a_power_loss_at_every_site():
    simulation = create_simulation()
    simulation.cut_power(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
    assert all(
        map(simulation.checker.history.newest.has_retained, simulation.checker.saved.values())
    )


@pytest.mark.parametrize("has_checkpoints_in_memory", [True, False])
def test_disks_stay_bounded(has_checkpoints_in_memory):
    simulation = create_simulation(9, depth=8)
    if not has_checkpoints_in_memory:
        for host in simulation.hosts.values():
            host.engine._distributor._logged.poll = lambda has_requests: None
    counts = []
    for _ in range(6):
        simulation.wait_for_saves(40)
        counts.append(max(len(machine.disk.blobs) for machine in simulation.machines))
    assert max(counts) < 160


def test_weights_near_the_end_of_their_range_are_applied_before_a_vote(monkeypatch):
    simulation = create_simulation()
    monkeypatch.setattr(diff_log, "MAX_DELTA", 0)
    simulation.wait_for_saves(20, timeout_s=10)
    record = simulation.checker.chosen[-1]
    engines = [simulation.hosts[site].engine for site in simulation.list_acceptors()]
    assert sum(engine.weights.get(record.weights_hash) is not None for engine in engines) >= 4
    assert not any(engine.weights.files.has_diff(record.weights_hash) for engine in engines)


def list_term_ends(simulation):
    return [record for record in simulation.checker.chosen[2:] if record.closes_term]


def test_new_acceptor_has_the_weights_before_it_is_named(monkeypatch):
    simulation = create_simulation()
    known_count, learner = len(list_term_ends(simulation)), simulation.checker.chosen[-1].learner
    monkeypatch.setattr(committee, "TERM_DEADLINE_COUNT", 0.1)
    assert simulation.loop.run_until(lambda: len(list_term_ends(simulation)) > known_count, 5)
    record = list_term_ends(simulation)[-1]
    assert {*dict(record.next_acceptors)} - {*dict(record.acceptors)} == {learner}
    assert has_synced_weights(simulation.machines[learner].disk, record.weights_hash)


def cut_off_log(simulation, site):
    Traffic(simulation).is_lost = lambda sender, neighbor, message: (
        (neighbor == site and isinstance(message, StagedChunk))
        or (sender == site and isinstance(message, WeightsRequest))
    )


def test_learner_that_cannot_keep_up_is_not_named(monkeypatch):
    monkeypatch.setattr(lag, "LAG_TIMEOUT_S", 1.0)
    simulation = create_simulation()
    learner, first_slot = simulation.checker.chosen[-1].learner, len(simulation.checker.chosen)
    cut_off_log(simulation, learner)
    simulation.loop.run_for(1.5)
    monkeypatch.setattr(committee, "TERM_DEADLINE_COUNT", 0.1)
    simulation.loop.run_for(5)
    records = simulation.checker.chosen[first_slot:]
    assert any(record.closes_term for record in records)
    assert not any(learner in dict(record.child_acceptors) for record in records)


def test_loss_of_every_acceptors_disk_loses_no_save():
    simulation = create_simulation(24, depth=12)
    acceptors = simulation.list_acceptors()
    simulation.wipe_sites(acceptors)
    simulation.loop.run_for(1)
    simulation.expect_resumption()
    history, saved = simulation.checker.history, simulation.checker.saved
    assert all(map(history.newest.has_retained, saved.values()))


def test_acceptor_that_lags_behind_is_replaced(monkeypatch):
    monkeypatch.setattr(lag, "LAG_TIMEOUT_S", 1.0)
    simulation = create_simulation()
    site = simulation.list_acceptors()[-1]
    cut_off_log(simulation, site)
    assert simulation.loop.run_until(lambda: site not in simulation.list_acceptors(), 8)
    assert simulation.checker.chosen[-1].epoch == 0


def test_coordinator_that_also_lags_without_its_role_is_replaced(monkeypatch):
    monkeypatch.setattr(lag, "LAG_TIMEOUT_S", 1.0)
    simulation = create_simulation()
    engine = simulation.hosts[simulation.list_acceptors()[0]].engine
    site, topology = engine._coordinator.find_coordinator(), engine.context.topology
    cut_off_log(simulation, site)
    assert simulation.loop.run_until(lambda: engine._coordinator.find_coordinator() != site, 2)
    assert not topology.is_impaired(site)
    assert simulation.loop.run_until(lambda: site not in simulation.list_acceptors(), 8)
