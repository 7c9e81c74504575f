"""A private visit that keeps failing, or whose update is never committed, stops costing budget."""

import contextlib
import math
from collections import Counter
from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.training.privacy import attempts, visit
from parallax_walk.training.privacy.budget import open_budget
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.privacy.step import PrivateSteps
from parallax_walk.training.replay import load_model
from parallax_walk.workers.messages import Failed, Train, Trained
from parallax_walk.workers.trainer_worker import TrainerWorker
from tests.notes.note_files import encode_rows, run_data_command
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES, SETTINGS

DAY_S = 24 * 3600
PRIVATE_SETTINGS = replace(
    SETTINGS, steps_per_visit=2, sequence_length=8, privacy=PrivacySettings(expected_batch_size=4)
)


@pytest.fixture
def notes(tmp_path):
    return replace(NOTES, privacy_budget_file=str(tmp_path / "budget"))


def train_in_new_worker(notes, data_position=0):
    """Return the worker's reply, or None if it has run out of memory."""
    channel, buffer = Mock(), Mock(get_values=lambda _: INITIAL_WEIGHTS.values)
    channel.receive.return_value = None
    hello = SimpleNamespace(notes=notes, worker=WorkerConfig(), settings=None)
    shared = Mock(grid_step=INITIAL_WEIGHTS.grid_step, changed_pages=None)
    with contextlib.suppress(torch.OutOfMemoryError):
        worker = TrainerWorker(channel, buffer, load_model(MODEL), hello)
        worker._handle_train(Train(shared, PRIVATE_SETTINGS, 0, data_position, math.inf, 0))
        return channel.send.call_args_list[0].args[0]
    return None


def count_charges(notes):
    return sum(open_budget(notes).files.read_history().charges.values())


@pytest.mark.parametrize("fault", ["out_of_memory", "oversized_update"])
def test_only_the_first_of_many_failed_visits_is_charged(notes, monkeypatch, fault):
    assert isinstance(train_in_new_worker(notes), Trained)
    initial_count, round_change = count_charges(notes), visit.round_change
    with monkeypatch.context() as patch:
        if fault == "out_of_memory":
            patch.setattr(
                RowClipper, "compute_clipped_sum", Mock(side_effect=torch.OutOfMemoryError)
            )
        else:
            patch.setattr(
                visit, "round_change", lambda change, *rest: round_change(1e3 * change, *rest)
            )
        replies = [train_in_new_worker(notes, 2) for _ in range(5)]
    assert all(
        reply is None if fault == "out_of_memory" else reply.is_machine_fault for reply in replies
    )
    expected_count = initial_count + (1 if fault == "out_of_memory" else 2)
    assert count_charges(notes) == expected_count
    assert isinstance(train_in_new_worker(notes, 2), Trained)
    assert count_charges(notes) == expected_count + PRIVATE_SETTINGS.steps_per_visit


def list_attempts(directory, monkeypatch, day_count, is_committed):
    """Return the times of the charged visits and of the probes of a site that is always asked."""
    clock, data_position, times = SimpleNamespace(), 0, {False: [], True: []}
    monkeypatch.setattr(attempts, "time", clock)
    now = 0
    clock.time = lambda: now
    while now < day_count * DAY_S:
        try:
            with attempts.record_attempt(directory / "budget", data_position) as attempt:
                times[attempt.is_probe].append(now)
                data_position += is_committed(now, attempt.is_probe)
            now += 10
        except attempts.UncommittedVisitsError as error:
            now += error.remaining_s
    return times[False], times[True]


def test_updates_that_are_never_committed_cost_eight_visits_in_a_year(tmp_path, monkeypatch):
    charges, probes = list_attempts(tmp_path, monkeypatch, 365, lambda *_: False)
    assert len(charges) == 8 and probes[-1] > 364 * DAY_S
    assert max(later - earlier for earlier, later in pairwise(charges + probes)) == 6 * 3600


def test_repaired_site_trains_at_full_speed_within_six_hours(tmp_path, monkeypatch):
    repaired_at = 7.7 * DAY_S
    charges, probes = list_attempts(tmp_path, monkeypatch, 8, lambda now, _: now >= repaired_at)
    assert sum(now >= repaired_at for now in probes) == 1
    assert repaired_at < charges[8] <= repaired_at + 6 * 3600
    assert {later - earlier for earlier, later in pairwise(charges[8:])} == {10}


def test_fault_that_spares_probes_costs_one_visit_for_each(tmp_path, monkeypatch):
    charges, _ = list_attempts(tmp_path, monkeypatch, 3, lambda _, is_probe: is_probe)
    assert Counter(now // DAY_S for now in charges) == {0: 11, 1: 4, 2: 4}


def test_probe_computes_no_gradient_of_notes_and_costs_nothing(notes, monkeypatch):
    monkeypatch.setattr(attempts, "FIRST_DELAY_S", 1e-9)
    monkeypatch.setattr(attempts, "MAX_CHARGED_COUNT", 1)
    charged = train_in_new_worker(notes)
    history = open_budget(notes).files.read_history()
    with monkeypatch.context() as patch:
        patch.setattr(PrivateSteps, "compute_noisy_sum", Mock(side_effect=AssertionError))
        probe = train_in_new_worker(notes)
    assert probe.visit.step_count == 1
    assert probe.contribution.spent_share == charged.contribution.spent_share
    assert open_budget(notes).files.read_history() == history
    assert isinstance(train_in_new_worker(notes, data_position=1), Trained)
    assert count_charges(notes) == sum(history.charges.values()) + PRIVATE_SETTINGS.steps_per_visit


def test_unknown_spending_is_not_reported_as_a_spent_budget(notes, tmp_path):
    """Nothing would end that refusal, because the node may have ended its own already."""
    (tmp_path / "export.csv").write_bytes(encode_rows(("text",), *([f"n {i}"] for i in range(400))))
    run_data_command("prepare", tmp_path / "export.csv", "--output", tmp_path / "notes")
    notes = replace(notes, synthetic=None, directory=str(tmp_path / "notes"), enrolment_id="a")
    with open_budget(notes).files.edit_history() as history:
        history.add_enrolments(["unconfirmed"])
    reply = train_in_new_worker(notes)
    assert "budget is unknown" in reply.error and not reply.is_budget_spent


def test_new_worker_waits_after_uncommitted_updates_until_one_is_committed(notes, monkeypatch):
    monkeypatch.setattr(attempts, "FIRST_DELAY_S", 3600.0)
    assert all(isinstance(train_in_new_worker(notes), Trained) for _ in range(3))
    charge_count, reply = count_charges(notes), train_in_new_worker(notes)
    assert isinstance(reply, Failed) and reply.retry_s and "never committed" in reply.error
    assert count_charges(notes) == charge_count
    assert isinstance(train_in_new_worker(notes, data_position=2), Trained)
