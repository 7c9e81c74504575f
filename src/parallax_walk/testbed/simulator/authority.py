"""The consortium's authority: it signs manifests, pushes them and runs `parallax recover`."""

from collections import Counter
from collections.abc import Callable, Iterator, Sized
from functools import partial

from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.admin.recovery import list_unfenced_sites
from parallax_walk.admin.runs import order_run
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.model import LookaheadDepth, ModelSpec, TensorSpec
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.status import RecoveryPlan
from parallax_walk.testbed.scenario import find_components
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.simulation import Simulation

POLL_INTERVAL_S = 0.5
# A plan can wait for old leases to expire, as measured on a slow clock.
MAX_LEASE_WAIT_S = 1.5 * RECOVERY_DELAY_S
PLAN_TIMEOUT_S = 10.0
# `parallax recover` plans without the reachable sites that have not stored the fence by then.
COVERAGE_TIMEOUT_S = 10.0


class SimulatedAuthority:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self.is_recovering = False
        # Why the last attempt to plan a recovery failed.
        self.recovery_error: str | None = None
        # Recoveries by what `recover` stated and by what happened.
        self.recovery_counts: Counter[str] = Counter()

    def pause_walk(self) -> Callable[[], None]:
        """Pause the walk, and return the function that resumes it."""
        self._set_paused(True)
        return partial(self._set_paused, False)

    def set_lookahead_depth(self, depth: LookaheadDepth) -> None:
        manifest = self._simulation.manifest
        training = replace(manifest.training, lookahead_depth=depth)
        self._push_manifest(replace(manifest, training=training))

    def set_epsilon(self, epsilon: float) -> None:
        manifest = self._simulation.manifest
        privacy = replace(manifest.training.privacy, epsilon=epsilon)
        self._push_manifest(replace(manifest, training=replace(manifest.training, privacy=privacy)))

    def start_run(self, parameter_count: int) -> None:
        simulation = self._simulation
        run_id = simulation.manifest.serial
        model = ModelSpec(f"model-{run_id}", 1, (TensorSpec("w.lora_A.", (1, parameter_count)),))
        manifest = order_run(simulation.manifest, model, run_id)
        weights = simulation.checker.history.add_run(manifest)
        run = replace(manifest.run, weights_hash=weights.weights_hash)
        self._push_manifest(replace(manifest, run=run))

    def remove_site(self, site: int) -> bool:
        """Remove `site`, unless half would be gone or the others would not stay connected."""
        simulation = self._simulation
        sites = simulation.manifest.sites
        if sites[site].removed or 2 * (1 + sum(item.removed for item in sites)) >= len(sites):
            return False
        changed = changes.remove_site(simulation.manifest, simulation.get_site_id(site))
        members = [str(index) for index, item in enumerate(changed.sites) if not item.removed]
        pairs = [(str(link.a), str(link.b)) for link in changed.links]
        if is_connected := len(find_components(members, pairs)) == 1:
            self._push_manifest(changed)
        return is_connected

    def add_site(self) -> bool:
        """Enrol and start the scenario's next site. Return False if there is none."""
        simulation = self._simulation
        manifest, site = simulation.manifest, len(simulation.manifest.sites)
        if site == len(simulation.all_sites):
            return False
        sites = (*manifest.sites, simulation.all_sites[site])
        links = [
            link
            for link in simulation.all_links
            if max(link.a, link.b) == site and not sites[min(link.a, link.b)].removed
        ]
        if not links:
            return False
        self._push_manifest(replace(manifest, sites=sites, links=(*manifest.links, *links)))
        simulation.add_machine()
        simulation.start_site(site)
        return True

    def order_rollback(self, site: int) -> bool:
        """Order a rollback to a version that `site` lists. Return False if it lists none."""
        simulation = self._simulation
        versions = simulation.hosts[site].engine.publisher.list_published()
        if versions:
            version = simulation.random.choice(versions)
            self._push_manifest(changes.order_rollback(simulation.manifest, version))
        return bool(versions)

    def start_recovery(self) -> None:
        """Run both phases of a recovery, through any site that reaches a majority."""
        if not self.is_recovering:
            self.is_recovering = True
            self._simulation.loop.run_script(self._run_recovery())

    def _run_recovery(self) -> Iterator[float]:
        simulation = self._simulation
        generation = simulation.manifest.generation + 1
        for machine in simulation.machines:
            simulation.checker.survivors.record_files(machine.site, machine.disk)
        # Only the site that plans gets the manifests, so that a minority hears of them last.
        self._sign_manifest(replace(simulation.manifest, generation=generation))
        serial, results = simulation.manifest.serial, list[RecoveryPlan | ConfigurationError]()
        while not results or isinstance(plan := results[-1], ConfigurationError):
            self.recovery_error = str(results[-1]) if results else None
            host = simulation.hosts[simulation.random.randrange(len(simulation.hosts))]
            yield POLL_INTERVAL_S
            if not (host.is_running and host.engine.context.topology.get_view().has_majority):
                continue
            simulation.install_newest_manifest(host.site)
            yield from self._wait_until(partial(_has_coverage, host, serial), COVERAGE_TIMEOUT_S)
            results = []
            simulation.checker.survivors.changed_sites.clear()
            planner = host.engine.recovery_planner
            simulation.loop.call_later(0, host, planner.plan_recovery, results.append)
            is_done = partial(_has_answered_or_stopped, host, results)
            yield from self._wait_until(is_done, PLAN_TIMEOUT_S + MAX_LEASE_WAIT_S)
            if results and isinstance(results[-1], RecoveryPlan) and self._is_refused(results[-1]):
                results.append(ConfigurationError("an earlier majority is not fenced"))
        self.is_recovering, self.recovery_error = False, None
        has_loss = simulation.checker.check_recovery(plan)
        statement = "possible_loss" if plan.may_have_lost_saved_updates else "no_loss"
        self.recovery_counts["loss" if has_loss else statement] += 1
        fields = {"slot": plan.entry.record.slot, "explanation": plan.explanation}
        simulation.record_event(host.site, "recovery_signed", fields)
        self._sign_manifest(changes.start_generation(simulation.manifest, plan.entry))
        simulation.install_newest_manifest(host.site)

    def _is_refused(self, plan: RecoveryPlan) -> bool:
        """The operator states that the absent sites are stopped only if all of them are removed."""
        newest, manifests = self._simulation.manifest, self._simulation.manifests.values()
        committed = next(
            item for item in manifests if item.serial >= plan.committed_manifest_serial
        )
        sites = list_unfenced_sites(committed, newest, plan.fenced_sites)
        return not all(newest.sites[site].removed for site in sites)

    def _wait_until(self, condition: Callable[[], object], timeout_s: float) -> Iterator[float]:
        deadline = self._simulation.loop.now + timeout_s
        while not condition() and self._simulation.loop.now < deadline:
            yield POLL_INTERVAL_S

    def _set_paused(self, is_paused: bool) -> None:
        manifest = self._simulation.manifest
        self._push_manifest(replace(manifest, walk=replace(manifest.walk, paused=is_paused)))

    def _sign_manifest(self, changed: Manifest) -> None:
        self._simulation.sign_manifest(replace(changed, serial=changed.serial + 1))

    def _push_manifest(self, changed: Manifest) -> None:
        self._sign_manifest(changed)
        self._simulation.install_newest_manifest()


def _has_answered_or_stopped(host: SimulatedHost, results: Sized) -> bool:
    return bool(results) or not host.is_running


def _has_coverage(host: SimulatedHost, serial: int) -> bool:
    topology = host.engine.context.topology
    return all(
        topology.advertisements[site].manifest_serial >= serial
        for site in topology.get_view().reachable
    )
