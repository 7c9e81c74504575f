"""Two copies of the authority recover separately, and an operator reconciles their manifests."""

from functools import partial

import pytest
from msgspec.structs import replace

from parallax_walk.admin.audit import audit_rows
from parallax_walk.admin.changes import start_generation
from parallax_walk.admin.distribution import is_recovery_pending
from parallax_walk.admin.reconciliation import merge_manifests
from parallax_walk.engine.consensus import recovery
from parallax_walk.protocol import holder
from parallax_walk.protocol.forks import is_history_abandoned
from parallax_walk.protocol.inputs import Receive
from parallax_walk.protocol.messages import AncestryReply, ForkProof
from tests.simulator.forked import disable_checker
from tests.simulator.scripted import ScriptedSimulation

FIRST_SITE, SECOND_SITE = 4, 0


class TwoAuthoritySimulation(ScriptedSimulation):
    """FIRST_SITE keeps the first copy's history, and all other sites get the second copy's."""

    def __init__(self, recovery_counts, first_serial_increment=0, first_save_count=0):
        super().__init__(5)
        self.base, backups, self.copies = self.manifest, self.create_backups(), {}
        self.wait_for_saves(first_save_count)
        first_backups = self.create_backups()
        site_lists = self.sites, self.list_others([FIRST_SITE])
        for site, sites, count in zip(
            (FIRST_SITE, SECOND_SITE), site_lists, recovery_counts, strict=True
        ):
            self.stop_sites(self.sites)
            self.manifest = self.base
            if site == FIRST_SITE and first_serial_increment:
                self.sign_manifest(replace(self.base, serial=1 + first_serial_increment))
            for _ in range(count):
                self.restore_sites(
                    sites, first_backups if site == FIRST_SITE else backups, "file_copy"
                )
                self.start_sites(sites)
                self.loop.run_for(3)
                self.recover_at(site)
            self.wait_for_saves(12 if site == FIRST_SITE else 6)
            self.copies[site] = self.manifest
        self.start_site(FIRST_SITE)

    def sign_manifest(self, manifest):
        digest = b"%d" % len(self.manifests)
        ancestors = (*manifest.ancestors, self.manifest.identifier) if self.manifests else ()
        manifest = replace(manifest, digest=digest, ancestors=ancestors)
        self.manifest = self.manifests[digest] = manifest
        return digest

    def push_successor(self, manifest, site):
        signed = self.sign_manifest(replace(manifest, serial=manifest.serial + 1))
        self.hosts[site].engine.install_manifest(signed)

    def wait_for_saves(self, count):
        expected_count = self.event_counts["saved"] + count
        assert self.loop.run_until(lambda: self.event_counts["saved"] >= expected_count, 60)

    def recover_at(self, site):
        if not is_recovery_pending(self.manifest):
            self.push_successor(
                replace(self.manifest, generation=self.manifest.generation + 1), site
            )
        self.loop.run_for(2)
        plans = []
        self.hosts[site].engine.recovery_planner.plan_recovery(plans.append)
        assert self.loop.run_until(lambda: plans, 60)
        assert not isinstance(plans[0], Exception)
        self.push_successor(start_generation(self.manifest, plans[0].entry), site)
        self.wait_for_saves(3)
        return plans[0]

    def reconcile_in_copy_of(self, site):
        kept, incoming = self.copies[site], self.copies[FIRST_SITE + SECOND_SITE - site]
        merged = replace(
            merge_manifests(kept, incoming, self.base),
            serial=max(kept.serial, incoming.serial),
            # The merge drops links between sites without addresses.
            links=kept.links,
            ancestors=tuple(item.identifier for item in self.manifests.values()),
        )
        self.push_successor(merged, site)
        self.loop.run_for(7)

    def get_anchor(self, site):
        return self.hosts[site].engine.replica.anchor

    def list_versions(self, site):
        return self.hosts[site].engine.publisher.archive.versions

    def list_audit_errors(self, site):
        rows = [row for _, row in sorted(self.machines[site].disk.rows.items())]
        return audit_rows(rows, list(self.manifests.values()), verify=lambda *_: True).errors


@pytest.fixture(autouse=True)
def allow_two_histories(monkeypatch):
    disable_checker(monkeypatch)


@pytest.mark.parametrize(
    ("recovery_counts", "copy_site", "kept_site"),
    [
        ((1, 2), FIRST_SITE, FIRST_SITE),
        ((2, 1), SECOND_SITE, SECOND_SITE),
        ((2, 1), SECOND_SITE, FIRST_SITE),
        ((1, 1), SECOND_SITE, FIRST_SITE),
    ],
)
def test_recovery_keeps_the_history_of_the_planning_site(recovery_counts, copy_site, kept_site):
    simulation = TwoAuthoritySimulation(recovery_counts)
    sites, other_site = simulation.sites, FIRST_SITE + SECOND_SITE - kept_site
    simulation.loop.run_for(5)
    anchors = list(map(simulation.get_anchor, sites))
    versions = [set(simulation.list_versions(site)) for site in sites]
    backups = simulation.create_backups()
    simulation.reconcile_in_copy_of(copy_site)
    simulation.stop_sites(sites)
    simulation.start_sites(sites)
    simulation.loop.run_for(4)
    assert list(map(simulation.get_anchor, sites)) == anchors
    assert [set(simulation.list_versions(site)) for site in sites] == versions
    for machine, backup in zip(simulation.machines, backups, strict=True):
        assert machine.disk.rows.items() >= backup.rows.items()

    plan = simulation.recover_at(kept_site)
    record = plan.entry.record
    assert plan.may_have_lost_saved_updates
    assert f"keeps the history of {simulation.get_site_id(kept_site)}" in plan.explanation
    assert f"up to step {anchors[other_site].step} " in plan.explanation
    assert 0 <= record.recovery.source_step - anchors[kept_site].step <= 2
    # Versions without a step offset precede both histories.
    discarded = {item for item in versions[other_site] if item.step_offset}
    assert discarded
    assert discarded.isdisjoint(record.recovery.versions)
    assert versions[kept_site] <= set(record.recovery.versions)
    assert record.published.step > max(anchor.step for anchor in anchors)
    simulation.loop.run_for(10)
    for site in sites:
        assert simulation.list_audit_errors(site) == []
        assert (
            simulation.machines[site].disk.rows[anchors[kept_site].slot].record
            == anchors[kept_site]
        )

    simulation.restore_sites(sites, backups, "file_copy")
    for machine in simulation.machines:
        machine.signed_manifest = simulation.manifest.digest
    simulation.start_sites(sites)
    simulation.loop.run_for(3)
    details = simulation.recover_at(other_site).entry.record.recovery
    assert details.source_step_offset != anchors[other_site].step_offset
    assert discarded.isdisjoint(details.versions)


def test_no_site_answers_a_read_until_a_recovery_has_chosen_a_history():
    simulation = TwoAuthoritySimulation((1, 2))
    simulation.reconcile_in_copy_of(FIRST_SITE)

    def count_answers():
        answered_sites = []
        for site in simulation.sites:
            simulation.send_read(site, 0, partial(answered_sites.append, site))
        simulation.loop.run_for(7)
        return len(answered_sites)

    assert count_answers() == 0
    simulation.recover_at(FIRST_SITE)
    assert count_answers() == len(simulation.sites)


def test_site_with_a_higher_serial_adopts_no_generation_of_the_other_copy():
    simulation = TwoAuthoritySimulation((1, 2), first_serial_increment=5)
    anchor = simulation.get_anchor(FIRST_SITE)
    simulation.loop.run_for(5)
    assert simulation.get_anchor(FIRST_SITE) == anchor


def create_simulation_without_recovery_ids(monkeypatch):
    """Return two recoveries with neither step offsets nor earlier elections, as in release 0.4.0.

    The first has the later slot.
    """
    with monkeypatch.context() as patch:
        patch.setattr(recovery, "compute_step_offset", lambda *_: 0)
        patch.setattr(holder, "MAX_EARLIER_ELECTION_COUNT", 0)
        return TwoAuthoritySimulation((1, 1), first_save_count=30)


@pytest.mark.parametrize("copy_site", [FIRST_SITE, SECOND_SITE])
@pytest.mark.parametrize("kept_site", [FIRST_SITE, SECOND_SITE])
def test_recoveries_with_equal_ids_keep_their_rows(monkeypatch, copy_site, kept_site):
    simulation = create_simulation_without_recovery_ids(monkeypatch)
    other_site = FIRST_SITE + SECOND_SITE - kept_site
    simulation.loop.run_for(5)
    backups, other_anchor = simulation.create_backups(), simulation.get_anchor(other_site)
    simulation.reconcile_in_copy_of(copy_site)
    simulation.stop_sites(simulation.sites)
    simulation.start_sites(simulation.sites)
    simulation.loop.run_for(7)
    for machine, backup in zip(simulation.machines, backups, strict=True):
        assert machine.disk.rows.items() >= backup.rows.items()

    if kept_site == FIRST_SITE:
        plan = simulation.recover_at(kept_site)
        assert (
            f"4 of 5 answering sites have them, up to step {other_anchor.step} " in plan.explanation
        )
    else:
        # `recover` refuses to abandon later steps whose ancestry it cannot verify.
        simulation.stop_sites([other_site])
        plan = simulation.recover_at(kept_site)
        simulation.start_site(other_site)
    assert is_history_abandoned(other_anchor, plan.entry.record)
    simulation.loop.run_for(20)
    kept_records = {row.record for row in backups[kept_site].rows.values()}
    for site, machine in enumerate(simulation.machines):
        assert simulation.list_audit_errors(site) == []
        assert kept_records <= {row.record for row in machine.disk.rows.values()}


def test_recovery_row_proves_a_fork_to_the_site_that_requested_it(monkeypatch):
    simulation = create_simulation_without_recovery_ids(monkeypatch)
    root = simulation.copies[FIRST_SITE].recovery.record
    row = simulation.machines[FIRST_SITE].disk.rows[root.slot]
    replica, other_replica, sender = (
        simulation.hosts[site].engine.replica for site in (SECOND_SITE, 1, FIRST_SITE)
    )
    # A lower term would show the fork without the row.
    entry = replace(sender.committed.entries[0], record=sender.anchor.replace_fields(term=100))
    committed = replace(sender.committed, entries=(entry,))
    reply = AncestryReply(replica.state.witnessed.slot, [row], committed)
    replica.apply_input(Receive(FIRST_SITE, reply))
    assert replica.fork.other_row == row
    other_replica.apply_input(Receive(SECOND_SITE, ForkProof(replica.fork)))
    assert other_replica.fork is None
