"""Files whose names cannot be read at the start are used as soon as they can."""

from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import parse_blob_name
from tests.engine.test_diff_backups import list_lost_steps
from tests.engine.test_diff_log import create_simulation
from tests.engine.test_rebuilds import start_planning, wait_for_plan


class UnreadableSegment:
    """Holds all diffs that `disk` has now."""

    def __init__(self, disk):
        self.is_readable, self.deletion_requests = False, []
        self._names = [name for name in disk.blobs if parse_blob_name(name)[1]]
        disk.list_blobs = lambda: [name for name in disk.blobs if name not in self._names]
        disk.count_unlisted_files = lambda: int(bool(self._names))
        disk.reread_unlisted_files = self._reread

    def _reread(self, deletes_damaged):
        self.deletion_requests.append(deletes_damaged)
        names, self._names = (self._names, []) if self.is_readable else ([], self._names)
        return names


def restart_with_unreadable_segments(simulation, sites):
    simulation.cut_power(sites)
    segments = [UnreadableSegment(simulation.machines[site].disk) for site in sites]
    simulation.start_sites(sites)
    return segments


def test_walk_resumes_after_a_blackout_once_the_segments_can_be_read():
    simulation = create_simulation(4, depth=3)
    segments = restart_with_unreadable_segments(simulation, simulation.sites)
    simulation.loop.run_for(15)
    assert simulation.get_pause(0).cause is PauseCause.NO_WEIGHTS
    assert not any(any(segment.deletion_requests) for segment in segments)
    for segment in segments:
        segment.is_readable = True
    simulation.expect_resumption()
    assert not list_lost_steps(simulation, simulation.checker.saved.values())


def test_recovery_plan_names_the_sites_with_unreadable_segments():
    simulation = create_simulation(4, depth=3)
    restart_with_unreadable_segments(simulation, simulation.sites)
    explanation = wait_for_plan(simulation, start_planning(simulation, 0)).explanation
    assert "cannot read, and may have newer weights: s000, s001, s002, s003." in explanation


def test_damaged_segment_is_deleted_only_after_the_walk_has_gone_beyond_it():
    simulation = create_simulation(5, depth=3)
    (segment,) = restart_with_unreadable_segments(simulation, [4])
    assert simulation.loop.run_until(lambda: any(segment.deletion_requests), 20)
    assert simulation.hosts[4].engine.replica.has_rejoined
