"""Applies the faults of a schedule, within the limits of the fault model."""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import Any

from msgspec.structs import replace

from parallax_walk.protocol.records import Record, Voter
from parallax_walk.testbed.simulator.authority import SimulatedAuthority
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.links import Endpoint, MessageFaults
from parallax_walk.testbed.simulator.schedule import SimulatedFault, Target
from parallax_walk.testbed.simulator.simulation import CrashPoint, Simulation
from parallax_walk.walk.state import decode_walk_state

MAX_DAMAGED_SITE_COUNT = 2
DAMAGING_KINDS = ("wipe", "restore", "corrupt_database", "corrupt_blobs")
CUT_KINDS = ("partition", "one_way_partition", "partial_partition", "flapping_partition")
ORDER_KINDS = ("pause_walk", "add_site", "rollback", "recover")
BACKUP_INTERVAL_S = 2.0
DRAIN_TIMEOUT_S = 5.0

# Ends a fault.
Undo = Callable[[], None]


class FaultInjector:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self.authority = SimulatedAuthority(simulation)
        self._random = simulation.random
        self._loop = simulation.loop
        self._armed: list[SimulatedFault] = []
        self._undos: list[Undo] = []
        self._is_ended = False
        self._backups: dict[int, list[SimulatedDisk]] = {}
        # For each site that lost data: the newest slot proposed by then, and its former store.
        self._damage: dict[int, tuple[int, Voter]] = {}
        self._permanent_targets: set[int] = set()
        # Sites whose permanent fault keeps them from training.
        self.failed_sites: set[int] = set()
        self.fired_counts: Counter[str] = Counter()
        simulation.listeners.append(self._fire_triggered_faults)

    def start(self) -> None:
        faults = self._simulation.schedule.faults
        for fault in faults:
            callback = self._armed.append if fault.trigger else self.fire_fault
            self._loop.call_later(fault.at_s, None, callback, fault)
        if any(fault.kind == "restore" for fault in faults):
            self._create_backups()

    def end_faults(self) -> None:
        """End every fault that is not permanent, and fire no more."""
        self._is_ended = True
        for undo in self._undos:
            undo()

    def fire_fault(self, fault: SimulatedFault, holder: int | None = None) -> None:
        if self._is_ended:
            return
        sites = self._resolve_target(fault.target, holder)
        is_permanent = fault.duration_s is None or fault.kind == "remove_site"
        if fault.kind in DAMAGING_KINDS:
            sites = [site for site in sites if self._admit_damage(site)]
        elif fault.kind == "remove_site":
            sites = sites[:1]
        if is_permanent:
            sites = sites if self._admit_permanent_fault(sites) else []
        # A later fault would end the permanent one.
        sites = [site for site in sites if site not in self.failed_sites]
        if not sites:
            return
        self.fired_counts[fault.kind] += 1
        fields = {"kind": fault.kind, "sites": sites, "duration_s": fault.duration_s}
        self._simulation.record_event(sites[0], "fault", fields)
        if fault.kind in CUT_KINDS:
            undos = [self._cut_links(fault.kind, sites)]
        elif fault.kind in ORDER_KINDS:
            undos = [self._issue_order(fault.kind, sites[0])]
        else:
            undos = [
                partial(self._undo_if_live, site, self._apply(fault.kind, site)) for site in sites
            ]
            self.failed_sites.update(sites if is_permanent else ())
        if fault.duration_s is not None:
            for undo in map(cache, undos):
                self._undos.append(undo)
                self._loop.call_later(fault.duration_s * self._random.uniform(0.8, 1), None, undo)

    def _undo_if_live(self, site: int, undo: Undo) -> None:
        if site not in self.failed_sites:
            undo()

    def _fire_triggered_faults(self, now: float, site: int, event: str, fields: Mapping) -> None:
        events = [event]
        if (
            event == "proposed"
            and self._simulation.hosts[site].engine.replica.latest.chain.tail.closes_term
        ):
            events.append("closing_proposed")
        for fault in [fault for fault in self._armed if fault.trigger in events]:
            self._armed.remove(fault)
            if fault.repeat_count:
                repeat = replace(fault, repeat_count=fault.repeat_count - 1)
                self._loop.call_later(2 * self._random.random(), None, self._armed.append, repeat)
            delay_s = self._random.choice([0, 0.01, 0.1]) * self._random.random()
            self._loop.call_later(delay_s, None, self.fire_fault, fault, site)

    def _get_newest_record(self) -> Record:
        return next(reversed(self._simulation.checker.proposed.values()))

    def _resolve_target(self, target: Target, holder: int | None) -> list[int]:
        random, record = self._random, self._get_newest_record()
        regions = self._simulation.static_view.regions[: len(self._simulation.machines)]
        all_sites = range(len(regions))
        acceptors = [voter.site for voter in record.child_acceptors]
        if holder is None:
            holder = record.next_holder.site if record.next_holder else acceptors[-1]
        entry = self._simulation.hosts[holder].engine.replica.latest.chain.entries[-1]
        route = [
            site
            for site in dict.fromkeys(decode_walk_state(entry.walk_state).route)
            if site != holder
        ]
        match target:
            case "holder":
                return [holder]
            case "receiver":
                return route[:1] or [holder]
            case "route":
                return [holder, *route[: random.randint(1, 4)]]
            case "previous":
                return [record.author]
            case "acceptor":
                return [random.choice(acceptors)]
            case "acceptors":
                sites = random.sample(
                    acceptors, random.randint(min(2, len(acceptors)), len(acceptors))
                )
                return list(dict.fromkeys([holder] * random.randint(0, 1) + sites))
            case "site":
                return [random.choice(all_sites)]
            case "sites":
                return random.sample(all_sites, random.randint(1, (len(regions) + 1) // 2))
            case "region":
                return [site for site in all_sites if regions[site] == regions[holder]]
            case "all":
                return random.sample(all_sites, len(regions))

    def _admit_damage(self, site: int) -> bool:
        """Count a site as damaged until its ledger is past all it lost and its store can vote."""
        simulation = self._simulation
        committee = simulation.checker.chosen[-1].child_acceptors
        for damaged, (slot, voter) in list(self._damage.items()):
            disk = simulation.machines[damaged].disk
            is_usable = (
                voter == simulation.hosts[damaged].engine.context.voter or voter not in committee
            )
            if is_usable and disk.ledger_end > slot and disk.values is disk.synced_values:
                del self._damage[damaged]
        lost_sites = {site, *self._damage, *self._permanent_targets.intersection(dict(committee))}
        if len(lost_sites) > MAX_DAMAGED_SITE_COUNT:
            return False
        newest_slot = max(record.slot for record in simulation.checker.proposed.values())
        voter = simulation.hosts[site].engine.context.voter
        self._damage[site] = (newest_slot, self._damage.get(site, (0, voter))[1])
        return True

    def _admit_permanent_fault(self, sites: list[int]) -> bool:
        simulation = self._simulation
        lost_sites = self._permanent_targets.union(sites, self._damage)
        for record in (simulation.checker.chosen[-1], self._get_newest_record()):
            if len(lost_sites.intersection(dict(record.child_acceptors))) > MAX_DAMAGED_SITE_COUNT:
                return False
        if 2 * len(lost_sites) >= len(simulation.machines):
            return False
        self._permanent_targets.update(sites)
        return True

    def _create_backups(self) -> None:
        if not self._is_ended:
            for machine in self._simulation.machines:
                self._backups.setdefault(machine.site, []).append(machine.disk.create_backup())
            self._loop.call_later(BACKUP_INTERVAL_S, None, self._create_backups)

    def _apply(self, kind: str, site: int) -> Undo:
        simulation, random = self._simulation, self._random
        machine, host = simulation.machines[site], simulation.hosts[site]
        match kind:
            case "crash_point":
                return _set_attribute(machine, "crash_point", self._draw_crash_point(), None)
            case "pause":
                simulation.set_paused(site, True)
                return partial(simulation.set_paused, site, False)
            case "corrupt_blobs":
                machine.disk.corrupt_blobs(random)
                return self._stop_site(site, False) if random.random() < 0.5 else lambda: None
            case "disk_full":
                return _set_attribute(machine.disk, "is_full", True, False)
            case "slow_disk":
                return _set_attribute(machine, "disk_slowdown", random.choice([30, 300, 2000]), 1)
            case "message_faults":
                loss, duplication, delay = (random.choice([0, 0.05, 0.4]) for _ in range(3))
                faults = MessageFaults(loss, duplication, delay, random.choice([0.05, 1, 8]))
                simulation.links.message_faults[site] = faults
                return partial(_discard_key, simulation.links.message_faults, site)
            case "clock_jump":
                host.clock_offset_s += random.choice([1, 10, 1e4]) * random.random()
                return lambda: None
            case "hung_trainer":
                return _set_attribute(machine, "is_trainer_hung", True, False)
            case "crash_on_token":
                return _set_attribute(machine, "crashes_on_token", True, False)
            case "terminate":
                self._loop.call_later(0, host, host.engine.drain)
                self._loop.call_later(0, host, self._restart_when_drained, site, self._loop.now)
                return lambda: None
            case "remove_site":
                self.authority.remove_site(site)
                return lambda: None
        undo = self._stop_site(site, is_silent=kind == "power_loss")
        if kind == "restore":
            machine.disk = random.choice(self._backups.get(site, [machine.disk])).create_backup()
        elif kind in ("wipe", "corrupt_database"):
            # A store that finds its database damaged starts empty, but keeps the weight files.
            blobs = machine.disk.blobs if kind == "corrupt_database" else {}
            machine.disk = simulation.create_disk()
            machine.disk.blobs = blobs
        return undo

    def _stop_site(self, site: int, is_silent: bool) -> Undo:
        machine = self._simulation.machines[site]
        machine.stop_count += 1
        self._simulation.stop_site(site, is_silent)

        def restart_site() -> None:
            machine.stop_count -= 1
            self._simulation.start_site(site)

        return restart_site

    def _restart_when_drained(self, site: int, started_at: float) -> None:
        host = self._simulation.hosts[site]
        if host.engine.is_drained or self._loop.now - started_at > DRAIN_TIMEOUT_S:
            self._loop.call_later(self._random.random(), None, self._stop_site(site, False))
        else:
            self._loop.call_later(0.1, host, self._restart_when_drained, site, started_at)

    def _draw_crash_point(self) -> CrashPoint:
        random = self._random
        operation = random.choice(["write", "sync", "synced", "send"])
        remaining_count = random.randint(1, 25 if operation == "send" else 5)
        successor = self._draw_crash_point() if random.random() < 0.4 else None
        return CrashPoint(operation, remaining_count, random.uniform(0.01, 1.5), successor)

    def _cut_links(self, kind: str, sites: list[int]) -> Undo:
        links, random = self._simulation.links, self._random
        outbound = links.list_crossing(sites)
        if kind == "partial_partition":
            outbound = [endpoint for endpoint in outbound if random.random() < 0.7]
        inbound = [endpoint.peer for endpoint in outbound]
        if kind == "flapping_partition":
            return self._flap_links(outbound + inbound, random.choice([0.3, 3, 5]))
        cut = (
            random.choice([outbound, inbound])
            if kind == "one_way_partition"
            else outbound + inbound
        )
        links.set_cut(cut, True)
        return partial(links.set_cut, cut, False)

    def _flap_links(self, directions: list[Endpoint], max_interval_s: float) -> Undo:
        is_cut = is_ended = False

        def toggle_links() -> None:
            nonlocal is_cut
            if is_cut or not is_ended:
                is_cut = not is_cut
                self._simulation.links.set_cut(directions, is_cut)
                self._loop.call_later(
                    self._random.uniform(0.1, 1) * max_interval_s, None, toggle_links
                )

        def end_flapping() -> None:
            nonlocal is_ended
            is_ended = True
            toggle_links()

        toggle_links()
        return end_flapping

    def _issue_order(self, kind: str, site: int) -> Undo:
        if kind == "pause_walk":
            return self.authority.pause_walk()
        if kind == "add_site":
            self.authority.add_site()
        elif kind == "rollback":
            self.authority.order_rollback(site)
        else:
            self.authority.start_recovery()
        return lambda: None


def _set_attribute(owner: object, name: str, value: object, normal_value: object) -> Undo:
    setattr(owner, name, value)
    return partial(setattr, owner, name, normal_value)


def _discard_key(mapping: dict[int, Any], key: int) -> None:
    mapping.pop(key, None)
