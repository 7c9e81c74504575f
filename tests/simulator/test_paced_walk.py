"""A walk that is slowed to save its privacy budget stays healthy."""

from functools import partial

import pytest
from msgspec.structs import replace

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.protocol.records import Kind
from parallax_walk.training.privacy.pacing import (
    SECONDS_PER_DAY,
    compute_round_s,
    count_full_speed_visits,
)
from tests.simulator.scripted import ScriptedSimulation
from tests.simulator.test_runs import RunSimulation

SITE_COUNT, FULL_SPEED_STEPS = 5, 60


def start_paced_walk(interval_s, **options):
    privacy = PrivacySettings(
        planned_visit_count=24, paced_days=1, full_speed_steps=FULL_SPEED_STEPS
    )
    round_s = compute_round_s(privacy, count_full_speed_visits(privacy, SITE_COUNT))
    privacy = replace(privacy, paced_days=interval_s * SITE_COUNT / round_s)
    simulation = ScriptedSimulation(SITE_COUNT, privacy=privacy, **options)
    assert simulation.get_status(0).pacing_notice is None
    assert simulation.loop.run_until(lambda: get_step(simulation) >= FULL_SPEED_STEPS, 90)
    return simulation


def get_step(simulation):
    return simulation.checker.chosen[-1].step


def count_events(simulation, name):
    return sum(simulation.get_status(site).counters.get(name, 0) for site in simulation.sites)


@pytest.mark.parametrize(("depth", "interval_s"), [(0, 2.0), (3, 2.0), (3, 0.3)])
def test_updates_keep_the_interval_and_no_visit_is_dropped(depth, interval_s):
    simulation = start_paced_walk(interval_s, lookahead_depth=depth)
    drop_count = count_events(simulation, "early_visit_dropped")
    simulation.loop.run_for(20 * interval_s)
    assert 15 <= get_step(simulation) - FULL_SPEED_STEPS <= 20
    assert count_events(simulation, "early_visit_dropped") == drop_count
    assert "the privacy budget lasts" in simulation.get_status(0).pacing_notice


def test_long_wait_publishes_raises_no_alarm_and_survives_a_crash():
    simulation = start_paced_walk(240, walk=WalkSettings(publish_interval_s=30))
    started_at, epoch = simulation.loop.now, simulation.checker.chosen[-1].epoch
    for _ in range(8):
        simulation.loop.run_for(25)
        status = simulation.get_status(0)
        assert (status.pause_reason, status.epoch) == (None, epoch)
        assert status.commit_age_s < 65
    assert status.published_step == status.step == FULL_SPEED_STEPS
    holder = simulation.checker.chosen[-1].next_holder.site
    simulation.cut_power([holder])
    simulation.start_site(holder)
    assert simulation.loop.run_until(lambda: get_step(simulation) > FULL_SPEED_STEPS, 60)
    assert simulation.loop.now - started_at == pytest.approx(240, abs=10)


def test_restart_of_all_sites_with_wrong_dates_repeats_at_most_one_wait():
    simulation = start_paced_walk(40)
    simulation.loop.run_for(20)
    simulation.cut_power(simulation.sites)
    # Each new process has another monotonic clock, and here also another date.
    simulation.start_sites(simulation.sites)
    for site, day_count in enumerate((1, -1, 400, -400, 0)):
        unix_time = simulation.hosts[site].get_unix_time() + day_count * SECONDS_PER_DAY
        simulation.hosts[site].get_unix_time = partial(max, 0, unix_time)
    simulation.loop.run_for(15)
    assert get_step(simulation) == FULL_SPEED_STEPS
    simulation.loop.run_for(35)
    assert get_step(simulation) == FULL_SPEED_STEPS + 1


def test_lifting_the_pace_ends_a_wait_at_once():
    simulation = start_paced_walk(4000)
    manifest = simulation.manifest
    privacy = replace(manifest.training.privacy, paced_days=None)
    training = replace(manifest.training, privacy=privacy)
    simulation.sign_manifest(replace(manifest, serial=manifest.serial + 1, training=training))
    simulation.install_newest_manifest(0)
    simulation.wait_for_saves(10, timeout_s=15)
    assert simulation.get_status(0).pacing_notice is None


@pytest.mark.parametrize("depth", [0, 3])
def test_open_sites_do_not_run_ahead_of_closed_ones(depth):
    simulation = ScriptedSimulation(
        7, privacy=PrivacySettings(paced_days=30), lookahead_depth=depth
    )
    simulation.wait_for_saves(20)
    closed_trainers = [simulation.hosts[site].trainer for site in simulation.sites[2:]]
    for trainer in closed_trainers:
        trainer.is_ready = lambda: False
    simulation.loop.run_for(40)
    authors = [record.author for record in simulation.checker.chosen if record.kind is Kind.UPDATE]
    counts = sorted(map(authors.count, simulation.sites))
    assert counts[-1] <= counts[3] + 6
    status = simulation.get_status(3)
    assert status.pause_reason is None
    assert "at most half of the sites are ready" in status.pacing_notice
    for trainer in closed_trainers:
        del trainer.is_ready
    simulation.wait_for_saves(20, timeout_s=20)


def test_site_with_several_steps_per_visit_does_not_count_as_ahead():
    privacy = PrivacySettings(planned_visit_count=8, paced_days=30)
    simulation = ScriptedSimulation(3, privacy=privacy)
    trainers = [simulation.hosts[site].trainer for site in range(3)]

    def run_steps(run_passes, step_count, manifest, *arguments):
        training = replace(manifest.training, steps_per_visit=step_count)
        run_passes(replace(manifest, training=training), *arguments)

    def count_visits(site):
        records = simulation.checker.chosen
        return sum(record.kind is Kind.UPDATE and record.author == site for record in records)

    for trainer, step_count in zip(trainers, (1, 1, 16), strict=True):
        trainer._run_passes = partial(run_steps, trainer._run_passes, step_count)
    trainers[2].is_ready = lambda: False
    assert simulation.loop.run_until(lambda: min(map(count_visits, (0, 1))) >= 8, 60)
    del trainers[2].is_ready
    assert simulation.loop.run_until(lambda: count_visits(2) >= 8, 60)


@pytest.mark.parametrize("closes_before_run", [False, True])
def test_open_sites_do_not_run_ahead_in_a_later_run(closes_before_run):
    privacy, walk = PrivacySettings(paced_days=30), WalkSettings(start_site_count=2)
    simulation = RunSimulation(5, privacy=privacy, walk=walk)
    simulation.wait_for_saves(150, timeout_s=120)

    def close_sites():
        for site in simulation.sites[2:]:
            simulation.hosts[site].trainer.is_ready = lambda: False

    if closes_before_run:
        close_sites()
    simulation.authority.start_run(8)
    simulation.wait_for_run(700)
    simulation.wait_for_saves(5)
    close_sites()
    simulation.loop.run_for(40)
    assert simulation.head.update_count <= 20
    assert "at most half of the sites are ready" in simulation.get_status(3).pacing_notice
