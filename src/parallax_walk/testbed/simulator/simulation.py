"""A simulated consortium: its machines, links, manifests and readers."""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from random import Random
from typing import Any

import numpy as np
from msgspec.structs import replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Link, Manifest, Site
from parallax_walk.config.model import ModelSpec, TensorSpec
from parallax_walk.engine.site import SiteEngine
from parallax_walk.errors import ReadRefusedError
from parallax_walk.protocol.records import Version, Voter, create_genesis_record
from parallax_walk.testbed.scenario import Scenario
from parallax_walk.testbed.simulator.budgets import SimulatedBudgets
from parallax_walk.testbed.simulator.checker import Checker
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.testbed.simulator.evaluator import SimulatedEvaluator
from parallax_walk.testbed.simulator.event_loop import EventLoop
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.links import SimulatedLinks
from parallax_walk.testbed.simulator.machine import Machine
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from parallax_walk.walk.placement import choose_initial_acceptors
from parallax_walk.walk.static_view import create_static_view

# Arguments: simulated time, site index, event name, fields.
EventListener = Callable[[float, int, str, Mapping[str, Any]], None]


class Simulation:
    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule
        self.random = random = Random(f"simulation {schedule.seed}")
        self.loop = EventLoop()
        self.listeners: list[EventListener] = []
        self.event_counts: Counter[str] = Counter()
        self.all_sites, self.all_links = _describe_network(schedule.scenario)
        self.machines: list[Machine] = []
        self.initial_weights = Weights(np.zeros(schedule.parameter_count, np.int16))
        self.manifests: dict[bytes, Manifest] = {}
        self._enrol_first_sites()
        self.static_view = create_static_view(
            replace(self.manifest, sites=self.all_sites, links=self.all_links)
        )
        self.hosts: dict[int, SimulatedHost] = {}
        self.links = SimulatedLinks(self.loop, self.static_view, random, self.hosts)
        self.checker = Checker(self, self.hosts)
        self.budgets = SimulatedBudgets(self.checker.witnesses.is_conflict_exempt)
        self._reader_steps = [0] * schedule.scenario.readers.count

    def start(self) -> None:
        for machine in self.machines:
            self.start_site(machine.site)
        if self._reader_steps and self.schedule.scenario.readers.requests_per_s:
            self._send_random_read()

    def get_site_id(self, site: int) -> str:
        return self.schedule.scenario.sites[site].id

    def get_visit_s(self, site: int) -> float:
        scenario = self.schedule.scenario
        return scenario.get_visit_s(scenario.sites[site])

    def create_disk(self) -> SimulatedDisk:
        return SimulatedDisk(self.random.getrandbits(53), self.schedule.ledger_retention_slots)

    def add_machine(self) -> None:
        """Set up the next site of the scenario, with the newest manifest as its file."""
        disk = self.create_disk()
        # The enrolment starts the counter of writes.
        disk.mark_continuous()
        disk.sync()
        clock_rate = 1 + self.schedule.max_clock_drift * self.random.uniform(-1, 1)
        signed_manifest = next(reversed(self.manifests), b"")
        self.machines.append(Machine(len(self.machines), disk, clock_rate, signed_manifest))

    def sign_manifest(self, manifest: Manifest) -> bytes:
        """Make `manifest` the newest one, and return the stand-in for its signed form."""
        signed_manifest = (b"manifest %d" % manifest.serial).ljust(self.schedule.manifest_size)
        self.manifest = self.manifests[signed_manifest] = manifest
        if manifest.rollback is not None:
            self.checker.history.rollbacks[manifest.rollback.serial] = manifest.rollback.version
        return signed_manifest

    def install_newest_manifest(self, site: int | None = None) -> None:
        """Push the newest manifest to `site`, by default a random one."""
        host = self.hosts[self.random.randrange(len(self.hosts)) if site is None else site]
        if host.is_running:
            self.loop.call_later(0, host, _install_if_newer, host, next(reversed(self.manifests)))

    def record_event(self, site: int, event: str, fields: Mapping[str, Any]) -> None:
        self.event_counts[event] += 1
        for listener in self.listeners:
            listener(self.loop.now, site, event, fields)

        def check_event() -> None:
            self.checker.check_event(self.hosts[site], event, fields)

        if event == "fork_detected" and not self.hosts[site].is_alive:
            # The site's next process is being created, and `hosts` still has the stopped one.
            self.loop.call_later(0, None, check_event)
        else:
            check_event()

    def check_weights_run(self, site: int, weights: Weights, run_id: int, is_early: bool) -> None:
        visit = self.hosts[site].engine._lookahead._visit if is_early else None
        ancestor, grid_multiple = (visit.ancestor, visit.grid_multiple) if visit else (None, 1)
        self.checker.history.check_visit_run(weights, run_id, ancestor, grid_multiple)

    def record_signature(self, site: int, data: bytes) -> None:
        self.checker.check_vote(self.hosts[site], data)

    def start_site(self, site: int) -> None:
        machine = self.machines[site]
        if machine.stop_count or (site in self.hosts and self.hosts[site].is_alive):
            return
        if self.loop.now:
            self.checker.faults.record_change()
        if site in self.schedule.container_sites:
            machine.reboot()
        machine.disk.observe_batch = partial(self.checker.check_batch, site, machine.disk)
        self.checker.survivors.record_start(site, machine.disk)
        self.hosts[site] = host = self._create_host(machine)
        machine.record_start(host.boot_id, self.loop.now)
        host.engine.replica.add_commit_listener(partial(self.checker.check_commit, site))
        host.engine.replica.add_witness_listener(partial(self.checker.check_witnessed, site))
        self.loop.call_later(0, host, host.engine.start)
        self.links.update_site(site)

    def stop_site(self, site: int, is_silent: bool) -> None:
        """Kill the process. Unsynced writes are at risk even if its connections are reset."""
        host = self.hosts[site]
        if host.is_alive:
            host.is_alive = False
            self.record_event(site, "node_stopped", {"is_silent": is_silent})
            host.store.lose_unsynced_writes(self.random)
            if is_silent:
                # A separate generator leaves the schedule's other draws unchanged.
                host.store.lose_unsynced_visit(Random(host.boot_id), self.loop.now)
            self.links.update_site(site, is_silent)

    def hold_site(self, site: int, is_silent: bool) -> Callable[[], None]:
        """Stop the site, and keep it from starting until the returned function is called."""
        machine = self.machines[site]
        machine.stop_count += 1
        self.stop_site(site, is_silent)

        def release_site() -> None:
            machine.stop_count -= 1
            self.start_site(site)

        return release_site

    def set_paused(self, site: int, is_paused: bool) -> None:
        host = self.hosts[site]
        if is_paused and host.backlog is None:
            host.backlog = []
            self.checker.faults.record_pause(site)
        elif not is_paused and host.backlog is not None:
            backlog, host.backlog = host.backlog, None
            self.checker.faults.record_suspension(site)
            for callback, args in backlog:
                self.loop.call_later(0, host, callback, *args)
        self.links.update_site(site, is_silent=True)

    def send_read(
        self, site: int, reader: int | None, on_success: Callable[[], None] | None = None
    ) -> None:
        """Read at `site`. A `reader` sends its `min_step`, and None stands for a stock client."""
        min_step = None if reader is None else self._reader_steps[reader]
        seen_publications = self.checker.seen_publications

        def finish_read(result: Version | ReadRefusedError) -> None:
            if isinstance(result, ReadRefusedError):
                self.record_event(site, "read_refused", {"cause": str(result)})
                return
            self.record_event(site, "read", {"step": result.step, "min_step": min_step})
            self.checker.history.check_run(result.weights_hash, result.run.run_id)
            self.checker.check_read(site, result, min_step, seen_publications)
            if reader is not None:
                self._reader_steps[reader] = max(self._reader_steps[reader], result.step)
            if on_success is not None:
                on_success()

        host = self.hosts[site]
        self.loop.call_later(0, host, host.engine.reads.resolve_version, min_step, finish_read)

    def _create_host(self, machine: Machine) -> SimulatedHost:
        host = SimulatedHost(self, machine)
        host.trainer = SimulatedTrainer(self, machine, host, self.budgets)
        host.evaluator = SimulatedEvaluator(self, host, self.budgets)
        site_id, version_count = self.get_site_id(host.site), self.schedule.retained_version_count
        design = self.schedule.backup_design
        host.engine = SiteEngine(host, site_id, machine.signed_manifest, version_count, design)
        host.budget, host.budget_backup = self.budgets.open_budget(host)
        host.set_permitted_neighbors(host.engine.context.manifest)
        return host

    def _send_random_read(self) -> None:
        random, readers = self.random, self.schedule.scenario.readers
        reader = random.randrange(readers.count) if random.random() < 0.5 else None
        self.send_read(random.randrange(len(self.machines)), reader)
        self.loop.call_later(
            random.expovariate(readers.requests_per_s), None, self._send_random_read
        )

    def _enrol_first_sites(self) -> None:
        site_count = len(self.all_sites) - self.schedule.spare_site_count
        for _ in range(site_count):
            self.add_machine()
        weights_hash = self.initial_weights.weights_hash
        draft = Manifest(
            name="simulation",
            serial=1,
            genesis=create_genesis_record(b"", weights_hash, (Voter(0, 0),)),
            sites=self.all_sites[:site_count],
            links=tuple(link for link in self.all_links if max(link.a, link.b) < site_count),
            model=ModelSpec("simulation", 1, (TensorSpec("w", (self.schedule.parameter_count,)),)),
            training=self.schedule.training,
            walk=self.schedule.walk,
        )
        acceptors = tuple(
            Voter(site, self.machines[site].disk.store_id)
            for site in choose_initial_acceptors(create_static_view(draft))
        )
        genesis = create_genesis_record(self.random.randbytes(32), weights_hash, acceptors)
        signed_manifest = self.sign_manifest(replace(draft, genesis=genesis))
        for machine in self.machines:
            machine.signed_manifest = signed_manifest


def _describe_network(scenario: Scenario) -> tuple[tuple[Site, ...], tuple[Link, ...]]:
    indexes = {site.id: index for index, site in enumerate(scenario.sites)}
    sites = tuple(
        Site(site.id, site.region, (index.to_bytes(4),), uplink_mbit_s=site.uplink_mbit_s)
        for index, site in enumerate(scenario.sites)
    )
    links = tuple(
        Link(indexes[link.a], indexes[link.b], link.mbit_s, link.rtt_ms) for link in scenario.links
    )
    return sites, links


def _install_if_newer(host: SimulatedHost, signed_manifest: bytes) -> None:
    if host.verify_manifest(signed_manifest).serial > host.engine.context.manifest.serial:
        host.engine.install_manifest(signed_manifest)
