"""Engine bugs that fault schedules found, reduced so that they do not depend on a seed."""

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.overlay.topology import Advertisement, Topology
from parallax_walk.protocol.chain import Proposal
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.inputs import InstallManifest
from parallax_walk.protocol.records import Ballot, Kind
from parallax_walk.protocol.state import observe_proposal
from parallax_walk.protocol.versions import Version
from parallax_walk.testbed.simulator.liveness import check_liveness
from parallax_walk.testbed.simulator.schedule import draw_schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.walk.static_view import create_static_view
from tests.simulator.scripted import ScriptedSimulation


def create_simulation(site_count):
    simulation = Simulation(
        replace(draw_schedule(3, site_count), faults=(), container_sites=frozenset())
    )
    simulation.start()
    return simulation


def create_detached_engine():
    """Return an engine that does not run, and whose commits the checker does not see."""
    engine = create_simulation(7).hosts[0].engine
    engine.replica._commit_listeners.pop()
    return engine


def commit_entry(replica, entry):
    """A manifest commits its record without a certificate."""
    replica.apply_input(InstallManifest(0, entry))


def test_children_of_a_losing_closing_record_are_not_committed():
    replica = create_detached_engine().replica
    committed_records = []
    replica.add_commit_listener(committed_records.extend)

    def create_branch(ballot):
        chain = replica.committed
        for kind, changes in [
            (Kind.REGENERATE, {"ballot": ballot}),
            (Kind.SKIP, {"next_acceptors": chain.anchor.child_acceptors}),
            (Kind.SKIP, {}),
        ]:
            chain = chain.append_entry(create_child(chain.tail, kind, ballot.site, b"", **changes))
        return chain

    losing, winning = create_branch(Ballot(1, 1, 1)), create_branch(Ballot(2, 2, 2))
    replica.state = observe_proposal(replica.state, Proposal(Ballot(1, 1, 1), losing))
    anchor = create_child(winning.tail, Kind.SKIP, 2, b"")
    commit_entry(replica, anchor)
    assert committed_records == [anchor.record]


def test_version_that_was_staged_and_replaced_is_never_served():
    engine = create_detached_engine()
    abandoned, published = Version(1, b"abandoned", 0), Version(2, b"published", 0)
    first = create_child(engine.replica.anchor, Kind.UPDATE, 0, b"", staged=abandoned)
    commit_entry(engine.replica, first)
    engine.publisher.archive.versions = [abandoned]
    second = create_child(first.record, Kind.UPDATE, 0, b"", staged=published, published=published)
    commit_entry(engine.replica, second)
    assert engine.publisher.list_published() == []


def test_site_behind_full_disks_gets_versions_and_the_ledger():
    simulation = create_simulation(30)
    simulation.loop.run_for(3)
    acceptors = dict(simulation.checker.chosen[-1].child_acceptors)
    endpoints = simulation.links.endpoints
    site = min(range(30), key=lambda site: len(acceptors.keys() & {site, *endpoints[site]}))
    for neighbor in endpoints[site]:
        simulation.machines[neighbor].disk.is_full = True
    simulation.loop.run_for(12)
    # The route decides how many slow visits lie between the first staging and its publication.
    chosen = simulation.checker.chosen
    assert chosen[-1].staged.step > 0
    slot = chosen[-1].slot
    simulation.loop.run_until(lambda: chosen[-1].published.step or chosen[-1].slot > slot + 2, 10)
    published = chosen[-1].published
    assert check_liveness(simulation, set(endpoints[site]))
    assert simulation.hosts[site].engine.publisher.list_published()[-1].step >= published.step > 0


def test_permanent_acceptor_behind_full_disks_gets_the_ledger():
    simulation = create_simulation(10)
    endpoints = simulation.links.endpoints
    site = min(range(10), key=lambda site: len(endpoints[site]))
    for full_site in [site, *endpoints[site]]:
        simulation.machines[full_site].disk.is_full = True
        simulation.loop.run_for(3)
    simulation.machines[site].disk.is_full = False
    simulation.loop.run_for(5)
    assert site in dict(simulation.checker.chosen[-1].child_acceptors)
    assert check_liveness(simulation, set(endpoints[site]))


def test_ledger_keeps_up_with_route_placement():
    schedule = draw_schedule(0, 100)
    scenario = replace(schedule.scenario, train_ms=20)
    walk = replace(schedule.walk, policy="sweep", placement="route", publish_interval_s=100)
    simulation = Simulation(replace(schedule, scenario=scenario, walk=walk, faults=()))
    simulation.start()
    simulation.loop.run_for(15)
    slot = simulation.checker.chosen[-1].slot
    for machine in simulation.machines:
        machine.is_trainer_hung = True
    simulation.loop.run_for(25)
    assert max(machine.disk.ledger_end for machine in simulation.machines) >= slot


def test_topology_digests_differ_if_each_side_missed_one_advertisement():
    view = create_static_view(create_simulation(7).manifest)
    first, second = Topology(0, view), Topology(1, view)
    older = [Advertisement(site, 1, 5, 5, (0, 0)) for site in (0, 1)]
    newer = [replace(advertisement, sequence=2) for advertisement in older]
    for topology, own in zip((first, second), newer, strict=True):
        for advertisement in (*older, own):
            topology.merge(advertisement)
    assert first.digest != second.digest
    first.merge(newer[1])
    second.merge(newer[0])
    assert first.digest == second.digest


def test_lost_advertisement_is_resent_while_another_site_keeps_restarting():
    simulation = create_simulation(9)
    simulation.loop.run_for(5)
    owner = simulation.hosts[0].engine
    topologies = {site: host.engine.context.topology for site, host in simulation.hosts.items()}
    # The owner stores a newer advertisement that reaches none of its neighbors.
    current = topologies[0].advertisements[0]
    owner.context.topology.merge(replace(current, sequence=current.sequence + 1000))
    flapping_site = next(site for site in range(1, 9) if site not in current.neighbors)
    for _ in range(10):
        simulation.stop_site(flapping_site, is_silent=False)
        simulation.start_site(flapping_site)
        simulation.loop.run_for(2)
    assert all(topologies[site].advertisements[0].sequence > 1000 for site in current.neighbors)


def test_simple_walk_leaves_a_cluster_of_hung_trainers():
    walk = WalkSettings(policy="simple", visit_deadline_s=6.0)
    simulation = ScriptedSimulation(14, link_offsets=(1, 2), walk=walk)
    holder = simulation.checker.chosen[-1].next_holder.site
    for offset in range(-2, 3):
        simulation.machines[(holder + offset) % 14].is_trainer_hung = True
    while simulation.loop.now < 200:
        simulation.wait_for_saves(1, timeout_s=45)


def test_record_whose_only_copy_is_damaged_does_not_stop_a_quorum_beside_two_wiped_acceptors():
    simulation = ScriptedSimulation(7)
    for machine in simulation.machines[1:]:
        machine.disk_slowdown = 2000
    acceptor = simulation.hosts[0].engine.replica
    assert simulation.loop.run_until(lambda: acceptor.state.acceptor.chain.uncommitted_count > 1, 5)
    simulation.stop_sites(simulation.sites)
    weights_hash = acceptor.state.acceptor.chain.tail.weights_hash.hex()
    for machine in simulation.machines:
        machine.disk_slowdown = 1
        machine.disk.delete_blobs([n for n in machine.disk.blobs if n.startswith(weights_hash)])
    for machine in simulation.machines[5:]:
        machine.wipe_disk(simulation.create_disk(), simulation.loop.now)
    simulation.start_sites(simulation.sites)
    simulation.expect_resumption()
