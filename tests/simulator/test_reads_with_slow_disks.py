"""Reads without `min_step` while every operation of every disk takes seconds."""

from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

# An operation then takes 4 s on average.
DISK_SLOWDOWN = 1250


@expect_failure("the read leases expire, because the rounds that renew them wait for writes")
def test_reads_are_answered_while_all_disks_are_slow():
    simulation = ScriptedSimulation(20, link_offsets=(1, 3, 7), lookahead_depth=4)
    for machine in simulation.machines:
        machine.disk_slowdown = DISK_SLOWDOWN
    causes = []
    simulation.listeners.append(
        lambda now, site, event, fields: event == "read_refused" and causes.append(fields["cause"])
    )
    simulation.loop.run_for(45)
    for machine in simulation.machines:
        machine.disk_slowdown = 1
    simulation.wait_for_saves(3)
    check_known_bug(not any("did not confirm" in cause for cause in causes), len(causes))
