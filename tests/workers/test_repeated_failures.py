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


def test_updates_that_are_never_committed_are_retried_four_times_a_day(tmp_path, monkeypatch):
    clock, visit_times = Mock(), []
    monkeypatch.setattr(attempts, "time", clock)
    for now in range(0, 3 * DAY_S, 10):
        clock.time = lambda now=now: now
        with (
            contextlib.suppress(attempts.UncommittedVisitsError),
            attempts.record_attempt(tmp_path / "budget", 0),
        ):
            visit_times.append(now)
    assert Counter(now // DAY_S for now in visit_times) == {0: 11, 1: 4, 2: 4}
    assert max(later - earlier for earlier, later in pairwise(visit_times)) == 6 * 3600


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
