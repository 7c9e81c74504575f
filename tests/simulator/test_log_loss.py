"""With 17 to 21 members, the disks outside the log are a majority, but no replacement quorum."""

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.protocol import replacement
from parallax_walk.status import PauseCause
from parallax_walk.testbed.simulator.copies import list_log_sites
from tests.simulator.scripted import ScriptedSimulation


def wipe_log(site_count):
    """Return a simulation, and its eight log sites, which are stopped and have empty disks."""
    simulation = ScriptedSimulation(
        site_count, link_offsets=(1, 2, 3, 5), lookahead_depth=3, walk=WalkSettings()
    )
    simulation.get_visit_s = lambda site: 1.5
    simulation.wait_for_saves(10)
    history = simulation.checker.history
    assert simulation.loop.run_until(lambda: len(list_log_sites(history.witnessed)) == 8, 10)
    sites = sorted(list_log_sites(history.witnessed))
    simulation.wipe_sites(sites)
    return simulation, sites


@pytest.mark.parametrize("site_count", [17, 18, 21])
def test_walk_resumes_without_an_operator_once_every_wiped_site_runs(site_count):
    simulation, sites = wipe_log(site_count)
    saved = list(simulation.checker.saved.values())
    simulation.start_sites(sites[1:])
    pause = simulation.expect_pause(10)
    assert (pause.cause, pause.sites) == (PauseCause.NO_EVIDENCE, (sites[0],))
    assert "`parallax recover` only if they are gone for good" in pause.reason
    simulation.start_sites(sites[:1])
    simulation.expect_resumption()
    assert all(map(simulation.checker.history.newest.has_retained, saved))


def test_survivor_that_may_be_a_disk_image_does_not_complete_the_majority():
    simulation, sites = wipe_log(17)
    survivors = simulation.list_others(sites)
    simulation.cut_power(survivors[:1])
    simulation.start_sites([survivors[0], *sites])
    assert not simulation.expect_recovery()


def test_promise_of_release_0_6_0_does_not_count_for_the_rejoined_majority(monkeypatch):
    simulation, sites = wipe_log(21)
    create_reply, old_site = replacement._create_reply, simulation.list_others(sites)[-1]

    def create_old_reply(state, *arguments):
        reply, no_sites = create_reply(state, *arguments), frozenset()
        is_old = state.holder.site == old_site
        return (
            replace(reply, rejoined_sites=no_sites, round_ending_sites=no_sites)
            if is_old
            else reply
        )

    monkeypatch.setattr(replacement, "_create_reply", create_old_reply)
    simulation.start_sites(sites)
    simulation.loop.run_for(15)
    assert not simulation.event_counts["committee_replaced"]
    assert simulation.get_pause(old_site).cause is PauseCause.NEEDS_RECOVERY
