"""A private report of a mixture-of-experts model takes the same time for any notes."""

from types import SimpleNamespace

from msgspec.structs import replace

from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.evaluation import fixed_time
from parallax_walk.evaluation.private_comparison import compare_privately
from parallax_walk.evaluation.scoring import Scorer
from parallax_walk.evaluation.types import MeasurementRequest
from tests.evaluation.test_measurement import PLAN, PRIVATE, run_steps
from tests.notes.note_files import encode_rows, open_prepared, run_prepare
from tests.training.test_clipping import create_model, create_spec


def test_duration_follows_from_padding(tmp_path, monkeypatch):
    model, times = create_model(create_spec(tmp_path, "qwen2_moe")), [0.0]
    clock = SimpleNamespace(monotonic=lambda: sum(times), sleep=times.append)
    monkeypatch.setattr(fixed_time, "time", clock)
    [fast_token] = model.tokenizer.encode_text("!")
    model.module.get_input_embeddings().register_forward_pre_hook(
        lambda _, inputs: times.append((inputs[0] != fast_token).sum().item())
    )
    settings, durations_s = replace(PRIVATE, sequence_length=16), []
    request = MeasurementRequest(PLAN, None, None, None, 0, settings, 0.0)
    for name, text in (("fast", "! " * 40), ("slow", "cough " * 20)):
        content = encode_rows(("mrn", "text"), *((index, text) for index in range(200)))
        run_prepare(tmp_path, "a.csv", content, "--no-previous", output=name)
        config = NotesConfig(privacy_budget_file=str(tmp_path / f"{name}.budget"))
        start, scorer = sum(times), Scorer(model, lambda weights_hash: None)
        assert run_steps(
            compare_privately(scorer, config, open_prepared(tmp_path, name), request, 0)
        )
        durations_s.append(sum(times) - start)
    assert durations_s[0] == durations_s[1] > 0
