"""A private step's sample, noise, shapes and release time."""

import itertools
import math
import sys
import threading
import time
from contextlib import nullcontext

import numpy as np
import pytest
import scipy.stats
import torch
from opacus.accountants.analysis import rdp

from parallax_walk.errors import (
    ConfigurationError,
    PrivacyBudgetError,
    StorageError,
    UntrainableNotesError,
)
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.notes import store
from parallax_walk.notes.corpus import Corpus
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.notes.note import decode_note_start, get_note_text
from parallax_walk.notes.store import NoteStore
from parallax_walk.training.batches import create_batch
from parallax_walk.training.privacy import sampling, step, survey, unit_reader
from parallax_walk.training.privacy.clipping import RowClipper
from parallax_walk.training.privacy.layout import (
    Layout,
    LengthHistogram,
    Shape,
    StepPlan,
    UnitSize,
    compute_overflow_ratio,
    list_widths,
    plan_layout,
)
from parallax_walk.training.privacy.randomness import sample_gaussian_noise, sample_poisson_indices
from parallax_walk.training.privacy.step import PrivateSteps
from tests.model.checkpoints import LONG_ROPE_THRESHOLD
from tests.notes.note_files import encode_json_lines, open_prepared, run_prepare
from tests.training.test_clipping import create_model, create_spec

# Secret randomness cannot be seeded, so each statistical check fails with at most this probability.
SIGNIFICANCE = 1e-9
CPU = torch.device("cpu")
PLAN = StepPlan(sample_rate=0.05, noise_multiplier=0.8, sequence_length=32)
LONG_NOTE = "a long note " * 100_000


class VirtualClock:
    def __init__(self):
        self.time = 0.0

    def monotonic(self):
        return self.time

    def wait_until(self, deadline):
        self.time = max(self.time, deadline)


class ListCorpus(Corpus):
    """Reading takes virtual time in proportion to the note's length. None is a corrupt note."""

    def __init__(self, notes, clock=None, notes_per_unit=1):
        self.notes, self.notes_per_unit, self.read_indices = notes, notes_per_unit, []
        self.clock = clock or VirtualClock()

    def count_notes(self, split):
        return len(self.notes) if split == "training" else 0

    def read_command_id(self):
        return len(self.notes)

    def count_units(self, split):
        return self.count_notes(split) // self.notes_per_unit

    def get_note_indices(self, split, unit_index):
        return range(unit_index * self.notes_per_unit, (unit_index + 1) * self.notes_per_unit)

    def read_note(self, split, index):
        self.read_indices.append(index)
        if self.notes[index] is None:
            raise StorageError("the note is corrupt")
        self.clock.time += 5e-5 + 1e-8 * len(get_note_text(self.notes[index]))
        return self.notes[index]


@pytest.fixture(autouse=True)
def keep_first_survey(monkeypatch):
    monkeypatch.setattr(survey, "_REPEAT_STEP_COUNT", 10**9)


@pytest.fixture
def clock(monkeypatch):
    clock = VirtualClock()
    for module in (sampling, step):
        monkeypatch.setattr(module, "time", clock)
    return clock


def create_steps(corpus, model=None, charge_survey=lambda *_: None, hides_timing=True, path=None):
    surveys = survey.LengthSurveys(charge_survey, path) if hides_timing else None
    notes = NoteDataset(corpus)
    return PrivateSteps(model or create_model(), notes, surveys, corpus.clock.wait_until)


def test_noise_is_standard_normal_and_independent_of_the_torch_seed():
    samples = []
    for _ in range(2):
        torch.manual_seed(0)
        samples.append(sample_gaussian_noise(100_000, CPU).numpy())
    assert scipy.stats.kstest(samples[0], "norm").pvalue > SIGNIFICANCE
    assert scipy.stats.pearsonr(*samples).pvalue > SIGNIFICANCE


def test_every_note_is_sampled_at_the_sample_rate():
    samples = [sample_poisson_indices(5, 0.2) for _ in range(10_000)]
    for index in range(5):
        count = sum(index in sample for sample in samples)
        assert scipy.stats.binomtest(count, len(samples), 0.2).pvalue > SIGNIFICANCE
    assert scipy.stats.binomtest(samples.count([]), len(samples), 0.8**5).pvalue > SIGNIFICANCE
    assert sample_poisson_indices(3, 1.0) == [0, 1, 2]


@pytest.mark.parametrize("hides_timing", [True, False])
def test_empty_sample_gives_noise_of_the_planned_size(hides_timing):
    steps = create_steps(ListCorpus(["cough"] * 9), hides_timing=hides_timing)
    noise = steps.compute_noisy_sum(PLAN._replace(sample_rate=1e-12), np.array([0, 5, 9]))
    assert noise.shape == (3 * 256,)
    assert scipy.stats.kstest(noise / PLAN.noise_multiplier, "norm").pvalue > SIGNIFICANCE


@pytest.mark.parametrize("hides_timing", [True, False])
def test_patient_with_many_notes_contributes_one_clipped_gradient(hides_timing):
    model, texts = create_model(), ["cough", "no acute findings", "ok"]
    corpus = ListCorpus([text for text in texts for _ in range(64)], notes_per_unit=64)
    steps = create_steps(corpus, model, hides_timing=hides_timing)
    actual = steps.compute_noisy_sum(PLAN._replace(sample_rate=1, noise_multiplier=1e-7))
    expected = RowClipper(model).compute_clipped_sum([create_batch(model, texts, 32, 0)])
    torch.testing.assert_close(actual, expected, atol=1e-5, rtol=1e-3)
    assert len({index % 64 for index in corpus.read_indices}) > 1 or not hides_timing


def test_shapes_and_release_time_are_the_same_for_every_sample(clock):
    corpus = ListCorpus([LONG_NOTE * 16, None, *("x" * (index % 9) for index in range(98))], clock)
    corpus.max_read_s = NoteStore.max_read_s
    model = create_model()
    steps, plan = create_steps(corpus, model), PLAN._replace(sample_rate=0.2)
    steps.compute_noisy_sum(plan)
    shapes, observations, long_note_reads = [], set(), set()
    model.module.get_input_embeddings().register_forward_pre_hook(
        lambda _, inputs: shapes.append(inputs[0].shape)
    )
    for _ in range(96):
        shapes.clear()
        corpus.read_indices.clear()
        start = clock.time
        steps.compute_noisy_sum(plan, np.array([90]))
        observations.add((round(clock.time - start, 9), *shapes))
        long_note_reads.add(0 in corpus.read_indices)
    assert long_note_reads == {False, True}
    assert len(observations) == 1


def test_no_sample_of_large_notes_overruns_the_reserved_time(clock, tmp_path, monkeypatch):
    exchange = [{"role": role, "content": "a"} for role in ("user", "assistant")]
    records = [{"text": f"{index} {LONG_NOTE}"} for index in range(4)]
    records += [{"prompt": LONG_NOTE, "completion": "a"}, {"messages": exchange * 129}]
    # Only its first answer has a loss, because the later ones do not fit a row.
    records += [{"messages": exchange + [exchange[0], exchange[1] | {"weight": 0}] * 127}]
    run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), "--held-out-fraction=0")

    def decode_slowly(data, max_size):
        clock.time += 2e-9 * len(data)
        return decode_note_start(data, max_size)

    monkeypatch.setattr(store, "decode_note_start", decode_slowly)
    monkeypatch.setattr(NoteStore, "max_read_s", 0.0)
    monkeypatch.setattr(sampling, "_SAMPLE_READ_S", 0.0)
    notes = open_prepared(tmp_path)
    sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)
    with notes.hold_snapshot(), sampler.reserve_time(7):
        rows = sampler.read_rows(list(range(7)))
    assert [bool(row.labels) for row in rows] == [True] * 4 + [False, False, True]
    assert clock.time == pytest.approx(7 * (1e-4 + NoteStore.large_note_read_s))


def test_slow_store_doubles_the_reserved_time(clock):
    steps = create_steps(ListCorpus([LONG_NOTE] * 10, clock))
    durations = []
    for _ in range(2):
        steps.compute_noisy_sum(PLAN._replace(sample_rate=1))
        durations.append(clock.time - sum(durations))
    assert durations[1] == pytest.approx(8 * (0.02 + 10 * 1e-4))


def test_mixture_of_experts_is_released_at_a_time_that_padding_sets(clock, tmp_path):
    model = create_model(create_spec(tmp_path, "qwen2_moe"))
    steps = create_steps(ListCorpus(["!", "cough", "pain"] * 30, clock), model)
    steps.compute_noisy_sum(PLAN)

    def advance_clock(_, inputs):
        is_slow = inputs[0] == model.tokenizer.encode_text("!")[0]
        clock.time += inputs[0].numel() + is_slow.sum().item()

    model.module.get_input_embeddings().register_forward_pre_hook(advance_clock)
    durations = set()
    for _ in range(5):
        start = clock.time
        steps.compute_noisy_sum(PLAN)
        durations.add(round(clock.time - start, 6))
    assert len(durations) == 1


def test_rows_stay_within_the_threshold_of_long_rope(tmp_path):
    model, widths = create_model(create_spec(tmp_path, "phi3")), []
    steps = create_steps(ListCorpus([LONG_NOTE] * 3), model)
    model.module.get_input_embeddings().register_forward_pre_hook(
        lambda _, inputs: widths.append(inputs[0].shape[1])
    )
    steps.compute_noisy_sum(PLAN._replace(sample_rate=1))
    assert widths == [LONG_ROPE_THRESHOLD]


def test_prepared_sample_and_noise_are_used_once():
    corpus = ListCorpus(["cough"] * 5)
    steps, plan = create_steps(corpus), PLAN._replace(sample_rate=1)
    steps.prepare_step(plan)
    corpus.read_indices.clear()
    first = steps.compute_noisy_sum(plan)
    assert corpus.read_indices == []
    second = steps.compute_noisy_sum(plan)
    assert corpus.read_indices == [0, 1, 2, 3, 4]
    assert (first - second).std() > plan.noise_multiplier


def test_survey_is_charged_before_a_note_is_read():
    def refuse_charge(sample_rate, noise_multiplier):
        step_cost, survey_cost = (
            rdp.compute_rdp(q=rate, noise_multiplier=noise, steps=1, orders=2.0)
            for rate, noise in (PLAN[:2], (sample_rate, noise_multiplier))
        )
        assert survey_cost == pytest.approx(step_cost)
        raise PrivacyBudgetError("spent")

    corpus = ListCorpus(["cough"] * 100)
    with pytest.raises(PrivacyBudgetError):
        create_steps(corpus, charge_survey=refuse_charge).prepare_step(PLAN)
    assert corpus.read_indices == []


def test_survey_is_kept_over_restarts_until_it_is_outdated(tmp_path, monkeypatch):
    model, path = create_model(), tmp_path / "survey"

    def count_surveys(note_count=100, plan=PLAN):
        charges, corpus = [], ListCorpus(["cough"] * note_count)
        steps = create_steps(corpus, model, lambda *charge: charges.append(charge), path=path)
        steps.compute_noisy_sum(plan)
        return len(charges)

    assert [count_surveys(count) for count in (110, 110, 111, 100)] == [1, 0, 0, 1]
    assert count_surveys(plan=PLAN._replace(sample_rate=0.2)) == 1
    assert count_surveys(plan=PLAN._replace(sequence_length=16)) == 1
    path.write_text("{")
    assert count_surveys() == 1
    monkeypatch.setattr(survey, "_REPEAT_STEP_COUNT", 2)
    assert [count_surveys(), count_surveys()] == [0, 1]


@pytest.mark.parametrize("size", [UnitSize(1, 1), UnitSize(20, 100), UnitSize(32, 512)])
def test_blanking_a_unit_changes_the_survey_by_what_its_noise_covers(monkeypatch, size):
    noise_counts = []

    def create_zero_noise(count, device):
        noise_counts.append(count)
        return torch.zeros(count)

    monkeypatch.setattr(survey, "sample_gaussian_noise", create_zero_noise)
    plan, others = PLAN._replace(sample_rate=1), [UnitSize(9, 18)] * 99
    first, second = (
        survey._release_histogram([*others, last], plan, 100) for last in (size, UnitSize(0, 0))
    )
    change = np.linalg.norm(np.subtract(first[:2], second[:2]))
    assert change == pytest.approx(first.noise_deviation / survey.plan_survey(plan, 100)[1])
    # No count beyond those of the histogram is released.
    assert noise_counts[:2] == [list_widths(32).index(32) + 1, len(list_widths(32))]


def test_survey_reports_an_unreadable_store():
    with pytest.raises(ConfigurationError, match="cannot be read"):
        create_steps(ListCorpus([None] * 5000)).prepare_step(PLAN)


def test_failed_survey_is_charged_once_until_its_file_is_deleted(tmp_path):
    corpus, model, charges = ListCorpus([None] * 5000), create_model(), []
    for _ in range(3):
        steps = create_steps(corpus, model, lambda *item: charges.append(item), path=tmp_path / "a")
        with pytest.raises(ConfigurationError, match="sequence_length = 32"):
            steps.prepare_step(PLAN)
    assert len(charges) == 1
    corpus.notes = ["cough"] * 5000
    (tmp_path / "a").unlink()
    steps.prepare_step(PLAN)
    assert len(charges) == 2


def test_interrupted_survey_is_not_repeated(tmp_path, monkeypatch):
    corpus, model, charges = ListCorpus(["cough"] * 5000), create_model(), []

    def plan_shapes():
        steps = create_steps(corpus, model, lambda *item: charges.append(item), path=tmp_path / "a")
        return steps.plan_layout(PLAN).shapes

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(corpus, "read_note", lambda *_: sys.exit())
        plan_shapes()
    assert [shape.width for shape in plan_shapes()] == [32] and len(charges) == 1


def test_survey_fits_its_time_limit_and_has_the_noise_that_was_charged(clock):
    charges, notes = [], NoteDataset(ListCorpus(["cough"] * 20_000, clock))
    surveys = survey.LengthSurveys(lambda *charge: charges.append(charge))
    surveys.max_duration_s = 0.05
    sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)
    for _ in range(2):
        histogram = surveys.get_histogram(PLAN, notes, sampler)
    [(rate, noise)] = charges
    assert clock.time <= 0.05 and histogram.sample_rate == rate
    assert rate < PLAN.sample_rate and noise >= PLAN.noise_multiplier
    assert histogram.noise_deviation * rate * 20_000 == pytest.approx(2**0.5 * noise)


def test_longer_notes_of_known_patients_get_rows_at_once_and_a_survey_later(monkeypatch):
    monkeypatch.setattr(survey, "_REPEAT_STEP_COUNT", 100)
    corpus, charges = ListCorpus(["ok"] * 3000), []
    notes, surveys = NoteDataset(corpus), survey.LengthSurveys(lambda *item: charges.append(item))
    steps = PrivateSteps(create_model(), notes, surveys, corpus.clock.wait_until)
    assert steps.plan_layout(PLAN).shapes[-1].row_count < 75
    corpus.notes, corpus.notes_per_unit = ["ok", "x" * 32] * 3000, 2
    notes.refresh_counts()
    for _ in range(100):
        assert steps.plan_layout(PLAN).shapes[-1].row_count > 150 and len(charges) == 1
        surveys.record_step()
    assert steps.plan_layout(PLAN).shapes[-1].row_count > 75 and len(charges) == 2


def test_step_does_not_show_whether_an_import_changed_a_note(tmp_path, clock):
    def import_notes(patient_ids, text):
        records = [{"mrn": index, "text": f"{text} {index}"} for index in patient_ids]
        run_prepare(tmp_path, "notes.jsonl", encode_json_lines(records))

    import_notes(range(1, 50), "cough")
    notes = open_prepared(tmp_path)
    sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)
    for text in ("cough", "fever"):
        surveys = survey.LengthSurveys(lambda *_: None)
        with notes.hold_snapshot():
            assert not surveys.get_histogram(PLAN, notes, sampler).is_stale
        import_notes(range(1, 10), text)
        with notes.hold_snapshot():
            assert surveys.get_histogram(PLAN, notes, sampler).is_stale


def test_import_keeps_several_notes_in_a_row():
    corpus, plan = ListCorpus(["ok"] * 30_000, notes_per_unit=10), PLAN._replace(note_count=4)
    notes = NoteDataset(corpus)
    steps = PrivateSteps(create_model(), notes, None)
    expected_count = steps.plan_layout(plan).note_count
    corpus.notes, corpus.notes_per_unit = ["ok"] * 33_000, 11
    notes.refresh_counts()
    layout = steps.plan_layout(plan)
    assert layout.note_count == expected_count and layout.packed_length is not None
    [shape] = layout.shapes
    assert shape.width >= plan.sequence_length and shape.row_count > 150


@pytest.mark.parametrize(("note", "expected_survey_count"), [("cough", 2), (None, 3)])
def test_import_repeats_a_failed_survey_a_bounded_number_of_times(note, expected_survey_count):
    corpus, charges = ListCorpus([None] * 5000), []
    notes, surveys = NoteDataset(corpus), survey.LengthSurveys(lambda *item: charges.append(item))
    steps = PrivateSteps(create_model(), notes, surveys, corpus.clock.wait_until)
    for note_count in range(2, 8):
        with nullcontext() if corpus.notes[0] else pytest.raises(UntrainableNotesError):
            steps.plan_layout(PLAN)
        corpus.notes, corpus.notes_per_unit = [note] * 5000 * note_count, note_count
        notes.refresh_counts()
    assert len(charges) == expected_survey_count


def test_sample_whose_reading_overran_is_not_used(clock):
    notes, durations = NoteDataset(ListCorpus(["cough"], clock)), iter([5.0, 0.001])
    sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)

    def draw_sample():
        clock.time += (duration_s := next(durations))
        return duration_s

    assert sampler.read_sample(draw_sample, 1) == 0.001


def test_reserve_only_doubles_after_one_long_stall(clock):
    notes, durations = NoteDataset(ListCorpus(["cough"], clock)), iter([0, 150, 0, 0, 5, 5, 5])
    sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)

    def measure_read_s():
        start = clock.time
        sampler.read_sample(lambda: clock.wait_until(clock.time + next(durations)), 1)
        return clock.time - start

    before_s, _, after_s, slow_disk_s = [measure_read_s() for _ in range(4)]
    assert after_s == pytest.approx(2 * before_s)
    assert 15 <= slow_disk_s < 30


@pytest.mark.parametrize("stalled_index", [0, 2, 4])
def test_disk_that_stalls_on_one_note_does_not_show_in_the_duration(
    clock, tmp_path, monkeypatch, stalled_index
):
    records = [{"text": f"cough {index}"} for index in range(5)]
    run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), "--held-out-fraction=0")
    # A loaded machine must not make a healthy read exceed the timeout.
    monkeypatch.setattr(NoteStore, "max_read_s", 6.0)
    model, notes, read_note_start = (
        create_model(),
        open_prepared(tmp_path),
        NoteStore.read_note_start,
    )
    steps = PrivateSteps(model, notes, survey.LengthSurveys(lambda *_: None), clock.wait_until)
    monkeypatch.setattr(steps, "plan_layout", lambda _: Layout((Shape(64, 32),), 10.0))
    is_repaired, stalled_threads, texts = threading.Event(), [], []

    def read_or_stall(store, split, index, max_size):
        if index == stalled_index and not is_repaired.is_set():
            stalled_threads.append(threading.current_thread())
            if not is_repaired.wait(20):
                clock.time += 20
        texts.append(read_note_start(store, split, index, max_size))
        return texts[-1]

    def measure_step(expected_note_count):
        start = clock.time
        texts.clear()
        with notes.hold_snapshot():
            actual = steps.compute_noisy_sum(PLAN._replace(sample_rate=1, noise_multiplier=1e-7))
        assert len(set(texts)) == len(texts) == expected_note_count
        expected = RowClipper(model).compute_clipped_sum([create_batch(model, texts, 32, 0)])
        torch.testing.assert_close(actual, expected, atol=1e-5, rtol=1e-3)
        return clock.time - start

    monkeypatch.setattr(NoteStore, "read_note_start", read_or_stall)
    durations = [measure_step(4), measure_step(4)]
    is_repaired.set()
    [thread] = stalled_threads
    thread.join()
    assert durations == pytest.approx([measure_step(5)] * 2)


def sample_lengths_during_stall(tmp_path, monkeypatch, note_count):
    """Return the unit sizes, the number of draws and the number of threads that were blocked."""
    records = [{"text": f"cough {index}"} for index in range(note_count)]
    run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), "--held-out-fraction=0")
    monkeypatch.setattr(sampling.UnitSampler, "_measure_note_s", lambda *_: 0.0)
    deadlines, is_repaired = [], threading.Event()
    sampler = sampling.UnitSampler(ByteTokenizer(), open_prepared(tmp_path), 32, deadlines.append)
    # Only a blocked read advances this clock, so no other read can time out.
    read_clock, stalled_threads, read_note_start = VirtualClock(), [], NoteStore.read_note_start
    monkeypatch.setattr(unit_reader, "time", read_clock)

    def read_or_stall(*arguments):
        if not is_repaired.is_set():
            stalled_threads.append(threading.current_thread())
            read_clock.time += 1
            if threading.current_thread() is not threading.main_thread():
                is_repaired.wait(60)
            else:
                time.sleep(2 * NoteStore.max_read_s)
                is_repaired.set()
                for thread in stalled_threads[:-1]:
                    thread.join()
        return read_note_start(*arguments)

    monkeypatch.setattr(NoteStore, "read_note_start", read_or_stall)
    return sampler.sample_lengths(1.0), len(deadlines), len(stalled_threads)


@pytest.mark.parametrize("note_count", [1, 2, 20])
def test_sample_is_complete_after_a_stall_of_all_reads(tmp_path, monkeypatch, note_count):
    sizes, draw_count, thread_count = sample_lengths_during_stall(tmp_path, monkeypatch, note_count)
    assert draw_count >= 2
    assert len(sizes) == note_count and UnitSize(0, 0) not in sizes
    assert thread_count == min(note_count, 2)


@pytest.mark.parametrize(("note_count", "stalled_indices"), [(32, {0, 1}), (48, {5, 6, 47})])
def test_disk_that_stalls_on_a_few_notes_of_a_large_sample_does_not_overrun(
    clock, tmp_path, monkeypatch, note_count, stalled_indices
):
    records = [{"text": f"cough {index}"} for index in range(note_count)]
    run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), "--held-out-fraction=0")
    sampler = sampling.UnitSampler(ByteTokenizer(), open_prepared(tmp_path), 32, clock.wait_until)
    monkeypatch.setattr(unit_reader, "time", clock)
    is_repaired, stalled_threads, read_note_start = threading.Event(), [], NoteStore.read_note_start

    def read_or_stall(store, split, index, max_size):
        if index in stalled_indices:
            if threading.current_thread() is threading.main_thread():
                clock.time += 20
            else:
                stalled_threads.append(threading.current_thread())
                clock.time += 0.3 * NoteStore.max_read_s
                is_repaired.wait(60)
        return read_note_start(store, split, index, max_size)

    monkeypatch.setattr(NoteStore, "read_note_start", read_or_stall)
    start = clock.time
    omitted_counts = [sampler.sample_lengths(1.0).count(UnitSize(0, 0)) for _ in range(2)]
    is_repaired.set()
    for thread in stalled_threads:
        thread.join()
    assert clock.time - start == pytest.approx(2 * sampler.compute_read_s(1.0))
    assert omitted_counts == [len(stalled_indices)] * 2


def test_overrun_reveals_only_a_power_of_two_and_nothing_about_the_used_sample(clock):
    def read_after_stall(reserve_multiple, next_read_s):
        notes = NoteDataset(ListCorpus(["cough"], clock))
        sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)
        reserve_s, start = sampler.compute_read_s(1.0), clock.time
        durations = iter([reserve_multiple * reserve_s, next_read_s])

        def draw_sample():
            clock.time += (duration_s := next(durations))
            return duration_s

        assert sampler.read_sample(draw_sample, 1) == next_read_s
        return (clock.time - start) / reserve_s

    multiples = [read_after_stall(*case) for case in itertools.product((4.1, 7.9), (0.0, 0.01))]
    assert multiples == pytest.approx([8 + 2] * 4)


def test_sample_is_read_from_the_held_snapshot_during_an_import(clock, tmp_path):
    def import_note(text):
        records = [{"note_id": 1, "text": text}]
        run_prepare(tmp_path, "a.jsonl", encode_json_lines(records), "--held-out-fraction=0")

    import_note("cough")
    notes = open_prepared(tmp_path)
    sampler = sampling.UnitSampler(ByteTokenizer(), notes, 32, clock.wait_until)
    with notes.hold_snapshot():
        import_note("cough and a high fever")
        [row] = sampler.read_rows([0])
    notes.refresh_counts()
    assert notes.training_note_count == 1 and 0 < len(row.labels) < 10


def test_overflow_gives_no_gradient(monkeypatch):
    monkeypatch.setattr(step, "plan_layout", lambda *_: Layout((Shape(2, 32),), 2.0))
    steps = create_steps(ListCorpus(["cough"] * 3))
    assert (
        steps.compute_noisy_sum(PLAN._replace(sample_rate=1, noise_multiplier=1e-7)).norm() < 1e-3
    )


def test_one_unit_raises_the_overflow_probability_by_at_most_the_ratio():
    layout = Layout((Shape(3, 8),), overflow_ratio=3.0)
    probabilities = [layout.compute_overflow_probability(Shape(3, 8), count) for count in range(6)]
    assert probabilities == pytest.approx([1 / 81, 1 / 27, 1 / 9, 1 / 3, 1, 1])


@pytest.mark.parametrize(
    ("rate", "noise", "order"),
    [(0.01, 0.8, 6), (1e-4, 0.5, 4), (0.2, 4, 5), (0.2, 4, 21), (0.05, 6, 24), (0.05, 6, 60)],
)
def test_overflow_adds_no_renyi_divergence(rate, noise, order):
    """Integrate the densities of a step whose overflow is public, with and without a unit."""
    ratio = compute_overflow_ratio(StepPlan(rate, noise, 32))
    limit = rdp.compute_rdp(q=rate, noise_multiplier=noise, steps=1, orders=float(order))
    values, spacing = np.linspace(-14 * noise, 14 * noise + order, 20_001, retstep=True)

    def compute_masses(mean, overflow_probability):
        masses = scipy.stats.norm.pdf(values, mean, noise) * spacing
        return np.append((1 - overflow_probability) * masses, overflow_probability)

    for probability, factor in itertools.product((1e-9, 0.01, 0.5, 1), (1, ratio**0.5, ratio)):
        absent = compute_masses(0, probability / factor * (1 - 1e-12))
        present = (1 - rate) * absent + rate * compute_masses(1, probability)
        for first, second in ((present, absent), (absent, present)):
            moment = (second * (first / second) ** order).sum()
            assert math.log(moment) / (order - 1) <= limit * (1 + 1e-5)


@pytest.mark.parametrize(
    ("distribution", "max_note_count", "note_count", "min_share"),
    [("short", 1, 1, 0.5), ("uniform", 1, 4, 0.6), ("long", 1, 1, 0.8), ("short", 8, 4, 0.6)],
)
def test_most_of_the_compute_goes_to_notes(distribution, max_note_count, note_count, min_share):
    generator, plan = np.random.default_rng(0), StepPlan(256 / 20_000, 0.8, 256, note_count)
    lengths = {
        "short": generator.lognormal(3.75, 0.5, 20_000).clip(1, 256).astype(int),
        "uniform": generator.integers(10, 257, 20_000),
        "long": np.full(20_000, 256),
    }[distribution]
    totals = lengths * generator.integers(1, max_note_count + 1, 20_000)
    widths = list_widths(256)
    shares = [
        np.bincount(np.searchsorted(widths, values.clip(max=1024)), minlength=len(widths)) / 20_000
        for values in (lengths, totals)
    ]
    rate, noise = survey.plan_survey(plan, 20_000)
    histogram = LengthHistogram(*shares, 2**0.5 * noise / 2048, rate)
    layout = plan_layout(plan, 20_000, histogram, 64, 2048)
    assert (layout.packed_length is None) == (max_note_count == 1)
    indices = np.array(list(map(layout.get_shape_index, map(UnitSize, lengths, totals))))
    useful_count = 0
    for _ in range(300):
        is_sampled = generator.random(20_000) < plan.sample_rate
        for index, shape in enumerate(layout.shapes):
            members = totals[is_sampled & (indices == index)].clip(max=shape.width)
            probability = layout.compute_overflow_probability(shape, len(members))
            useful_count += members.sum() * (1 - probability) / 300
    assert useful_count > min_share * layout.token_count
