"""A private report on long rows lets the worker answer while its sample is read."""

from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.evaluation import private_comparison
from parallax_walk.evaluation.scoring import Scorer
from parallax_walk.evaluation.types import MeasurementRequest
from parallax_walk.notes.dataset import NoteDataset
from parallax_walk.training.privacy import sampling
from tests.evaluation.test_measurement import PLAN, PRIVATE
from tests.notes.note_files import encode_rows, open_prepared, run_prepare
from tests.training.test_clipping import create_model
from tests.training.test_private_step import ListCorpus


def test_worker_yields_between_the_parts_of_its_sample(tmp_path, monkeypatch):
    rows = ((index, "cough") for index in range(400))
    run_prepare(tmp_path, "a.csv", encode_rows(("mrn", "text"), *rows), output="notes")
    deadlines, waits_s, model, row_counts = [], [], create_model(), []
    # This is the reserve for a row of 4,096 tokens.
    monkeypatch.setattr(sampling.UnitSampler, "_measure_note_s", lambda *_: 0.2)
    monkeypatch.setattr(private_comparison, "sleep_until", deadlines.append)
    model.module.get_input_embeddings().register_forward_pre_hook(
        lambda _, inputs: row_counts.append(len(inputs[0]))
    )
    request = MeasurementRequest(PLAN, None, None, None, 0, replace(PRIVATE, sequence_length=64), 0)
    config = NotesConfig(privacy_budget_file=str(tmp_path / "budget"))
    scorer, notes = Scorer(model, lambda _: None), open_prepared(tmp_path, "notes")
    for _ in private_comparison.compare_privately(scorer, config, notes, request, 0):
        waits_s.append(sum(deadline - sampling.time.monotonic() for deadline in deadlines))
        deadlines.clear()
    # The last part of one release can be followed by the first part of the next.
    assert max(waits_s) < 5 < sum(waits_s)
    assert sum(row_counts) >= 32


def test_overrun_in_a_later_part_discards_the_whole_sample(monkeypatch):
    corpus = ListCorpus(["cough"])
    monkeypatch.setattr(sampling.time, "monotonic", lambda: corpus.clock.time)
    tokenizer, results = create_model().tokenizer, []
    sampler = sampling.UnitSampler(tokenizer, NoteDataset(corpus), 32, corpus.clock.wait_until)
    durations_s = iter([0.001, 5.0, 0.002, 0.003])

    def read_part():
        corpus.clock.time += (duration_s := next(durations_s))
        return duration_s

    def read_sample():
        results.extend((yield from sampler.read_in_parts(lambda: [read_part] * 2, 1)))

    assert len(list(read_sample())) == 2
    assert results == [0.002, 0.003]
