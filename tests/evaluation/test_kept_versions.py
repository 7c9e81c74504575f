"""Versions that are promised to stay outlive runs, rollbacks, recoveries and other pins."""

import pytest

from parallax_walk.admin.versions import retain_version
from parallax_walk.engine.reporting import list_version_statuses
from parallax_walk.engine.versions import read_leases
from parallax_walk.testbed.simulator import evaluator
from tests.evaluation.governed_simulation import TensorSimulation, export_tensors
from tests.simulator.scripted import ScriptedSimulation


@pytest.fixture
def simulation(monkeypatch):
    return TensorSimulation(monkeypatch)


def pin_exclusive_version(simulation, site):
    version = simulation.get_archive(site).list_published()[-1]
    simulation.get_archive(site).leases.renew_lease(version.step)
    simulation.wait_for_deletion(version, kept_sites=[site])
    return version


def publish_versions(simulation, count=6):
    for _ in range(count):
        simulation.wait_for_publication()


def judge_on_other_texts(simulation, monkeypatch):
    """Return the best version, after one was held for being worse than the base model."""
    resume_walk = simulation.pause_walk()
    best = simulation.head.review.best
    with monkeypatch.context() as patch:
        patch.setattr(evaluator, "BASE_LOSS", 3.0)
        simulation.pin_texts(("Another task.",))
        resume_walk()
        simulation.wait_until(lambda: simulation.head.review.best.step == 0)
        resume_walk = simulation.pause_walk()
    return best, resume_walk


@pytest.mark.parametrize("order", ["run", "rollback"])
def test_best_on_the_previous_texts_stays(simulation, monkeypatch, order):
    best, resume_walk = judge_on_other_texts(simulation, monkeypatch)
    if order == "run":
        simulation.authority.start_run(24)
        simulation.wait_for_run()
    else:
        simulation.roll_back(simulation.manifest.genesis.published)
    resume_walk()
    publish_versions(simulation)
    assert simulation.list_storing_sites(best) == simulation.sites


@pytest.mark.parametrize("order", ["run", "rollback"])
def test_best_of_the_previous_run_outlives_the_next_order(simulation, order):
    resume_walk = simulation.pause_walk()
    best = simulation.head.review.best
    simulation.authority.start_run(24)
    simulation.wait_for_run()
    resume_walk()
    publish_versions(simulation, 2)
    resume_walk = simulation.pause_walk()
    second_best = simulation.head.review.best
    if order == "run":
        simulation.authority.start_run(24)
        simulation.wait_for_run()
    else:
        simulation.roll_back(simulation.manifest.create_initial_version(simulation.head.run))
    resume_walk()
    publish_versions(simulation)
    for version in (best, second_best):
        assert version.update_count
        assert simulation.list_storing_sites(version) == simulation.sites


@pytest.mark.parametrize("is_lossy", [False, True])
def test_pin_outlives_a_recovery_that_its_site_has_missed(simulation, is_lossy):
    backups = simulation.create_backups()
    publish_versions(simulation, 2)
    version = pin_exclusive_version(simulation, 4)
    simulation.stop_sites([4])
    if is_lossy:
        simulation.restore_sites(simulation.sites[:4], backups, "file_copy")
        simulation.start_sites(simulation.sites[:4])
    simulation.loop.run_for(10)
    plan = simulation.run_recover(waits_for_leases=True)
    assert plan.may_have_lost_saved_updates == is_lossy
    assert version not in plan.entry.record.recovery.versions
    simulation.start_sites([4])
    publish_versions(simulation)
    assert simulation.list_storing_sites(version) == [4]


def test_retained_version_outlives_a_restore_of_every_database(simulation):
    backups = simulation.create_backups()
    publish_versions(simulation, 2)
    version = simulation.get_archive(0).list_published()[-1]
    tensors = export_tensors(simulation.read_weights(0, version))
    simulation.push_order(retain_version, version)
    publish_versions(simulation)
    simulation.restore_databases(backups)
    simulation.run_recover(waits_for_leases=True)
    publish_versions(simulation)
    for site in simulation.sites:
        assert simulation.list_served_tensors(site)[version.step] == tensors
        assert simulation.get_status(site).publication_notice is None


def test_retention_covers_the_copies_of_its_values(simulation):
    version = simulation.get_archive(0).list_published()[-1]
    simulation.push_order(retain_version, version)
    resume_walk = simulation.pause_walk()
    simulation.roll_back(version)
    steps = [version.step, simulation.head.published.step]
    steps.append(simulation.import_weights(simulation.read_weights(0, version)).step)
    resume_walk()
    publish_versions(simulation)
    for host in simulation.hosts.values():
        statuses = list_version_statuses(host.engine)
        assert [item.step for item in statuses if item.retention_reason] == steps


def test_pin_of_a_job_outlives_any_number_of_single_pins(simulation):
    version = pin_exclusive_version(simulation, 0)
    leases = simulation.get_archive(0).leases
    leases.renew_lease(version.step)
    for step in range(3 * read_leases.MAX_LEASE_COUNT):
        leases.renew_lease(10**6 + step)
    publish_versions(simulation, 2)
    assert simulation.list_storing_sites(version) == [0]
    assert len(leases.list_steps()) == read_leases.MAX_LEASE_COUNT


def test_single_pin_outlives_pins_of_every_version_of_an_hour(simulation):
    version = pin_exclusive_version(simulation, 0)
    for step in range(30 + 17):
        simulation.get_archive(0).leases.renew_lease(10**6 + step)
    publish_versions(simulation, 2)
    assert simulation.list_storing_sites(version) == [0]


def test_pin_at_an_idle_site_survives_a_kill_soon_afterwards():
    simulation = ScriptedSimulation(5)
    simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    for step in (1, 2, 3):
        simulation.hosts[0].engine.publisher.archive.leases.renew_lease(step)
        simulation.loop.run_for(0.05)
        simulation.stop_sites([0])
        simulation.start_site(0)
        assert step in simulation.hosts[0].engine.publisher.archive.leases.list_steps()
        simulation.loop.run_for(3)
