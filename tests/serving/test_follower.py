"""`export --follow`, with a mock of the vLLM endpoints as its documentation describes them."""

import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from msgspec.structs import replace

from parallax_walk.adapter.identity import compute_values_hash
from parallax_walk.config.governance import VersionOrder
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.serving import follower as follower_module
from parallax_walk.serving import vllm as vllm_module
from parallax_walk.serving.client import Client
from parallax_walk.serving.follower import open_follower
from parallax_walk.serving.vllm import VllmServer
from tests.serving.fakes import API_KEYS, FakeBackend, create_weights, wait_until


class VllmHandler(BaseHTTPRequestHandler):
    def parse_request(self):
        is_valid = super().parse_request()
        if self.path == self.server.hung_path:
            self.server.hung_count += 1
            self.server.is_released.wait(20)
        return is_valid

    def do_GET(self):
        names = ["base", "other-adapter", *self.server.adapters]
        self.send_body(200, json.dumps({"data": [{"id": name} for name in names]}))

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        name, adapters = body["lora_name"], self.server.adapters
        if self.path == "/v1/unload_lora_adapter":
            if name in self.server.stuck_names:
                return self.send_body(500, json.dumps({"error": {"message": "cannot unload"}}))
            del adapters[name]
        elif name in adapters or self.server.refuses_loads:
            return self.send_body(400, json.dumps({"error": {"message": "cannot load"}}))
        else:
            assert self.path == "/v1/load_lora_adapter"
            adapters[name] = Path(body["lora_path"], "adapter_config.json").read_text()
        self.send_body(200, f"Success: LoRA adapter '{name}'")

    def send_body(self, status, text):
        assert self.headers["Authorization"] == "Bearer vllm-key"
        self.send_response(status)
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *arguments):
        pass


@pytest.fixture
def vllm(monkeypatch):
    monkeypatch.setattr(vllm_module, "RESPONSE_TIMEOUT_S", 60)
    with ThreadingHTTPServer(("127.0.0.1", 0), VllmHandler) as server:
        server.adapters, server.refuses_loads, server.stuck_names = {}, False, set()
        server.hung_path, server.hung_count, server.is_released = None, 0, threading.Event()
        server.url = f"http://127.0.0.1:{server.server_port}/v1"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def publish_versions(backend, *steps):
    backend.weights = backend.weights | {step: create_weights(step) for step in steps}


def list_steps(directory):
    return sorted(int(path.name[-9:]) for path in directory.glob("parallax-step-*"))


def get_latest_step(directory):
    return int(os.readlink(directory / "latest")[-9:])


def poll_site(server, directory, vllm=None):
    """Each poll is a new follower, as after a restart."""
    engine = vllm and VllmServer(vllm.url, "vllm-key", directory)
    with open_follower(Client(server.url), directory, 2, vllm=engine) as follower:
        steps = [(step, get_latest_step(directory)) for step in follower.deliver_versions()]
        follower.apply_retention()
    assert all(step == latest_step for step, latest_step in steps)
    return [step for step, _ in steps]


def test_export_that_only_its_values_hash_shows_as_withdrawn_is_skipped(start_server, tmp_path):
    server = start_server(FakeBackend([10]))
    assert poll_site(server, tmp_path) == [10]
    publish_versions(server.backend, 20, 30)
    orders = (VersionOrder(5, compute_values_hash(server.backend.weights[20])),)
    server.backend.manifest = replace(server.backend.manifest, withdrawn_versions=orders)
    with pytest.raises(ParallaxError, match="withdrawn"):
        poll_site(server, tmp_path)
    assert poll_site(server, tmp_path) == [30]
    assert list_steps(tmp_path) == [10, 30]


def test_each_version_arrives_once_in_rising_order(start_server, tmp_path):
    server = start_server(FakeBackend([5, 10]))
    Client(server.url).export_version(tmp_path, 5)
    assert poll_site(server, tmp_path) == [10]
    publish_versions(server.backend, 30, 20, 40)
    assert [poll_site(server, tmp_path) for _ in range(2)] == [[20, 30, 40], []]
    assert poll_site(start_server(FakeBackend([35])), tmp_path) == []
    assert (list_steps(tmp_path), get_latest_step(tmp_path)) == ([5, 30, 40], 40)
    assert server.backend.leased_steps == {5}


@pytest.mark.parametrize("failing_index", range(3))
def test_failed_write_is_repeated_and_leaves_latest_complete(
    start_server, tmp_path, monkeypatch, failing_index
):
    server = start_server()
    poll_site(server, tmp_path)
    publish_versions(server.backend, 20, 30)
    results = iter([None] * failing_index)
    replace_file = follower_module.replace_file

    def replace_until_full(*arguments):
        if next(results, "full"):
            raise OSError("no space left")
        replace_file(*arguments)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="no space"):
        patch.setattr(follower_module, "replace_file", replace_until_full)
        poll_site(server, tmp_path)
    assert (tmp_path / "latest" / "adapter_model.safetensors").exists()
    assert poll_site(server, tmp_path) == ([30] if failing_index == 2 else [20, 30])
    assert list_steps(tmp_path) == [20, 30]


def test_vllm_follows_through_its_restart_and_its_refusals(start_server, tmp_path, vllm):
    server = start_server()
    for step in (20, 30, 40):
        publish_versions(server.backend, step)
        poll_site(server, tmp_path, vllm)
    assert list(vllm.adapters) == ["parallax@30", "parallax@40"]
    vllm.adapters.clear()
    poll_site(server, tmp_path, vllm)
    publish_versions(server.backend, 50, 60, 70)
    vllm.refuses_loads = True
    with pytest.raises(ParallaxError, match="cannot load"):
        poll_site(server, tmp_path, vllm)
    assert (list(vllm.adapters), list_steps(tmp_path)) == (["parallax@40"], [40, 60, 70])
    vllm.refuses_loads = False
    poll_site(server, tmp_path, vllm)
    assert (list(vllm.adapters), list_steps(tmp_path)) == (["parallax@70"], [60, 70])


@pytest.mark.parametrize(("withdrawn_step", "expected_steps"), [(10, [20]), (20, [])])
def test_withdrawn_version_is_unloaded_and_deleted(
    start_server, tmp_path, vllm, withdrawn_step, expected_steps
):
    backend = FakeBackend()
    server = start_server(backend)
    poll_site(server, tmp_path, vllm)
    publish_versions(backend, 20)
    poll_site(server, tmp_path, vllm)
    record = backend.create_record(40).replace_fields(published=backend.get_version(20))
    order = VersionOrder(withdrawn_step, backend.weights.pop(withdrawn_step).weights_hash)
    backend.manifest = replace(backend.manifest, withdrawn_versions=(order,))
    backend.get_newest_record = lambda: (record, 0.0)
    poll_site(server, tmp_path, vllm)
    assert list(vllm.adapters) == [f"parallax@{step}" for step in expected_steps]
    assert list_steps(tmp_path) == expected_steps
    assert (tmp_path / "latest").is_symlink() == bool(expected_steps)


def test_second_follower_and_other_consortium_are_refused(start_server, tmp_path):
    server = start_server()
    poll_site(server, tmp_path)
    with open_follower(None, tmp_path, 1), pytest.raises(ConfigurationError, match="another `"):
        poll_site(server, tmp_path)
    with pytest.raises(ConfigurationError, match="follows the consortium"):
        poll_site(start_server(FakeBackend([20], nonce=b"other")), tmp_path)


def test_command_outlasts_an_outage_and_ends_without_a_key(start_server, tmp_path, vllm):
    server = start_server()
    command = [sys.executable, "-m", "parallax_walk", "export", "--follow", "--json"]
    command += ["--url", server.url, "--vllm", vllm.url, "-o", str(tmp_path)]
    environment = os.environ | {"VLLM_API_KEY": "vllm-key"}
    address = server.url.removeprefix("http://")
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, env=environment) as process:
        try:
            assert json.loads(process.stdout.readline())["step"] == 10
            server.close()
            assert b"retrying" in process.stderr.readline()
            server = start_server(FakeBackend([10, 20]), listen_address=address)
            assert json.loads(process.stdout.readline())["step"] == 20
            wait_until(lambda: "parallax@20" in vllm.adapters)
            server.close()
            start_server(listen_address=address, keys=API_KEYS)
            assert "API key" in json.loads(process.stdout.readline())["error"]
        finally:
            process.kill()


def test_version_that_is_withdrawn_after_an_interrupted_delivery_is_deleted(start_server, tmp_path):
    server = start_server(backend := FakeBackend())
    poll_site(server, tmp_path)
    publish_versions(backend, 20)
    poll_site(server, tmp_path)
    # The state of a follower that was killed after it had moved `latest`.
    state_path = tmp_path / follower_module.WORK_DIRECTORY_NAME / "state.json"
    state_path.write_text(state_path.read_text().replace('"last_step":20', '"last_step":10'))
    record = backend.create_record(40).replace_fields(published=backend.get_version(20))
    order = VersionOrder(20, backend.weights.pop(20).weights_hash)
    backend.manifest = replace(backend.manifest, withdrawn_versions=(order,))
    backend.get_newest_record = lambda: (record, 0.0)
    poll_site(server, tmp_path)
    assert (list_steps(tmp_path), (tmp_path / "latest").is_symlink()) == ([], False)
