"""What a request gets for a step that is pending, or of an earlier run on the same model."""

from datetime import date

import pytest
from msgspec.structs import replace

from tests.serving.fakes import MODEL, FakeBackend
from tests.serving.test_earlier_runs import TwoRunBackend

FILE_HASHES = {"model.safetensors": "aa", "config.json": "bb"}


def test_pin_of_a_step_that_the_site_is_fetching_can_be_retried(start_server):
    server = start_server(FakeBackend(steps=(10, 20)))
    server.backend.pending_steps = [15]
    statuses = [server.post_completion(model=f"parallax@{step}").status for step in (14, 15)]
    assert statuses == [404, 503]
    assert server.send_request("GET", "/v1/versions").json()["pending_steps"] == [15]


def test_earlier_run_that_was_pinned_on_another_day_still_answers(start_server):
    server = start_server(TwoRunBackend(replace(MODEL, template_date=date.max)))
    assert server.post_completion(model="parallax@10").json()["step"] == 10


@pytest.mark.parametrize(
    ("changes", "is_same"),
    [
        ({"name": "/other/path", "revision": "abc"}, True),
        ({"file_hashes": FILE_HASHES | {"tokenizer.json": "cc"}}, True),
        ({"file_hashes": FILE_HASHES | {"config.json": "cc"}}, False),
        ({"name": "other", "file_hashes": {}}, False),
        ({"alpha": 3.0}, False),
        ({"dtype": "nf4"}, False),
    ],
)
def test_model_is_the_same_if_its_files_and_its_adapter_are(changes, is_same):
    model = replace(MODEL, file_hashes=FILE_HASHES)
    other = replace(model, **changes)
    assert model.has_same_network(other) == other.has_same_network(model) == is_same
