"""A simulation without drawn faults, with the steps that scripted cases are written in."""

from itertools import combinations

from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.engine.pauses import get_pause
from parallax_walk.engine.reporting import get_node_status
from parallax_walk.protocol.leases import RECOVERY_DELAY_S
from parallax_walk.status import PauseCause
from parallax_walk.testbed.scenario import Readers, Scenario, ScenarioLink, ScenarioSite
from parallax_walk.testbed.simulator.authority import MAX_LEASE_WAIT_S, SimulatedAuthority
from parallax_walk.testbed.simulator.schedule import Schedule
from parallax_walk.testbed.simulator.simulation import Simulation
from parallax_walk.testbed.simulator.stalls import find_false_pause
from parallax_walk.walk.state import decode_walk_state

RESTORE_METHODS = ("file_copy", "file_copy_and_reboot", "block", "block_and_reboot")


class ScriptedSimulation(Simulation):
    """Every site is a neighbor of every other, unless `link_offsets` gives the index distances."""

    # Added to every seed. A test must pass with any value, which `pytest --seed-offset` sets.
    seed_offset = 0

    def __init__(
        self,
        site_count,
        seed=0,
        link_offsets=None,
        region_count=4,
        link_mbit_s=None,
        uplinks=(),
        **options,
    ):
        sites = tuple(
            ScenarioSite(
                f"s{index:03}",
                f"r{index % region_count}",
                note_count=1000,
                uplink_mbit_s=dict(uplinks).get(index),
            )
            for index in range(site_count)
        )
        links = tuple(
            ScenarioLink(sites[a].id, sites[b].id, mbit_s=link_mbit_s, rtt_ms=10)
            for a, b in combinations(range(site_count), 2)
            if link_offsets is None or min(b - a, site_count + a - b) in link_offsets
        )
        scenario = Scenario(
            duration_s=1.0,
            adapter_mb=1.0,
            train_ms=400.0,
            sites=sites,
            links=links,
            readers=Readers(count=4, requests_per_s=4),
        )
        schedule = Schedule(seed + self.seed_offset, scenario, WalkSettings(publish_interval_s=1.0))
        super().__init__(replace(schedule, **options))
        self.authority = SimulatedAuthority(self)
        self.sites = list(range(site_count))
        self.start()
        self.wait_for_saves(5)

    def list_acceptors(self):
        return [voter.site for voter in self.checker.chosen[-1].child_acceptors]

    def get_route(self):
        """Return the holder and the sites that follow it."""
        holder = self.checker.chosen[-1].next_holder.site
        entry = self.hosts[holder].engine.replica.latest.chain.entries[-1]
        return decode_walk_state(entry.walk_state).route

    def list_excluded_sites(self):
        """Return the sites that the newest record keeps off the route for their delays."""
        return list(filter(self.checker.eligibility.has_penalty, self.sites))

    def list_others(self, sites):
        return [site for site in self.sites if site not in sites]

    def wait_for_saves(self, count, timeout_s=60):
        expected_count = len(self.checker.saved) + count
        is_saved = self.loop.run_until(lambda: len(self.checker.saved) >= expected_count, timeout_s)
        assert is_saved, (
            f"fewer than {count} saves in {timeout_s} s; is_exempt={self.checker.is_exempt}"
        )

    def stop_sites(self, sites):
        for site in sites:
            self.stop_site(site, is_silent=False)

    def start_sites(self, sites):
        for site in sites:
            self.start_site(site)

    def cut_power(self, sites):
        for site in sites:
            self.stop_site(site, is_silent=True)
            self.machines[site].reboot()

    def create_backups(self):
        return [machine.disk.create_backup() for machine in self.machines]

    def restore_sites(self, sites, backups, method):
        """`method` is one of RESTORE_METHODS. The sites stay stopped."""
        for site in sites:
            self.stop_site(site, is_silent=False)
            self.machines[site].restore_disk(backups[site], "file" in method, self.loop.now)
            if "reboot" in method:
                self.machines[site].reboot()

    def wipe_sites(self, sites):
        self.stop_sites(sites)
        for site in sites:
            self.machines[site].wipe_disk(self.create_disk(), self.loop.now)

    def expect_pause(self, duration_s=15):
        """Return a running site's pause, after all have reported a true one without progress."""
        step = self.checker.chosen[-1].step
        self.loop.run_for(duration_s)
        is_paused = self.checker.history.witnessed.step <= step and not self.checker.is_exempt
        assert is_paused, "the walk did not pause"
        running = [site for site in self.sites if self.hosts[site].is_alive]
        problem = find_false_pause(self, set(running), running)
        assert problem is None, problem
        return self.get_pause(running[0])

    def get_status(self, site):
        return get_node_status(self.hosts[site].engine)

    def get_pause(self, site):
        return get_pause(self.hosts[site].engine)

    def expect_resumption(self):
        """The checker raises if a saved update is lost, unless the conflict is exempt."""
        self.wait_for_saves(3)
        assert (self.checker.is_exempt, self.manifest.generation) == (False, 0)

    def expect_recovery(self):
        """Require a pause for `parallax recover`, and return whether that lost a saved update."""
        assert self.expect_pause().cause is PauseCause.NEEDS_RECOVERY
        assert self.run_recover().may_have_lost_saved_updates
        self.wait_for_saves(3)
        return not all(map(self.checker.history.newest.has_retained, self.checker.saved.values()))

    def expect_no_loss(self):
        """A certificate can expose disk images, whose sites may then be needed for a quorum."""
        count = len(self.checker.saved) + 3
        if not self.loop.run_until(lambda: len(self.checker.saved) >= count, 10):
            assert not self.expect_recovery()
        assert not self.checker.exemption_count

    def set_isolated(self, sites, is_isolated):
        outbound = self.links.list_crossing(sites)
        self.links.set_cut(outbound + [endpoint.peer for endpoint in outbound], is_isolated)

    def run_recover(self, waits_for_leases=False):
        """Return the plan that the authority signed."""
        timeout_s = 60 + MAX_LEASE_WAIT_S if waits_for_leases else RECOVERY_DELAY_S
        self.authority.start_recovery()
        assert self.loop.run_until(lambda: not self.authority.is_recovering, timeout_s)
        return self.checker.plans[-1]
