"""Checks the pause that each site reports against the true state of the simulation."""

import msgspec

from parallax_walk.engine.pauses import Pause, get_pause
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.status import PauseCause
from parallax_walk.storage.layout import ELECTIONS_KEY
from parallax_walk.testbed.scenario import find_components
from parallax_walk.testbed.simulator.conditions import has_quorums
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.history import can_prove_ancestor
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.survivors import list_rebuildable_weights
from parallax_walk.testbed.simulator.thresholds import get_witness_count, list_members
from parallax_walk.training.privacy.accountant import create_filter

# A site stops once less than half a visit's cost is left.
MIN_SPENT_SHARE = 0.98


def find_largest_component(simulation: Simulation, failed_sites: set[int]) -> set[int]:
    """Return the members that stay connected. A site with a full disk or hung trainer relays."""

    def is_relaying(site: int) -> bool:
        machine, host = simulation.machines[site], simulation.hosts[site]
        is_down = machine.stop_count or host.backlog is not None or machine.crashes_on_token
        return not (simulation.manifest.sites[site].removed or (site in failed_sites and is_down))

    sites = [str(site) for site in simulation.hosts if is_relaying(site)]
    pairs = [
        (str(link.a), str(link.b))
        for link in simulation.manifest.links
        if not (endpoint := simulation.links.endpoints[link.a][link.b]).cut_count
        and not endpoint.peer.cut_count
    ]
    return set(map(int, find_components(sites, pairs)[0]))


def find_false_pause(simulation: Simulation, connected: set[int], sites: list[int]) -> str | None:
    """Return the first of `sites` whose pause is missing or untrue, with that pause."""
    for site in sites:
        pause = get_pause(simulation.hosts[site].engine)
        if pause is None or not _is_true(simulation, connected, site, pause):
            return f"site {site} reports {pause and (pause.cause.value, *pause[1:])}"
    return None


def list_stale_sites(simulation: Simulation, connected: set[int]) -> list[int]:
    """Return the sites that truly report that no disk links their anchor to the newest."""
    return [
        site
        for site in sorted(connected)
        if (pause := get_pause(simulation.hosts[site].engine))
        and is_stale_site_pause(pause)
        and _is_true(simulation, connected, site, pause)
    ]


def list_sites_with_dropped_saves(simulation: Simulation, connected: set[int]) -> list[int]:
    """Return the sites that raise that alarm, and whose witnessed record the walk has lost."""
    engines = ((site, simulation.hosts[site].engine) for site in sorted(connected))
    return [
        site
        for site, engine in engines
        if engine.manifests.save_loss_alarm is not None
        and not simulation.checker.history.newest.has_retained(engine.replica.state.witnessed)
    ]


def is_budget_spent(simulation: Simulation, site: int) -> bool:
    host, settings = simulation.hosts[site], simulation.manifest.training.privacy
    if host.trainer.is_ready():
        return False
    limit = create_filter(settings.epsilon, settings.delta).limit
    return host.budget.get_spent_cost("training", settings) >= MIN_SPENT_SHARE * limit


def is_reservation_erased(simulation: Simulation) -> bool:
    """Return whether restores of a majority erased a batch of reservations from every member."""
    record = simulation.checker.history.witnessed
    tables = [
        simulation.hosts[site].engine.reservations.stored.table.state
        for site in list_members(simulation.manifest)
    ]
    parent_ids = {key: value for table in tables for key, value in table.parent_ids.items()}
    batch_id = record.reservation_batch_id
    while batch_id > 0 and not any(batch_id in table.complete_ids for table in tables):
        if batch_id not in parent_ids:
            damaged_count = sum(bool(machine.damages) for machine in simulation.machines)
            return damaged_count >= get_witness_count(len(tables))
        batch_id = parent_ids[batch_id]
    return False


def is_stale_site_pause(pause: Pause) -> bool:
    """Return whether `pause` asks for an empty state directory, and not for absent sites."""
    return pause.cause is PauseCause.NOT_CAUGHT_UP and not pause.sites


def _is_true(simulation: Simulation, connected: set[int], site: int, pause: Pause) -> bool:
    hosts, machines = simulation.hosts, simulation.machines
    engine = hosts[site].engine
    anchor, members = engine.replica.anchor, engine.context.topology.static_view.members
    writable = {site for site in connected if not machines[site].disk.is_full}
    names_absent_sites = 0 < pause.site_count <= len(pause.sites) and writable.isdisjoint(
        pause.sites
    )
    if is_stale_site_pause(pause):
        return _are_linking_rows_missing(simulation, connected, site)
    match pause.cause:
        case PauseCause.NOT_CAUGHT_UP:
            return 2 * len(connected & members) <= len(members) and names_absent_sites
        case PauseCause.NO_MAJORITY | PauseCause.NO_QUORUM | PauseCause.NO_EVIDENCE:
            return names_absent_sites and not has_quorums(simulation, connected, writable)
        case PauseCause.NO_WEIGHTS:
            return _are_weights_missing(simulation, connected)
        case PauseCause.NO_TRAINER if is_reservation_erased(simulation):
            return True
        case PauseCause.NO_TRAINER | PauseCause.SKIPPED_VISITS:
            trainable = [
                site
                for site in writable
                if not (machines[site].is_trainer_hung or is_budget_spent(simulation, site))
            ]
            return 2 * len(trainable) <= (0 if anchor.has_walk_started else len(members))
        case PauseCause.NEEDS_RECOVERY:
            if simulation.manifest.generation > anchor.generation:
                return simulation.manifest.started_generation < simulation.manifest.generation
            return not has_quorums(simulation, connected, list_members(simulation.manifest))
    return False


def _are_linking_rows_missing(simulation: Simulation, connected: set[int], site: int) -> bool:
    """Return whether no connected site can prove that the newest anchor extends that of `site`."""
    anchors = {item: simulation.hosts[item].engine.replica.anchor for item in connected}
    anchor, newest = anchors[site], max(anchors.values(), key=lambda record: record.position)
    # A newer generation, a recovery record and an anchor before the walk starts need no proof.
    if newest.generation != anchor.generation or anchor.kind is Kind.RECOVER:
        return False
    if not anchor.has_walk_started or can_prove_ancestor(newest, anchor.slot):
        return False
    return not any(
        _can_disk_prove_ancestor(simulation.machines[other].disk, other_anchor, anchor)
        for other, other_anchor in anchors.items()
        if not can_prove_ancestor(other_anchor, anchor.slot)
    )


def _can_disk_prove_ancestor(disk: SimulatedDisk, anchor: Record, ancestor: Record) -> bool:
    """Return whether a row or the election list on `disk` links its `anchor` to `ancestor`."""
    stored = disk.read_value(ELECTIONS_KEY)
    elections = msgspec.msgpack.decode(stored, type=set[tuple[int, int]]) if stored else set()
    if elections >= {(item.election_slot, item.election_id) for item in (anchor, ancestor)}:
        return True
    return any(
        row.record.slot >= ancestor.slot and can_prove_ancestor(row.record, ancestor.slot)
        for row in disk.rows.values()
    )


def _are_weights_missing(simulation: Simulation, connected: set[int]) -> bool:
    """Return whether the connected disks do not yield the weights of what may be the newest."""
    states = [simulation.hosts[site].engine.replica.state for site in connected]
    newest_rank = max(state.anchor.rank for state in states)
    sites = connected - simulation.checker.faults.faulty_sites
    disks = [simulation.machines[site].disk for site in sites]
    files = {file for disk in disks for file in disk.get_synced_blobs().items()}
    hashes = list_rebuildable_weights(files, simulation.initial_weights)
    return any(
        tail.weights_hash not in hashes
        for tail in (state.acceptor.chain.tail for state in states)
        if tail.rank >= newest_rank
    )
