"""Applies the faults of a schedule. No count of wipes or restores is ruled out."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from functools import cache, partial
from typing import Any

from msgspec.structs import replace

from parallax_walk.testbed.simulator.authority import SimulatedAuthority
from parallax_walk.testbed.simulator.links import Endpoint, MessageFaults
from parallax_walk.testbed.simulator.machine import CrashPoint
from parallax_walk.testbed.simulator.restores import Restorer
from parallax_walk.testbed.simulator.schedule import FINAL_KINDS, LOSS_TARGETS, SimulatedFault
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.targets import resolve_target

CUT_KINDS = ("partition", "one_way_partition", "partial_partition", "flapping_partition")
BACKUP_KINDS = ("restore", "outage", "restore_all", "disk_images")
ORDER_KINDS = ("pause_walk", "add_site", "rollback", "recover")
DRAIN_TIMEOUT_S = 5.0
PATCH_WINDOW_S = 3.0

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
        self.restorer = Restorer(simulation)
        # Each permanent fault that has not been repaired: the sites that it affects, and its end.
        self._repairs: list[tuple[set[int], Undo]] = []
        # Sites whose permanent fault keeps them from training.
        self.failed_sites: set[int] = set()
        self._permanent_kinds: dict[int, str] = {}
        self.fired_counts: Counter[str] = Counter()
        simulation.listeners.append(self._fire_triggered_faults)

    def start(self) -> None:
        faults = self._simulation.schedule.faults
        for fault in (item for item in faults if item.kind not in FINAL_KINDS):
            callback = self._armed.append if fault.trigger else self.fire_fault
            self._loop.call_later(fault.at_s, None, callback, fault)
        for at_s, depth in self._simulation.schedule.lookahead_changes:
            self._loop.call_later(at_s, None, self.authority.set_lookahead_depth, depth)
        for at_s, size in self._simulation.schedule.run_changes:
            self._loop.call_later(at_s, None, self.authority.start_run, size)
        for at_s, epsilon in self._simulation.schedule.epsilon_changes:
            self._loop.call_later(at_s, None, self.authority.set_epsilon, epsilon)
        if any(fault.kind in BACKUP_KINDS for fault in faults):
            self._loop.run_script(self.restorer.create_backups())

    def end_faults(self) -> None:
        """End every fault that is not permanent, and fire no more."""
        self._is_ended = True
        self.restorer.stop()
        for undo in self._undos:
            undo()

    def repair_sites(self, sites: Iterable[int]) -> bool:
        """End the permanent faults that affect `sites`. Return False if there is none."""
        sites = set(sites)
        repairs = [repair for repair in self._repairs if repair[0] & sites]
        self.failed_sites -= sites
        for repair in repairs:
            self._repairs.remove(repair)
            repair[1]()
        return bool(repairs)

    def fire_fault(self, fault: SimulatedFault, holder: int | None = None) -> None:
        if self._is_ended:
            return
        kind, all_sites = fault.kind, range(len(self._simulation.machines))
        target = "all" if kind in ("blackout", "patch_night") else fault.target
        sites = resolve_target(self._simulation, target, holder)
        if fault.duration_s is None and 2 * len(self.failed_sites.union(sites)) >= len(all_sites):
            return
        # A later fault would end the permanent one.
        sites = [site for site in sites if site not in self.failed_sites]
        if not sites or (kind == "remove_site" and not self.authority.remove_site(sites[0])):
            return
        self.fired_counts[kind] += 1
        fields = {"kind": kind, "sites": sites, "duration_s": fault.duration_s}
        self._simulation.record_event(sites[0], "fault", fields)
        if kind in CUT_KINDS:
            self._schedule_end(fault, all_sites, self._cut_links(kind, sites))
        elif kind in ORDER_KINDS:
            self._schedule_end(fault, (), self._issue_order(kind, sites[0]))
        elif kind == "outage":
            self._loop.run_script(self.restorer.run_outage())
        elif kind != "remove_site":
            for site in sites:
                undo = self._apply(kind, site)
                if fault.duration_s is None:
                    self.failed_sites.add(site)
                    self._permanent_kinds[site] = kind
                else:
                    undo = partial(self._undo_if_live, site, kind, undo)
                self._schedule_end(fault, [site], undo)

    def _schedule_end(self, fault: SimulatedFault, sites: Iterable[int], undo: Undo) -> None:
        undo = cache(undo)
        if fault.duration_s is None:
            self._repairs.append((set(sites), undo))
        else:
            self._undos.append(undo)
            self._loop.call_later(fault.duration_s * self._random.uniform(0.8, 1), None, undo)

    def _undo_if_live(self, site: int, kind: str, undo: Undo) -> None:
        """Leave `undo` to the repair if it could end a permanent fault of the same kind."""
        if site in self.failed_sites and self._permanent_kinds[site] == kind:
            self._repairs.append(({site}, undo))
        else:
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
                simulation.checker.survivors.reset_site(site, machine.disk)
                return simulation.hold_site(site, False) if random.random() < 0.5 else lambda: None
            case "disk_full":
                machine.disk.is_full = True
                return lambda: setattr(machine.disk, "is_full", False)
            case "slow_disk":
                return _set_attribute(machine, "disk_slowdown", random.choice([30, 300, 2000]), 1)
            case "read_errors":
                return _set_attribute(machine, "read_error_share", random.choice([0.1, 0.5, 1]), 0)
            case "compute_errors":
                share = random.choice([0.02, 0.3, 1])
                return _set_attribute(machine, "compute_error_share", share, 0)
            case "cpu_limit":
                self._set_cpu_delay(site, random.choice([0.002, 0.01, 0.03]))
                return partial(self._set_cpu_delay, site, 0.0)
            case "slow_link":
                endpoints = list(simulation.links.endpoints[site].values())
                count = min(len(endpoints), random.choice([1, len(endpoints)]))
                endpoints = random.sample(endpoints, count)
                _set_link_rates(endpoints, random.choice([3e3, 3e4]))
                return partial(_set_link_rates, endpoints, math.inf)
            case "message_faults":
                loss, duplication, delay = (random.choice([0, 0.05, 0.4]) for _ in range(3))
                faults = MessageFaults(loss, duplication, delay, random.choice([0.05, 1, 8]))
                simulation.links.message_faults[site] = faults
                return partial(_discard_key, simulation.links.message_faults, site)
            case "clock_jump":
                host.clock_offset_s += random.choice([1, 10, 1e4]) * random.random()
                simulation.checker.faults.record_suspension(host.site)
                return lambda: None
            case "hung_trainer":
                return _set_attribute(machine, "is_trainer_hung", True, False)
            case "crash_on_token":
                return _set_attribute(machine, "crashes_on_token", True, False)
            case "terminate" | "patch_night":
                is_reboot = kind == "patch_night"
                delay_s = is_reboot * random.uniform(0, PATCH_WINDOW_S)
                self._loop.call_later(delay_s, host, self._drain_site, site, is_reboot)
                return lambda: None
        is_power_loss = kind in ("power_loss", "blackout", "disk_images", *LOSS_TARGETS)
        undo = simulation.hold_site(site, is_silent=is_power_loss)
        if kind == "disk_images":
            self.restorer.restore_site(site, block_share=1)
        if is_power_loss:
            machine.reboot()
        elif kind == "restore":
            self.restorer.restore_site(site)
        elif kind in ("wipe", "corrupt_database"):
            # A store that finds its database damaged starts empty, but keeps the weight files.
            blobs = machine.disk.blobs if kind == "corrupt_database" else {}
            machine.wipe_disk(simulation.create_disk(), self._loop.now)
            machine.disk.blobs = blobs
        return undo

    def _set_cpu_delay(self, site: int, delay_s: float) -> None:
        self._simulation.machines[site].cpu_delay_s = delay_s
        self._simulation.hosts[site].update_cpu_time()

    def _drain_site(self, site: int, is_reboot: bool) -> None:
        if not self._is_ended:
            host = self._simulation.hosts[site]
            host.engine.drain()
            deadline = self._loop.now + host.budget_backup.result_timeout_s
            self._wait_for_result(site, deadline, is_reboot)

    def _wait_for_result(self, site: int, deadline: float, is_reboot: bool) -> None:
        host = self._simulation.hosts[site]
        if host.budget_backup.awaits_result and self._loop.now <= deadline:
            self._loop.call_later(0.1, host, self._wait_for_result, site, deadline, is_reboot)
        else:
            self._restart_when_drained(site, self._loop.now + DRAIN_TIMEOUT_S, is_reboot)

    def _restart_when_drained(self, site: int, deadline: float, is_reboot: bool) -> None:
        host = self._simulation.hosts[site]
        if not host.engine.is_drained and self._loop.now <= deadline:
            self._loop.call_later(0.1, host, self._restart_when_drained, site, deadline, is_reboot)
            return
        restart = self._simulation.hold_site(site, False)
        if is_reboot:
            self._simulation.machines[site].reboot()
        self._loop.call_later(self._random.random() * (1 + is_reboot), None, restart)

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


def _set_link_rates(endpoints: list[Endpoint], max_bytes_per_s: float) -> None:
    for end in (*endpoints, *(item.peer for item in endpoints)):
        end.bytes_per_s = min(end.declared_bytes_per_s, max_bytes_per_s)


def _discard_key(mapping: dict[int, Any], key: int) -> None:
    mapping.pop(key, None)
