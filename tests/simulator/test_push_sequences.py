"""No sequence of manifests that `push` accepts stops the walk while the members run."""

from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes, member_lists
from parallax_walk.admin.distribution import check_push_safety
from parallax_walk.engine.reporting import list_site_statuses
from parallax_walk.errors import ConfigurationError
from parallax_walk.testbed.simulator.schedule import Schedule
from tests.simulator.scripted import ScriptedSimulation

SPARE_COUNT = 3


class OperatedSimulation(ScriptedSimulation):
    """Also stands for the client of site 0, which is never removed or stopped."""

    def __init__(self, member_count, monkeypatch, **options):
        monkeypatch.setattr(Schedule, "spare_site_count", SPARE_COUNT)
        monkeypatch.setattr(
            member_lists,
            "poll_condition",
            lambda condition, timeout_s, _: self.loop.run_until(condition, timeout_s),
        )
        super().__init__(member_count + SPARE_COUNT, **options)
        self.absent_sites = []

    def get_status(self, site=0):
        return super().get_status(site)

    def list_sites(self):
        return list_site_statuses(self.hosts[0].engine)

    def read_ledger(self, first_slot, limit):
        return [row.record for row in self.machines[0].disk.read_rows(first_slot, limit)]

    def push_manifest(self, changed):
        current, manifest = self.manifest, replace(changed, serial=changed.serial + 1)
        check_push_safety(current, manifest, self.get_status(), self.list_sites())
        member_lists.check_member_lists(self, current, manifest)
        self.sign_manifest(manifest)
        self.install_newest_manifest(0)
        self.loop.run_for(0.1)

    def add_absent_site(self):
        site, sites = len(self.manifest.sites), self.manifest.sites
        links = [
            link
            for link in self.all_links
            if max(link.a, link.b) == site and not sites[min(link.a, link.b)].removed
        ]
        sites, links = (*sites, self.all_sites[site]), (*self.manifest.links, *links)
        self.push_manifest(replace(self.manifest, sites=sites, links=links))
        self.add_machine()
        self.start_site(site)
        self.stop_sites([site])
        self.absent_sites.append(site)

    def start_absent_site(self, site):
        self.absent_sites.remove(site)
        self.start_site(site)

    def remove_site(self, site):
        self.push_manifest(changes.remove_site(self.manifest, self.get_site_id(site)))
        with suppress(ValueError):
            self.absent_sites.remove(site)


def test_removal_is_refused_while_the_ledger_needs_the_first_members(monkeypatch):
    simulation = OperatedSimulation(5, monkeypatch)
    for _ in range(2):
        simulation.add_absent_site()
    simulation.start_absent_site(6)
    simulation.wait_for_saves(20)
    simulation.remove_site(4)
    simulation.wait_for_saves(20)
    with pytest.raises(ConfigurationError, match=r"earlier list of 5 members.*start s005"):
        simulation.remove_site(3)
    simulation.start_absent_site(5)
    simulation.wait_for_saves(20)
    simulation.remove_site(3)
    simulation.wait_for_saves(20)


def test_new_key_is_refused_while_the_ledger_needs_that_site(monkeypatch):
    simulation = OperatedSimulation(5, monkeypatch)
    for _ in range(2):
        simulation.add_absent_site()
    simulation.start_absent_site(6)
    simulation.wait_for_saves(20)
    simulation.remove_site(4)
    simulation.wait_for_saves(20)
    manifest = changes.append_public_key(simulation.manifest, "s003", b"new key")
    with pytest.raises(ConfigurationError, match=r"earlier list of 5 members.*start s005"):
        simulation.push_manifest(manifest)


def test_second_removal_waits_until_the_first_is_witnessed(monkeypatch):
    simulation = OperatedSimulation(8, monkeypatch)
    for site in (5, 6, 7):
        simulation.stop_sites([site])
        simulation.wait_for_saves(10)
    for site in (5, 6, 7):
        simulation.remove_site(site)
    for _ in range(2):
        with suppress(ConfigurationError):
            simulation.remove_site(4)
        simulation.wait_for_saves(20)
    assert simulation.manifest.sites[4].removed


@pytest.mark.parametrize("seed", range(14))
def test_accepted_pushes_never_stop_the_walk(seed, monkeypatch):
    random = Random(seed)
    simulation = OperatedSimulation(
        random.randint(4, 8), monkeypatch, seed=seed, lookahead_depth=random.choice([0, 3])
    )
    for _ in range(10):
        sites, action = simulation.manifest.sites, random.choice(["add", "start", "remove"])
        with suppress(ConfigurationError):
            if action == "add" and len(sites) < len(simulation.all_sites):
                simulation.add_absent_site()
            elif action == "start" and simulation.absent_sites:
                simulation.start_absent_site(random.choice(simulation.absent_sites))
            elif action == "remove":
                members = [index for index, site in enumerate(sites) if not site.removed]
                simulation.remove_site(random.choice(members[1:]))
        simulation.loop.run_for(random.choice([0, 0.3, 3]))
    simulation.loop.run_for(5)
    simulation.wait_for_saves(5, timeout_s=30)
