"""Unnoticed rollbacks lose nothing below the documented limit. Beyond it, the guard must work."""

import pytest

from parallax_walk.protocol import quorums
from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.liveness import wait_for_recovery
from parallax_walk.testbed.simulator.thresholds import (
    get_answer_count,
    get_rollback_limit,
    get_witness_count,
)
from tests.simulator.forked import create_exempt_conflict
from tests.simulator.scripted import ScriptedSimulation

# A deleted `restore-marker`, or a copy of `last-run.*` on another disk, shows an image as a copy.
GUARDED, UNGUARDED = "file_copy_and_reboot", "block_and_reboot"


def test_limit_is_61_of_600_and_never_below_the_quorum_of_a_committee():
    assert get_rollback_limit(600) == 61
    for count in range(1, 2001):
        assert get_rollback_limit(count) >= min(count, 4)
        assert quorums.get_witness_quorum_size(count) == get_witness_count(count)
        assert quorums.get_replacement_quorum_size(count) == get_answer_count(count)


def roll_back_shared_members(site_count, rollback_count, method=UNGUARDED, answer_count=None):
    """The worst case: a bare witness quorum saves, and the fewest of its members answer later."""
    simulation = ScriptedSimulation(site_count)
    acceptors = simulation.list_acceptors()
    sites, count = [*acceptors, *simulation.list_others(acceptors)], get_witness_count(site_count)
    witnesses, stale, images = sites[:count], sites[count:], simulation.create_backups()
    simulation.stop_sites(stale)
    simulation.wait_for_saves(12)
    simulation.cut_power(sites)
    shared = witnesses[: (answer_count or get_answer_count(site_count)) - len(stale)]
    simulation.restore_sites(shared[:rollback_count], images, method)
    simulation.start_sites(stale + shared)
    return simulation


@pytest.mark.parametrize("site_count", [3, 4, 5, 7, 8, 14])
def test_one_rollback_fewer_than_the_limit_loses_nothing(site_count):
    simulation = roll_back_shared_members(site_count, get_rollback_limit(site_count) - 1)
    simulation.loop.run_for(8)
    simulation.start_sites(simulation.sites)
    simulation.expect_no_loss()


def test_images_that_one_answer_fewer_would_trust_wait_for_that_answer():
    simulation = roll_back_shared_members(16, 3, answer_count=get_answer_count(16) - 1)
    assert simulation.expect_pause().cause is PauseCause.NO_EVIDENCE
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()


@pytest.mark.parametrize("site_count", [7, 14])
def test_as_many_rollbacks_as_the_limit_lose_saves_unless_they_are_guarded(site_count):
    limit = get_rollback_limit(site_count)
    simulation = roll_back_shared_members(site_count, limit)
    assert simulation.loop.run_until(lambda: simulation.checker.is_exempt, 20)
    roll_back_shared_members(site_count, limit, GUARDED).expect_pause()


def find_receiver_that_exposes(simulation, image_count):
    """Return the site of the newest save, once its certificate has so many other sites' votes."""
    for _ in range(100):
        simulation.wait_for_saves(1)
        site = next(reversed(simulation.checker.saved.values())).next_holder.site
        states = simulation.hosts[site].engine.replica.writer.list_states()
        voters = [{vote.site for vote in item.committed.certificate.votes} for item in states]
        if all(len(item - {site}) == image_count for item in voters):
            return site
    raise AssertionError(f"no receiver's certificate exposes image_count={image_count} images")


@pytest.mark.parametrize(("site_count", "exposed_count"), [(12, 3), (12, 4), (16, 4)])
def test_one_reachable_disk_that_has_the_saves_outweighs_images_of_all_others(
    site_count, exposed_count
):
    simulation = ScriptedSimulation(site_count)
    images = simulation.create_backups()
    simulation.wait_for_saves(7)
    intact = find_receiver_that_exposes(simulation, exposed_count)
    simulation.cut_power(simulation.sites)
    simulation.restore_sites(simulation.list_others([intact]), images, UNGUARDED)
    simulation.machines[intact].disk_slowdown = 30
    simulation.start_sites(simulation.sites)
    if site_count - exposed_count < get_answer_count(site_count):
        assert not simulation.expect_recovery()
    else:
        simulation.wait_for_saves(3, timeout_s=30)
        assert simulation.manifest.generation == 0
    assert simulation.event_counts["restore_detected"] == exposed_count
    assert not simulation.checker.exemption_count
    assert all(
        map(simulation.checker.history.newest.has_retained, simulation.checker.saved.values())
    )


def restore_every_disk(guarded_count):
    """Return the simulation, the published step before the restore, and the later stock reads."""
    simulation, steps = ScriptedSimulation(12), []
    images = simulation.create_backups()
    simulation.wait_for_saves(30)
    published_step = simulation.checker.history.witnessed.published.step
    simulation.restore_sites(simulation.sites[:guarded_count], images, GUARDED)
    simulation.restore_sites(simulation.sites[guarded_count:], images, UNGUARDED)
    simulation.start_sites(simulation.sites)

    def record_read(now, site, event, fields):
        if event == "read" and fields["min_step"] is None:
            steps.append(fields["step"])

    simulation.listeners.append(record_read)
    return simulation, published_step, steps


def test_images_of_every_disk_are_an_earlier_blackout():
    simulation, published_step, steps = restore_every_disk(guarded_count=0)
    simulation.loop.run_for(15)
    assert simulation.checker.is_exempt
    assert min(steps) < published_step


@pytest.mark.parametrize("guarded_count", [12 - get_answer_count(12) + 1, 12])
def test_guarded_images_of_every_disk_pause_the_walk_and_serve_no_older_step(guarded_count):
    simulation, published_step, steps = restore_every_disk(guarded_count)
    assert simulation.expect_recovery()
    simulation.loop.run_for(5)
    assert min(steps) >= published_step


def test_return_of_a_disk_with_the_lost_saves_stops_all_sites():
    simulation = create_exempt_conflict(14, link_offsets=(1, 3))
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(10)
    pauses = map(simulation.get_pause, simulation.sites)
    assert all(pause and pause.cause is PauseCause.FORK for pause in pauses), "a site did not stop"
    read_count = simulation.event_counts["read"]
    simulation.loop.run_for(5)
    assert simulation.event_counts["read"] == read_count


class EnrolledSimulation(ScriptedSimulation):
    def start(self):
        self.enrolment_images = self.create_backups()
        super().start()

    def restore_others(self, intact):
        """Require the enrolment images of all other sites to wait for `intact`, and start it."""
        others = self.list_others([intact])
        self.stop_sites([intact])
        self.restore_sites(others, self.enrolment_images, UNGUARDED)
        self.start_sites(others)
        assert self.expect_pause().sites == (intact,)
        self.start_site(intact)


@pytest.mark.parametrize("site_count", [7, 14])
def test_enrolment_images_of_a_majority_wait_for_the_member_that_has_the_saves(site_count):
    simulation = EnrolledSimulation(site_count)
    founders = dict(simulation.manifest.genesis.child_acceptors)
    intact = min(simulation.sites, key=founders.__contains__)
    simulation.restore_others(intact)
    # It need not have the weights, and the walk then pauses and names their loss.
    wait_for_recovery(simulation, set())
    assert not simulation.checker.is_exempt


@pytest.mark.parametrize("site_count", [7, 14])
def test_enrolment_images_of_all_sites_but_the_last_receiver_lose_nothing(site_count):
    simulation = EnrolledSimulation(site_count)
    intact = next(reversed(simulation.checker.saved.values())).next_holder.site
    simulation.restore_others(intact)
    simulation.expect_no_loss()
