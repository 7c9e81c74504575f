"""A visit that was prepared before `data remove` uses no removed note."""

import math

import pytest
from msgspec.structs import replace

from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.notes.removal import remove_notes
from parallax_walk.training.padding import PassTimer
from parallax_walk.training.plain_trainer import PlainTrainer
from parallax_walk.training.privacy.budget import PrivacyBudget
from parallax_walk.training.privacy.visit import PrivateTrainer
from parallax_walk.training.replay import load_model
from parallax_walk.training.trainer import VisitRequest
from tests.notes.note_files import encode_rows, open_prepared, run_prepare
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, SETTINGS

PATIENT_COUNT = 8
# With this noise, every step includes every unit.
PRIVACY = PrivacySettings(noise_multiplier=100)


def import_patients(tmp_path, prefix):
    rows = [(f"{prefix}-{index}", f"{prefix} note {index}") for index in range(PATIENT_COUNT)]
    content = encode_rows(("mrn", "text"), *rows)
    run_prepare(tmp_path, "notes.csv", content, "--held-out-fraction", "0")
    return [patient_id for patient_id, _ in rows]


@pytest.mark.parametrize("is_private", [True, False])
def test_replaced_patients_are_not_used_although_the_counts_are_equal(tmp_path, is_private):
    patient_ids = import_patients(tmp_path, "removed")
    model, notes, texts = load_model(MODEL), open_prepared(tmp_path), []
    trainer, settings = PlainTrainer(model, notes), SETTINGS
    if is_private:
        trainer = PrivateTrainer(model, notes, PrivacyBudget(tmp_path / "budget"))
        settings = replace(SETTINGS, steps_per_visit=1, privacy=PRIVACY)
    with notes.hold_snapshot():
        trainer.prepare_visit(settings, 0, math.inf)
    remove_notes(tmp_path / "out", patient_ids, [], [])
    import_patients(tmp_path, "added")

    def record_texts(_, inputs):
        texts.extend(map(model.tokenizer.decode_tokens, inputs[0].tolist()))

    request = VisitRequest(
        INITIAL_WEIGHTS.values, INITIAL_WEIGHTS.grid_step, settings, 0, 0, math.inf
    )
    embeddings = model.module.get_input_embeddings()
    with embeddings.register_forward_pre_hook(record_texts), notes.hold_snapshot():
        trainer.run_visit(request, PassTimer())
    assert {text.split()[0] for text in texts} == {"added"}
