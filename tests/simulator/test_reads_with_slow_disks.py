"""Reads without `min_step` while every operation of every disk takes seconds."""

from tests.simulator.known_violations import check_known_bug, expect_failure
from tests.simulator.scripted import ScriptedSimulation

# An operation then takes 4 s on average.
DISK_SLOWDOWN = 1250


def list_refusals(simulation, duration_s):
    """Return the causes of the reads that are refused while the disks are slow."""
    for machine in simulation.machines:
        machine.disk_slowdown = DISK_SLOWDOWN
    causes = []
    simulation.listeners.append(
        lambda now, site, event, fields: event == "read_refused" and causes.append(fields["cause"])
    )
    simulation.loop.run_for(duration_s)
    for machine in simulation.machines:
        machine.disk_slowdown = 1
    simulation.wait_for_saves(3)
    return causes


def test_reads_are_answered_while_all_disks_are_slow():
    simulation = ScriptedSimulation(20, link_offsets=(1, 3, 7), lookahead_depth=4)
    assert not list_refusals(simulation, 45)


@expect_failure("a read waits until an accepted publication is witnessed, which takes two writes")
def test_reads_are_answered_while_slow_disks_store_a_publication():
    simulation = ScriptedSimulation(20, link_offsets=(1, 3, 7), lookahead_depth=4)
    replica = simulation.hosts[simulation.list_acceptors()[0]].engine.replica
    while replica.latest.chain.tail.published == replica.anchor.published:
        assert simulation.loop.now < 60
        simulation.loop.run_for(0.002)
    check_known_bug(not (causes := list_refusals(simulation, 15)), len(causes))
