"""Versions of a run whose base model the site no longer loads."""

import io
import json
import zipfile

import pytest
from msgspec.structs import replace

from parallax_walk.admin.runs import order_run
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.versions import RunStart
from tests.serving.fakes import MODEL, FakeBackend
from tests.serving.test_follower import get_latest_step, poll_site, publish_versions


class TwoRunBackend(FakeBackend):
    """Step 10 is of the first run, and step 20 of the second."""

    def __init__(self, model):
        super().__init__(steps=(10, 20))
        self.manifest = order_run(self.manifest, model, run_id=7)

    def get_version(self, step=None, renews_lease=True):
        version = super().get_version(step, renews_lease)
        return replace(version, run=RunStart(7, 15)) if version and version.step > 15 else version

    def list_versions(self):
        return [replace(item, run=1 + (item.step > 15)) for item in super().list_versions()]


def test_adapter_of_the_same_shape_never_meets_another_base_model(start_server):
    server = start_server(TwoRunBackend(replace(MODEL, name="other", seed=1)))
    answer = server.post_completion().json()
    assert (answer["step"], answer["run"]) == (20, 2)
    response = server.post_completion(model="parallax@10")
    assert (response.status, response.json()["error"]["code"]) == (409, "earlier_run")
    # The worker changes its model only once the site has learned that the run has started.
    server.inference.model = MODEL
    assert server.post_completion().status == 503
    assert len(server.inference.requests) == 1


def test_earlier_run_on_the_same_model_still_answers(start_server):
    answer = start_server(TwoRunBackend(MODEL)).post_completion(model="parallax@10").json()
    assert (answer["step"], answer["run"]) == (10, 1)


@pytest.mark.parametrize(("step", "name"), [(10, MODEL.name), (20, "other")])
def test_export_and_description_name_the_model_of_their_run(start_server, step, name):
    server = start_server(TwoRunBackend(replace(MODEL, name="other")))
    data = server.send_request("GET", f"/v1/versions/{step}/adapter.zip").data
    with zipfile.ZipFile(io.BytesIO(data)) as archive:
        config = json.loads(archive.read(f"parallax-step-{step:09d}/adapter_config.json"))
    assert config["base_model_name_or_path"] == name
    assert server.send_request("GET", f"/v1/models/parallax@{step}").json()["base_model"] == name


def test_base_loss_is_that_of_the_current_run(start_server):
    backend = TwoRunBackend(MODEL)
    backend.status_changes = {"run": 2}
    server = start_server(backend)
    assert b"\nparallax_base_loss " not in server.send_request("GET", "/metrics").data
    get_version = backend.get_version
    backend.get_version = lambda *args, **options: replace(get_version(*args), run=RunStart(7, 20))
    assert b"\nparallax_base_loss 1.5" in server.send_request("GET", "/metrics").data


def test_follower_delivers_no_version_of_another_run_to_its_engine(start_server, tmp_path):
    server = start_server(TwoRunBackend(replace(MODEL, name="other")))
    del server.backend.weights[20]
    server.backend.confirmed_step = 10
    assert poll_site(server, tmp_path / "first") == [10]
    publish_versions(server.backend, 12, 20)
    with pytest.raises(ConfigurationError, match="follows run 1, and step 20 belongs to run 2"):
        poll_site(server, tmp_path / "first")
    assert get_latest_step(tmp_path / "first") == 12
    assert poll_site(server, tmp_path / "second") == [20]
    publish_versions(server.backend, 30)
    assert poll_site(server, tmp_path / "second") == [30]
