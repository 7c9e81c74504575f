"""A site's evaluation on its own notes: its values, who may see it, and its fixed schedule."""

import json
import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from peft import PeftModel
from typer.testing import CliRunner

from parallax_walk.cli.app import app
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.evaluation import local_scoring
from parallax_walk.evaluation.scoring import Sample, Scorer, Scores, read_held_out_units
from parallax_walk.model.tokenizer import ByteTokenizer
from parallax_walk.notes.dataset import open_notes
from parallax_walk.notes.note import PromptCompletion
from parallax_walk.serving.client import Client
from parallax_walk.serving.local_evaluation_routes import describe_scores
from parallax_walk.training.batches import Row
from parallax_walk.training.privacy.sampling import UnitSampler
from parallax_walk.training.replay import load_model
from parallax_walk.training.tiny_model import create_tiny_model
from tests.serving.fakes import API_KEYS, MODEL, FakeBackend, wait_until

NOTES = NotesConfig(synthetic=SyntheticNotesConfig(seed=1, note_count=2000))


def test_losses_equal_those_of_stock_peft_and_reach_only_operators(start_server, tmp_path):
    backend = FakeBackend()
    training = replace(backend.manifest.training, sequence_length=2000)
    backend.manifest = replace(backend.manifest, training=training)
    server = start_server(backend, uses_worker=True, notes=NOTES, keys=API_KEYS)
    arguments = ["evaluate", "--url", server.url, "--notes", "6", "--api-key"]
    refusal = CliRunner().invoke(app, [*arguments, "analyst-key"])
    assert "role operator" in str(refusal.exception)
    result = CliRunner().invoke(app, [*arguments, "operator-key", "--json"])
    actual = json.loads(result.stdout)["scores"]["loss"]

    analyst = Client(server.url, "analyst-key")
    model = PeftModel.from_pretrained(create_tiny_model(MODEL), analyst.export_version(tmp_path))
    texts = [unit[0] for unit in read_held_out_units(open_notes(NOTES), 6)]
    rows = [torch.tensor([[256, *ByteTokenizer().encode_text(text), 257]]) for text in texts]

    def compute_loss():
        losses = [model.eval()(row, labels=row).loss.item() for row in rows]
        return np.average(losses, weights=[row.shape[1] - 1 for row in rows])

    assert actual["version"] == pytest.approx(compute_loss(), abs=1e-3)
    with model.disable_adapter():
        assert actual["base"] == pytest.approx(compute_loss(), abs=1e-3)
    headers = {"Authorization": "Bearer analyst-key"}
    assert server.send_request("GET", "/admin/evaluation", headers=headers).status == 403
    for path in ("/metrics", "/admin/status", "/v1/versions", "/dashboard/history"):
        body = server.send_request("GET", path, headers=headers).data.decode()
        assert str(actual["version"]) not in body


def test_site_without_notes_gets_the_cause_with_status_200(start_server):
    client = Client(start_server(uses_worker=True).url)
    assert client.get_local_evaluation() is None
    assert client.start_local_evaluation().state == "running"
    wait_until(lambda: client.get_local_evaluation().state == "failed")
    assert "[notes] must set" in client.get_local_evaluation().conclusion


@pytest.mark.parametrize(
    ("body", "status"), [(b"{", 400), (b'{"note_count": 5000}', 400), (b'{"step": 3}', 404)]
)
def test_invalid_request_is_refused(start_server, body, status):
    assert start_server().send_request("POST", "/admin/evaluation", body=body).status == status


def test_schedule_does_not_depend_on_the_notes(monkeypatch):
    scorer = Scorer(load_model(MODEL), lambda _: None)
    reserve_time, compute_logits, events = UnitSampler.reserve_time, scorer.compute_logits, []

    def record_reservation(sampler, unit_count):
        events.append(unit_count)
        return reserve_time(sampler, unit_count)

    def record_forward_pass(weights_hash, batch):
        events.append(batch.input_ids.shape)
        return compute_logits(weights_hash, batch)

    monkeypatch.setattr(UnitSampler, "reserve_time", record_reservation)
    scorer.compute_logits = record_forward_pass

    def record_schedule(units):
        monkeypatch.setattr(local_scoring, "read_held_out_units", lambda *_: units)
        events.clear()
        try:
            for _ in local_scoring.score_local_notes(scorer, NOTES, b"hash", 64, 20):
                events.append("step")
        except ConfigurationError as error:
            assert not units and "no held-out notes" in str(error)
        return list(events)

    expected = record_schedule([["No pain. " * 500]] * 20)
    assert expected.count((4, 64)) == 20
    for units in ([], [["a"]], [[PromptCompletion("Dx:", "J45"), "b"]] * 7):
        assert record_schedule(units) == expected


@pytest.mark.parametrize(
    ("loss_change", "version_matches", "unit_count", "expected_text"),
    [
        (0.16, 1, 40, "WORSE off with step 7 than with the base model, in loss."),
        (-0.5, 0, 40, "WORSE off with step 7 than with the base model, in accuracy."),
        (-0.5, 1, 40, "better off with step 7 than with the base model, in loss and accuracy."),
        (0.01, None, 40, "no clear difference"),
        (-0.5, 1, 3, "no clear difference"),
    ],
)
def test_conclusion_needs_evidence_and_any_harm_counts(
    loss_change, version_matches, unit_count, expected_text
):
    noise = np.resize([0.1, -0.1], 40)
    sample = Sample([Row([1, 2], [2])] * 40, np.arange(40) % unit_count, np.full(40, True))
    base = Scores(np.linspace(1, 9, 40), np.resize([0.0, 1.0], 40))
    matches = base.matches if version_matches is None else np.full(40, float(version_matches))
    version = Scores(base.losses + loss_change + noise, matches)
    scores = local_scoring._summarize_scores(sample, base, version)
    assert expected_text in describe_scores(7, scores)
    if unit_count == 40:
        assert scores.loss.change_error == pytest.approx(0.1 / math.sqrt(39), abs=1e-4)
