"""Under lookahead, the finished visits of later sites must not wait for a hung one."""

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from tests.simulator.known_violations import check_known_bug_with_seeds, expect_failure
from tests.simulator.scripted import ScriptedSimulation

VISIT_S = 4.0


def measure_waits(visit_count, seed=0):
    """Return for how long each turn of a hung site keeps a finished successor waiting."""
    simulation = ScriptedSimulation(
        10,
        seed,
        lookahead_depth=4,
        walk=WalkSettings(visit_deadline_s=15 * VISIT_S),
        privacy=PrivacySettings(enabled=False),
    )
    simulation.get_visit_s = lambda site: VISIT_S
    simulation.wait_for_saves(30, 200)
    ready_times, proposals = {}, []

    def record_times(time, site, event, fields):
        if event == "early_visit_started":
            ready_times[site] = time + VISIT_S
        elif event == "proposed":
            proposals.append((time, site, ready_times.pop(site, time)))

    simulation.listeners.append(record_times)
    simulation.machines[0].is_trainer_hung = True
    simulation.loop.run_for(visit_count * VISIT_S)
    return [
        passed_at - max(received_at, ready_at)
        for (received_at, _, _), (passed_at, holder, _), (_, _, ready_at) in zip(
            proposals, proposals[1:], proposals[2:], strict=False
        )
        if holder == 0
    ]


def test_holder_passes_while_its_successor_has_a_result():
    waits_s = measure_waits(12)
    assert len(waits_s) >= 3
    assert max(waits_s[:3]) < VISIT_S / 2, waits_s


@expect_failure("the fourth turn protects the share of a slow site, which looks like a hung one")
def test_holder_passes_in_its_fourth_turn_too():
    check_known_bug_with_seeds(lambda seed: max(measure_waits(16, seed)) < VISIT_S / 2, 1)
