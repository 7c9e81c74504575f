"""The inference worker's loop, with a simulated clock."""

from collections import Counter
from types import SimpleNamespace

import pytest

from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.inference.types import GenerationRequest
from parallax_walk.training.replay import load_model
from parallax_walk.workers import inference_worker
from parallax_walk.workers.messages import Failed, Generate, Generated, Hello
from tests.workers.worker_setup import INITIAL_WEIGHTS, MODEL, NOTES


def test_refused_prompts_take_only_the_share_of_their_client(monkeypatch):
    durations_s, elapsed_s = {Failed: 0.1, Generated: 0.01}, Counter()
    messages = [Generate(i, b"", GenerationRequest("a" * 3000, client_id=1)) for i in range(100)]
    messages.append(Generate(100, b"", GenerationRequest([65] * 4, None, 1000, 0, client_id=2)))

    def send_message(message):
        elapsed_s[type(message)] += durations_s[type(message)]
        if elapsed_s.total() > 2:
            raise SystemExit

    def receive_message(deadline):
        assert messages or deadline is not None
        return messages.pop() if messages else None

    monkeypatch.setattr(inference_worker, "time", SimpleNamespace(monotonic=elapsed_s.total))
    channel = SimpleNamespace(send=send_message, receive=receive_message)
    model, hello = load_model(MODEL), Hello("inference", MODEL, WorkerConfig(), NOTES)
    model.load_values(INITIAL_WEIGHTS.values, INITIAL_WEIGHTS.grid_step)
    with pytest.raises(SystemExit):
        inference_worker.InferenceWorker(channel, None, model, hello).serve_requests()
    assert elapsed_s[Generated] == pytest.approx(elapsed_s[Failed], abs=0.15)
