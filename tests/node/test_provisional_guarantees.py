"""The guarantees of many new sites reach all members while the walk is paused."""

from parallax_walk.config.node_config import NodeConfig
from parallax_walk.node.consent import Consent, Enrolment
from parallax_walk.node.enrolment_backup import EnrolmentBackup
from tests.simulator.scripted import ScriptedSimulation

ENROLMENT = Enrolment("", True, 8.0, 1e-7, False)


def enrol_during_pause(simulation):
    """Return the sites that have started on empty disks, which are all but the acceptors."""
    simulation.stop_sites(simulation.list_acceptors()[:4])
    sites = simulation.list_others(simulation.list_acceptors())
    simulation.wipe_sites(sites)
    simulation.start_sites(sites)
    for site in sites:
        consent = Consent(NodeConfig("new"), ENROLMENT)
        EnrolmentBackup(consent, simulation.hosts[site].engine, lambda enrolment: None).start()
    simulation.loop.run_for(5)
    return sites


def count_frames(simulation):
    networks = (simulation.hosts[site].engine.context.network for site in simulation.sites)
    return sum(
        network.get_traffic_counters().get("frames_sent.ProvisionalGuarantee", 0)
        for network in networks
    )


def test_guarantees_reach_all_members_without_a_frame_for_each_pair():
    simulation = ScriptedSimulation(20, link_offsets=(1, 3, 7))
    sites = enrol_during_pause(simulation)
    for host in (host for host in simulation.hosts.values() if host.is_alive):
        entries = host.engine.reservations.stored.table.entries
        for site in sites:
            assert entries[f"s{site:03}"].provisional_guarantee == ENROLMENT.guarantee
    assert count_frames(simulation) < len(sites)


def test_site_of_release_0_6_0_gets_each_guarantee_in_a_message():
    simulation = ScriptedSimulation(12)
    old_site = simulation.list_acceptors()[-1]
    engine = simulation.hosts[old_site].engine
    engine._link_state.advertise(extensions=b"")
    engine._link_state.advertise_extensions = lambda **fields: None
    engine.provisional_guarantees.poll = lambda: None
    sites = enrol_during_pause(simulation)
    entries = engine.reservations.stored.table.entries
    guarantees = [entries[f"s{site:03}"].provisional_guarantee for site in sites]
    assert guarantees == [ENROLMENT.guarantee] * len(sites)
