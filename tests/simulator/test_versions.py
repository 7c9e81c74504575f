"""Evaluation, retention and rollback of versions, on the engine that ships."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import astuple, replace

from parallax_walk.adapter.weights import Weights
from parallax_walk.config.manifest import Rollback
from parallax_walk.engine.reporting import list_version_statuses
from parallax_walk.errors import WorkerError
from parallax_walk.protocol.records import Kind
from parallax_walk.protocol.versions import (
    AbstentionCause,
    Comparison,
    Estimate,
    Measurement,
    Version,
)
from parallax_walk.storage.layout import VERSIONS_KEY, find_snapshot_name
from parallax_walk.testbed.simulator import evaluator
from parallax_walk.testbed.simulator.trainer import SimulatedTrainer
from tests.simulator.scripted import ScriptedSimulation


class VersionSimulation(ScriptedSimulation):
    """`get_loss(step, site)` gives the loss of the weights that were first committed at a step."""

    def __init__(self, monkeypatch, site_count=9, get_loss=None, **options):
        self.get_loss = get_loss or (lambda step, site: 4 - step / 1000)
        monkeypatch.setattr(evaluator, "compute_loss", self.compute_loss)
        super().__init__(site_count, **options)

    @property
    def head(self):
        return self.checker.chosen[-1]

    def compute_loss(self, weights, site):
        records = self.checker.history.proposed.values()
        step = min(item.step for item in records if item.weights_hash == weights.weights_hash)
        return self.get_loss(step, site)

    def wait_until(self, condition, timeout_s=90):
        assert self.loop.run_until(condition, timeout_s)

    def wait_for_publication(self):
        step = self.head.step
        self.wait_until(lambda: self.head.published.step > step)

    def list_steps(self, site):
        return [item.step for item in self.hosts[site].engine.publisher.list_published()]

    def order_rollback(self, version, is_import=False):
        order = Rollback(self.manifest.serial + 1, version, is_import)
        self.authority._push_manifest(replace(self.manifest, rollback=order))


def test_lasting_damage_is_never_published_and_pauses_until_a_rollback(monkeypatch):
    simulation = VersionSimulation(monkeypatch)
    simulation.wait_for_publication()
    first_step = simulation.head.step + 1
    simulation.get_loss = lambda step, site: 4 - step / 1000 if step < first_step else 9.0
    simulation.wait_until(lambda: simulation.head.review.consecutive_held_count == 3)
    simulation.loop.run_for(5)
    paused = simulation.head
    simulation.loop.run_for(20)
    assert simulation.head.step == paused.step < first_step + 25
    assert paused.published.step < first_step
    for site in simulation.sites:
        status = simulation.get_status(site)
        assert f"`parallax consortium rollback {paused.review.best.step}`" in status.pause_reason
        assert [item.cause for item in status.held_versions] == ["worse_than_best"] * 3
        assert simulation.list_steps(site)[-1] == paused.published.step

    simulation.get_loss = lambda step, site: 4 - step / 1000
    simulation.order_rollback(paused.review.best)
    simulation.wait_for_saves(5)
    simulation.wait_for_publication()
    assert simulation.get_status(0).pause_reason is None
    assert simulation.head.review.best.step > paused.step


def test_transient_damage_is_held_even_if_its_site_vouches_for_it(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    simulation.wait_for_publication()
    simulation.wait_until(lambda: simulation.head.staged.step > simulation.head.published.step)
    damaged_step = simulation.head.staged.step

    def get_loss(step, site):
        return 4.0 if step != damaged_step else 0.0 if site == 2 else 4.5

    simulation.get_loss = get_loss
    simulation.wait_for_publication()
    assert [item.step for item in simulation.head.review.held] == [damaged_step]
    assert all(record.published.step != damaged_step for record in simulation.checker.chosen)
    assert simulation.get_status(0).pause_reason is None


def test_failing_evaluators_are_replaced_and_nothing_is_published_without_two(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=12)
    working_sites = set()
    measure_version = evaluator.SimulatedEvaluator.measure_version
    monkeypatch.setattr(
        evaluator.SimulatedEvaluator,
        "measure_version",
        lambda self, task: (
            measure_version(self, task) if self._host.site in working_sites else WorkerError("full")
        ),
    )
    simulation.loop.run_for(3)
    before = simulation.head
    simulation.loop.run_for(8)
    assert simulation.head.published == before.published
    assert simulation.head.step > before.step + 10
    assert simulation.get_status(0).evaluation_error == "full"
    working_sites.add(11)
    simulation.wait_until(lambda: simulation.hosts[0].engine.replica.witnessed.anchor.review.held)
    assert simulation.head.published == before.published
    assert "failed to evaluate" in simulation.get_status(0).publication_notice
    working_sites.add(10)
    simulation.wait_until(lambda: simulation.head.published != before.published)


@pytest.mark.parametrize("restarts", [False, True])
def test_last_updates_are_published_and_orders_obeyed_without_a_trainer(monkeypatch, restarts):
    simulation = VersionSimulation(monkeypatch)
    monkeypatch.setattr(SimulatedTrainer, "is_ready", lambda self: False)
    if restarts:
        simulation.stop_sites(simulation.sites)
        simulation.start_sites(simulation.sites)
    simulation.loop.run_for(3)
    simulation.wait_until(lambda: simulation.head.published.step == simulation.head.step)
    simulation.authority.pause_walk()
    simulation.order_rollback(simulation.manifest.genesis.published)
    simulation.wait_until(lambda: simulation.head.kind is Kind.ROLLBACK)
    assert astuple(simulation.head.published)[:2] == (
        simulation.head.step,
        simulation.manifest.genesis.weights_hash,
    )


def test_initial_best_and_spaced_versions_survive_retention_and_lost_disks(monkeypatch):
    simulation = VersionSimulation(
        monkeypatch, 12, lambda step, site: 4 + min(0.15, abs(step - 25) / 50), link_offsets=(1, 2)
    )
    simulation.wait_until(lambda: simulation.head.step > 100)
    simulation.authority.pause_walk()
    simulation.loop.run_for(10)
    steps, best = simulation.list_steps(0), simulation.head.review.best
    distances = [abs(record.published.step - 25) for record in simulation.checker.chosen]
    assert steps[0] == 0 and best.step in steps and abs(best.step - 25) == min(distances)
    assert len(steps) <= 13 and max(np.diff(steps)) <= 25
    statuses = list_version_statuses(simulation.hosts[0].engine)
    assert [item.step for item in statuses if item.is_best] == [best.step]
    for item in statuses[1:]:
        assert item.held_out_loss == pytest.approx(simulation.get_loss(item.step, 0), abs=0.02)

    region = [site for site in simulation.sites if site % 4 == 1]
    simulation.stop_sites(region)
    for site in region:
        simulation.machines[site].disk = simulation.create_disk()
    simulation.start_sites(region)

    def get_name(site):
        return find_snapshot_name(simulation.machines[site].disk.blobs, best.weights_hash)

    simulation.machines[0].disk.delete_blobs([get_name(0)])
    simulation.machines[2].disk.write_blob(get_name(2), b"corrupt")
    simulation.loop.run_for(75)
    blob = simulation.machines[3].disk.read_blob(get_name(3))
    for site in simulation.sites:
        assert simulation.list_steps(site) == steps
        assert simulation.machines[site].disk.read_blob(get_name(site)) == blob


def test_training_after_a_rollback_to_step_0_is_not_held_and_replaces_the_best(monkeypatch):
    simulation = VersionSimulation(monkeypatch)
    simulation.wait_for_publication()
    resume = simulation.authority.pause_walk()
    simulation.loop.run_for(5)
    best = simulation.head.review.best
    simulation.get_loss = lambda step, site: 4.9
    simulation.order_rollback(simulation.manifest.genesis.published)
    resume()
    simulation.wait_for_saves(15)
    review = simulation.head.review
    assert review.held == () and best.step in simulation.list_steps(0)
    assert min(review.baseline.step, review.best.step) > best.step


@pytest.mark.parametrize(("loss", "is_published"), [(3.0, True), (9.0, False)])
def test_walk_waits_for_an_import_and_evaluates_it(monkeypatch, loss, is_published):
    simulation = VersionSimulation(monkeypatch, link_offsets=(1,))
    weights = Weights(np.full(simulation.schedule.parameter_count, 7, np.int16))
    simulation.order_rollback(Version(0, weights.weights_hash, 0), is_import=True)
    simulation.loop.run_for(5)
    step = simulation.head.step
    simulation.loop.run_for(5)
    assert simulation.head.step == step
    assert "parallax import" in simulation.get_status(0).pause_reason
    simulation.authority.pause_walk()
    # The pause has to reach the holder before the weights do.
    simulation.loop.run_for(1)
    simulation.get_loss = lambda index, site: loss if index > step else 4.0
    simulation.checker.history.newest._weights[weights.weights_hash] = weights
    simulation.hosts[4].engine.publisher.archive.store_weights(weights)
    simulation.loop.run_for(10)
    assert simulation.head.weights_hash == weights.weights_hash
    assert (simulation.head.published.weights_hash == weights.weights_hash) == is_published


def test_fastest_of_several_slow_evaluators_does_not_decide_alone(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    simulation.authority.pause_walk()
    simulation.loop.run_for(10)
    published = simulation.head.published

    def start_evaluation(self, manifest, task, callback):
        delay_s = 60 if self._host.site == 2 else 150
        self._host.call_later(delay_s, lambda: callback(self.measure_version(task)))

    monkeypatch.setattr(evaluator.SimulatedEvaluator, "start_evaluation", start_evaluation)
    simulation.get_loss = lambda step, site: 4 if step <= published.step else 0 if site == 2 else 9
    simulation.authority.pause_walk()()
    simulation.wait_for_saves(3)
    simulation.authority.pause_walk()
    simulation.wait_until(lambda: simulation.head.review.held, timeout_s=200)
    assert simulation.head.published == published


def test_versions_of_release_0_2_0_stay_except_an_unpublished_one(monkeypatch):
    simulation = VersionSimulation(monkeypatch)
    simulation.wait_until(lambda: simulation.head.published.step > 40)
    simulation.stop_sites([0])
    disk = simulation.machines[0].disk
    best, staged = Version(1, b"best", 0, 2.5), Version(10**6, b"staged", 0, 1.0)
    disk.write_batch(
        {VERSIONS_KEY: msgspec.msgpack.encode([astuple(best)[:4], astuple(staged)[:4]])}, []
    )
    disk.sync()
    simulation.start_sites([0])
    simulation.wait_for_publication()
    versions = simulation.hosts[0].engine.publisher.archive.versions
    assert best in versions and staged not in versions


def test_pinned_texts_vouch_for_the_last_version_of_an_idle_walk(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    measure_version = evaluator.SimulatedEvaluator.measure_version
    abstention = Measurement(abstention_cause=AbstentionCause.TOO_FEW_UNITS)
    monkeypatch.setattr(evaluator.SimulatedEvaluator, "measure_version", lambda *_: abstention)
    simulation.wait_until(lambda: simulation.head.review.held)
    simulation.authority.pause_walk()
    simulation.loop.run_for(30)
    assert simulation.head.published.step < simulation.head.step
    assert "pin-texts" in simulation.get_status(0).publication_notice
    monkeypatch.setattr(evaluator.SimulatedEvaluator, "measure_version", measure_version)
    simulation.authority._push_manifest(replace(simulation.manifest, evaluation_texts=("Text.",)))
    simulation.wait_until(lambda: simulation.head.published.step == simulation.head.step)
    assert simulation.get_status(0).publication_notice is None


def test_idle_version_is_evaluated_again_after_its_evaluators_failed(monkeypatch):
    def measure_version(self, task):
        if self._host.site == 0:
            return Measurement(abstention_cause=AbstentionCause.NO_NOTES)
        return WorkerError("no quorum")

    simulation = VersionSimulation(monkeypatch, site_count=5)
    with monkeypatch.context() as patch:
        patch.setattr(evaluator.SimulatedEvaluator, "measure_version", measure_version)
        simulation.wait_until(lambda: simulation.head.review.held)
        simulation.authority.pause_walk()
        simulation.loop.run_for(30)
        assert simulation.head.published.step < simulation.head.step
    simulation.wait_until(lambda: simulation.head.published.step == simulation.head.step)


def test_last_version_of_an_idle_walk_is_published_once_the_budgets_are_usable(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    abstention = Measurement(abstention_cause=AbstentionCause.UNREADABLE)
    with monkeypatch.context() as patch:
        patch.setattr(evaluator.SimulatedEvaluator, "measure_version", lambda *_: abstention)
        simulation.wait_until(lambda: simulation.head.review.held)
        simulation.authority.pause_walk()
        simulation.loop.run_for(30)
        slot = simulation.head.slot
        simulation.loop.run_for(30)
        assert simulation.head.published.step < simulation.head.step
        assert simulation.head.slot <= slot + 6
    simulation.wait_until(lambda: simulation.head.published.step == simulation.head.step)
    simulation.wait_until(lambda: simulation.get_status(0).publication_notice is None)


def test_idle_version_is_measured_again_after_one_site_has_paid(monkeypatch):
    simulation, usable_sites = VersionSimulation(monkeypatch, site_count=5), set()
    comparison = Comparison(Estimate(4.0, 0.01), Estimate(-1.0, 0.01), budget_share=1 / 6)
    charged_sites = []

    def measure_version(self, task):
        if not task.plan.measures_loss:
            return Measurement(distance=1.0)
        if self._host.site in usable_sites:
            charged_sites.append(self._host.site)
            return Measurement(comparison)
        return Measurement(abstention_cause=AbstentionCause.UNREADABLE)

    monkeypatch.setattr(evaluator.SimulatedEvaluator, "measure_version", measure_version)
    simulation.wait_until(lambda: simulation.head.review.held)
    simulation.authority.pause_walk()
    simulation.loop.run_for(20)
    usable_sites.add(0)
    simulation.wait_until(
        lambda: simulation.head.review.next_measurement_step > simulation.head.step
    )
    assert simulation.head.published.step < simulation.head.step
    simulation.stop_sites([0])
    simulation.start_sites([0])
    usable_sites.update(simulation.sites)
    simulation.loop.run_for(90)
    assert sorted(charged_sites) == simulation.sites
    assert simulation.head.published.step == simulation.head.step


def test_window_length_of_release_0_4_0_is_recorded_before_a_version_is_staged(monkeypatch):
    def list_losses():
        statuses = list_version_statuses(simulation.hosts[0].engine)
        return [item.held_out_loss for item in statuses if item.held_out_loss is not None]

    with monkeypatch.context() as patch:
        patch.setattr(
            "parallax_walk.engine.versions.review.get_loss_source", lambda _: "private notes"
        )
        simulation = VersionSimulation(monkeypatch, site_count=5)
        simulation.wait_for_publication()
        simulation.authority.pause_walk()
        simulation.loop.run_for(20)
    simulation.loop.run_for(5)
    assert list_losses()
    training = replace(simulation.manifest.training, sequence_length=17)
    simulation.authority._push_manifest(replace(simulation.manifest, training=training))
    simulation.loop.run_for(5)
    assert not list_losses()


def test_recovery_without_the_best_version_compares_with_the_published_one(monkeypatch):
    simulation = VersionSimulation(monkeypatch, get_loss=lambda step, site: 3.0)
    simulation.wait_until(lambda: simulation.head.review.baseline)
    simulation.wait_for_publication()
    resume_walk = simulation.authority.pause_walk()
    simulation.loop.run_for(15)
    baseline, published = simulation.head.review.baseline, simulation.head.published
    simulation.stop_sites(simulation.sites)
    for machine in simulation.machines:
        machine.disk.delete_blobs([find_snapshot_name(machine.disk.blobs, baseline.weights_hash)])
    simulation.start_sites(simulation.sites)
    simulation.run_recover()
    # Far above the published version's loss, and still below the base model's.
    simulation.get_loss = lambda step, site: 3.0 if step <= published.step else 3.8
    resume_walk()
    simulation.wait_until(
        lambda: simulation.head.review.held or simulation.head.published != published
    )
    assert simulation.head.published == published
    assert simulation.head.review.held[-1].cause == "worse_than_best"


def test_reports_do_not_decide_after_their_loss_source_has_changed(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    engine = simulation.hosts[0].engine

    def get_reports():
        return engine.publisher.evaluations.get_decisive_reports(engine.replica.anchor, 0.0)

    simulation.wait_until(get_reports)
    manifest = replace(simulation.manifest, evaluation_texts=("Text.",))
    monkeypatch.setattr(type(engine.context), "manifest", property(lambda _: manifest), False)
    assert get_reports() is None


def test_rollback_to_a_version_that_one_site_retains_is_published_at_once(monkeypatch):
    simulation = VersionSimulation(monkeypatch, site_count=5)
    archive = simulation.hosts[0].engine.publisher.archive
    archive._newest_count = 100
    simulation.wait_until(lambda: len(archive.versions) > 20)
    versions = [item for item in archive.versions if item.step not in simulation.list_steps(1)]
    for version in versions[:5]:
        simulation.order_rollback(Version(*astuple(version)[:3]))
        simulation.wait_until(lambda: simulation.head.rollback_serial == simulation.manifest.serial)
    records = [item for item in simulation.checker.chosen if item.kind is Kind.ROLLBACK]
    assert len(records) == 5
    assert all(item.published.step == item.step for item in records)
    assert all(item.review.baseline == item.published for item in records)


def test_status_names_the_step_to_return_to_if_damage_leaves_no_trainer(monkeypatch):
    simulation = VersionSimulation(monkeypatch)
    simulation.wait_for_publication()
    first_step = simulation.head.step + 1
    simulation.get_loss = lambda step, site: 4 - step / 1000 if step < first_step else 9.0
    simulation.wait_until(lambda: simulation.head.step > first_step)
    for machine in simulation.machines:
        machine.is_trainer_hung = True

    def has_advice():
        status = simulation.get_status(0)
        return (
            status.pause_cause in ("no_trainer", "skipped_visits")
            and "consortium rollback" in status.pause_reason
        )

    simulation.wait_until(has_advice, 300)


@pytest.mark.parametrize("is_idle", [True, False])
def test_close_version_is_published_after_a_site_with_notes_restarts(monkeypatch, is_idle):
    share = Estimate(0.0, 0.05)
    loss, change = Estimate(4.0, 0.01), Estimate(-1.0, 0.01)
    comparison = Comparison(loss, change, Estimate(5.0, 0.01), None, share, budget_share=1 / 6)

    def measure_version(self, task):
        if self._host.site > 1:
            return Measurement(abstention_cause=AbstentionCause.NO_NOTES, distance=0.0)
        result = comparison if task.plan.measures_loss else None
        return Measurement(result, distance=0.0, example_share=share)

    package = "parallax_walk.engine.versions"
    monkeypatch.setattr(f"{package}.review.get_loss_source", lambda _: "private notes/16")
    monkeypatch.setattr(f"{package}.verdict.compute_next_measurement_step", lambda *_: 10**6)
    monkeypatch.setattr(evaluator.SimulatedEvaluator, "measure_version", measure_version)
    simulation = VersionSimulation(monkeypatch, site_count=5)
    simulation.wait_until(lambda: simulation.head.published.distance is not None)
    simulation.stop_sites([1])
    simulation.wait_until(lambda: simulation.hosts[0].engine.replica.anchor.review.held)
    notice, published = simulation.get_status(0).publication_notice, simulation.head.published
    if is_idle:
        simulation.authority.pause_walk()
    simulation.loop.run_for(15)
    assert simulation.head.published == published
    step = simulation.head.step
    simulation.start_sites([1])
    simulation.wait_until(lambda: simulation.head.published.step >= step)
    simulation.wait_until(lambda: simulation.get_status(0).publication_notice is None)
    assert f"{simulation.manifest.sites[1].site_id} sent no report" in notice
    assert "pin-texts" not in notice
