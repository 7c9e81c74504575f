"""The Python client and the commands built on it."""

import asyncio
import json
import os
import re
import socket
import subprocess
import sys
import threading
import tomllib
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families
from typer.testing import CliRunner

from parallax_walk.cli.app import app
from parallax_walk.config.api_config import ApiKey
from parallax_walk.config.manifest import Rollback
from parallax_walk.errors import ConfigurationError, ParallaxError, ReadRefusedError, StorageError
from parallax_walk.protocol.records import Entry
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.client import Client
from parallax_walk.serving.step_store import StepStore
from parallax_walk.status import RecoveryPlan
from parallax_walk.training.contribution import BudgetStatus, CohortStatus
from tests.serving.fakes import FakeBackend, create_weights


def run_command(server, *arguments, **options):
    command = [*arguments, "--url", server.url]
    return CliRunner().invoke(app, command, catch_exceptions=False, **options).stdout


def test_min_step_is_carried_across_sites_and_runs(start_server):
    current, stale = start_server(FakeBackend([20])), start_server(FakeBackend([10]))
    assert Client(stale.url).complete("a").step == 10
    assert Client(current.url).complete("a").step == 20
    with pytest.raises(ReadRefusedError, match="min_step 20"):
        Client(stale.url, retry_timeout_s=0).complete("a")
    answer = Client([stale.url, current.url]).chat([{"role": "user", "content": "a"}])
    assert (answer.text, answer.url) == ("20:a", current.url)
    assert stale.backend.min_steps == [0, 20, 20]


def test_consortia_do_not_share_steps_or_answers(start_server):
    first = start_server(FakeBackend([20]))
    second = start_server(FakeBackend([10], nonce=b"other"))
    client = Client([first.url, second.url])
    assert client.complete("a").step == 20
    assert Client(second.url).complete("a").step == 10
    first.close()
    with pytest.raises(ParallaxError, match="another consortium"):
        client.complete("a")


def test_pinned_read_fails_over_and_does_not_lower_min_step(start_server):
    first, second = start_server(FakeBackend([20])), start_server(FakeBackend([10, 20]))
    client = Client([first.url, second.url])
    assert client.complete("a").step == 20
    assert client.complete("a", step=10).text == "10:a"
    client.complete("a")
    assert second.backend.min_steps[-1] == 20


def test_client_fails_over_from_a_stopped_site(start_server):
    first, second = start_server(), start_server()
    client = Client([f"{first.url}/v1/", second.url.removeprefix("http://")])
    assert client.complete("a").url == first.url
    first.close()
    assert client.complete("a").url == second.url


def test_answer_overtaken_by_another_reader_is_requested_again(start_server, tmp_path):
    backend = FakeBackend([10])
    resolve_version = backend.resolve_version

    async def publish_during_read(min_step):
        version = await resolve_version(min_step)
        backend.weights[20] = create_weights(20)
        StepStore(tmp_path, backend.manifest.genesis.hash.hex()).record_step(20)
        return version

    backend.resolve_version = publish_during_read
    assert Client(start_server(backend).url, state_directory=tmp_path).complete("a").step == 20


def test_concurrent_processes_never_lower_the_stored_step(tmp_path):
    code = (
        "import pathlib, sys\n"
        "from parallax_walk.serving.step_store import StepStore\n"
        "store = StepStore(pathlib.Path(sys.argv[1]), 'genesis')\n"
        "for step in range(int(sys.argv[2]), 200, 4):\n"
        "    assert store.record_step(step) <= store.read_step() >= step\n"
    )
    processes = [subprocess.Popen([sys.executable, "-c", code, tmp_path, str(i)]) for i in range(4)]
    assert [process.wait() for process in processes] == [0] * 4
    assert StepStore(tmp_path, "genesis").read_step() == 199


def test_corrupt_state_file_is_named(start_server, tmp_path):
    (tmp_path / "min-step.db").write_bytes(b"not a database" * 20)
    with pytest.raises(StorageError, match=r"min-step\.db"):
        Client(start_server().url, state_directory=tmp_path).complete("a")


def test_admin_calls_round_trip(start_server):
    backend = FakeBackend(newest_slot=450)
    plan = RecoveryPlan(Entry(backend.create_record(9), b"\xff"), True, "explanation")

    async def plan_recovery():
        return plan

    backend.plan_recovery = plan_recovery
    client = Client(start_server(backend).url)
    assert client.get_status() == backend.get_status()
    assert client.list_sites() == backend.list_sites()
    assert client.plan_recovery() == plan
    expected_hashes = [backend.create_record(slot).hash for slot in range(5, 451)]
    assert [record.hash for record in client.read_ledger(5, 1000)] == expected_hashes
    large_manifest = b"signed" + bytes(range(256)) * 8000
    client.install_manifest(large_manifest)
    assert client.get_signed_manifest() == large_manifest
    with pytest.raises(ConfigurationError, match="signature"):
        client.install_manifest(b"other")


def test_metrics_have_bounded_labels(start_server):
    server = start_server()
    server.post_completion()
    assert server.send_request("GET", "/private-text").json()["error"]["code"] == "not_found"
    text = server.send_request("GET", "/metrics").data.decode()
    samples = {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert samples["parallax_step",] == 40
    assert samples["parallax_events_total", "saved"] == 3
    assert samples["parallax_api_requests_total", "/v1/completions", "200"] == 1
    assert "private-text" not in text


def test_alert_rules_use_only_exported_metrics(start_server):
    server = start_server()
    budget = BudgetStatus(0.5, 0.1, 6.3, 8.0, cohort=CohortStatus(0, 900, 10, 0, True))
    server.backend.status_changes["privacy_budget"] = budget
    server.post_completion()
    pattern = re.compile(r"parallax_\w+")
    exported = set(pattern.findall(server.send_request("GET", "/metrics").data.decode()))
    rules = (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()
    # The scripted backend has no certificate.
    assert set(pattern.findall(rules)) - exported == {
        "parallax_certificate_expiry_timestamp_seconds"
    }


def test_query_timeout_is_named():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        result = CliRunner().invoke(app, ["query", "a", "--timeout", "0.2", "--url", url])
    assert "timeout of 0.2 s" in str(result.exception)


@pytest.mark.parametrize("prefix", [b"X-Padding: ", b"Content-Length: 99999\r\n\r\n"])
def test_timeout_ends_a_response_that_arrives_byte_by_byte(prefix):
    is_finished = threading.Event()

    def send_response():
        with listener.accept()[0] as connection:
            connection.sendall(b"HTTP/1.1 200 OK\r\n" + prefix)
            for _ in range(500):
                if is_finished.wait(0.02):
                    break
                connection.sendall(b" ")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=send_response, daemon=True).start()
        with pytest.raises(ParallaxError, match="timeout of 1 s"):
            Client(f"127.0.0.1:{listener.getsockname()[1]}", timeout_s=1).complete("a")
        is_finished.set()


def test_thread_limit_of_the_client_is_explained(monkeypatch):
    def refuse_thread(thread):
        raise RuntimeError("can't start new thread")

    with socket.create_server(("127.0.0.1", 0)) as listener, monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse_thread)
        with pytest.raises(ParallaxError, match=r"^the client's process cannot start a thread"):
            Client(f"127.0.0.1:{listener.getsockname()[1]}").get_status()


def test_upload_for_an_import_that_a_recovery_dropped_is_refused(start_server):
    backend = FakeBackend()
    backend.manifest = msgspec.structs.replace(
        backend.manifest,
        rollback=Rollback(2, Version(0, bytes(32), 0), is_import=True),
        recovery=Entry(backend.manifest.genesis.replace_fields(rollback_serial=2), b""),
    )
    with pytest.raises(ConfigurationError, match="does not order this adapter"):
        Client(start_server(backend).url).upload_weights(bytes(32), b"snapshot")


def test_wrong_scheme_or_path_is_explained(start_server):
    url = start_server().url
    with pytest.raises(ParallaxError, match=r"TLS failed.*scheme"):
        Client(url.replace("http", "https")).get_status()
    with pytest.raises(ParallaxError, match="unknown endpoint"):
        Client(f"{url}/api").get_status()


def test_query_command(start_server):
    server = start_server()
    assert json.loads(run_command(server, "query", "a", "--json"))["step"] == 10
    assert run_command(server, "query", "[b]\x1b[2J") == "10:[b]\\x1b[2J\n"
    run_command(server, "query", "-", input=b"\xef\xbb\xbfa\r\nb\r\n")
    assert server.inference.requests[-1].prompt == "a\nb"


def test_status_command_explains_a_pause(start_server):
    server = start_server()
    server.backend.status_changes = {"pause_reason": "no quorum", "required_sites": ["s1", "s2"]}
    output = run_command(server, "status")
    assert "paused: no quorum" in output
    assert "required sites  s1, s2" in output
    assert json.loads(run_command(server, "status", "--json"))["required_sites"] == ["s1", "s2"]
    server.backend.status_changes["has_alternative_sites"] = True
    assert "s1, s2, or possibly fewer or others" in run_command(server, "status")


def test_status_command_points_an_isolated_site_to_doctor(start_server):
    server = start_server()
    assert "doctor" not in run_command(server, "status")
    server.backend.status_changes = {"live_neighbors": []}
    assert "parallax doctor" in run_command(server, "status")


def test_versions_and_export_commands(start_server, tmp_path):
    server = start_server(FakeBackend([10, 20]))
    assert [v["step"] for v in json.loads(run_command(server, "versions", "--json"))] == [10, 20]
    labels = [line.split()[-1] for line in run_command(server, "versions").splitlines()[1:]]
    assert labels == ["best", "newest"]
    parent = tmp_path / "adapters"
    for arguments, expected_step in (([], 20), (["--best"], 10), (["--step", "20"], 20)):
        output = run_command(server, "export", "-o", str(parent), "--json", *arguments)
        assert json.loads(output)["step"] == expected_step
    names = ["parallax-step-000000010", "parallax-step-000000020"]
    assert sorted(path.name for path in parent.iterdir()) == names

    edited_path = parent / names[1] / "adapter_config.json"
    edited_path.write_text("edited")
    with pytest.raises(ConfigurationError, match=r"differs in adapter_config\.json"):
        run_command(server, "export", "-o", str(parent))
    assert edited_path.read_text() == "edited"


@pytest.mark.parametrize("dtype", ["float32", "nf4"])
def test_export_says_that_the_base_model_is_quantized(start_server, tmp_path, dtype):
    backend = FakeBackend([10])
    model = msgspec.structs.replace(backend.manifest.model, dtype=dtype)
    backend.manifest = msgspec.structs.replace(backend.manifest, model=model)
    command = ["export", "-o", str(tmp_path), "--url", start_server(backend).url]
    result = CliRunner().invoke(app, command, catch_exceptions=False)
    assert ("4-bit (nf4) base model" in result.stderr) == (dtype == "nf4")


def test_created_key_is_accepted(start_server):
    output = CliRunner().invoke(app, ["api-key", 'team "a"']).stdout
    api_key = next(line for line in output.splitlines() if line.startswith("pw-"))
    entries = tomllib.loads(output[output.index("[[api.keys]]") :])["api"]["keys"]
    server = start_server(keys=msgspec.convert(entries, tuple[ApiKey, ...]))
    assert run_command(server, "query", "a", env={"PARALLAX_API_KEY": api_key + "\r\n"}) == "10:a\n"
    with pytest.raises(ParallaxError, match="API key"):
        run_command(server, "query", "a")


def test_unusable_state_directory_names_the_variable(start_server, tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "file"))
    with pytest.raises(StorageError, match="XDG_STATE_HOME"):
        Client(start_server().url).complete("a")


@pytest.mark.parametrize("is_export", [False, True])
def test_read_that_is_always_overtaken_ends_with_an_error(start_server, tmp_path, is_export):
    backend, copy_counts = FakeBackend([10]), []
    resolve_version = backend.resolve_version

    async def publish_during_read(min_step):
        version = await resolve_version(min_step)
        copy_counts.append(len(list(tmp_path.rglob("adapter_model.safetensors"))))
        step = min(version.step + 1, 20)
        backend.weights[step] = create_weights(step)
        StepStore(tmp_path, backend.manifest.genesis.hash.hex()).record_step(step)
        return version

    backend.resolve_version = publish_during_read
    client = Client(start_server(backend).url, state_directory=tmp_path)
    with pytest.raises(ParallaxError, match="pin a version with --step"):
        client.export_version(tmp_path / "adapters") if is_export else client.complete("a")
    assert copy_counts == [0, 0, 0]
    assert not list(tmp_path.glob("adapters/*"))


def test_repeated_read_shares_the_timeout_of_the_first(start_server, tmp_path, monkeypatch):
    backend = FakeBackend([10])
    resolve_version, clock = backend.resolve_version, SimpleNamespace(monotonic=lambda: 0.0)

    async def publish_during_read(min_step):
        if min_step:
            await asyncio.sleep(30)
        clock.monotonic = lambda: 119.9
        StepStore(tmp_path, backend.manifest.genesis.hash.hex()).record_step(20)
        return await resolve_version(min_step)

    backend.resolve_version = publish_during_read
    monkeypatch.setattr("parallax_walk.serving.client.time", clock)
    with pytest.raises(ParallaxError, match="timeout of 120 s"):
        Client(start_server(backend).url, state_directory=tmp_path).complete("a")


@pytest.mark.parametrize(("min_step", "expected_status"), [("10", 200), ("11", 400)])
def test_pinned_download_respects_min_step(start_server, min_step, expected_status):
    server, headers = start_server(FakeBackend([10, 20])), {"X-Parallax-Min-Step": min_step}
    response = server.send_request("GET", "/v1/versions/10/adapter.zip", headers=headers)
    assert response.status == expected_status


@pytest.mark.parametrize("alarm", ["has_fork", "has_manifest_conflict"])
def test_site_that_cannot_catch_up_exports_only_a_pinned_step(start_server, tmp_path, alarm):
    async def refuse_read(min_step):
        raise ReadRefusedError("not caught up")

    backend = FakeBackend([10])
    backend.resolve_version, backend.status_changes = refuse_read, {"is_caught_up": False}
    client = Client(start_server(backend).url, retry_timeout_s=0)
    assert (client.export_version(tmp_path, 10) / "adapter_model.safetensors").exists()
    with pytest.raises(ReadRefusedError, match="export --step"):
        client.export_version(tmp_path)
    backend.status_changes[alarm] = True
    with pytest.raises(ReadRefusedError):
        client.export_version(tmp_path, 10)
    backend.status_changes["has_dropped_saves"] = True
    assert (client.export_version(tmp_path / "kept", 10) / "adapter_model.safetensors").exists()


def test_forked_process_opens_its_own_connection(start_server, monkeypatch):
    client, addresses, connect = Client(start_server().url), [], socket.socket.connect
    client.complete("a")

    def record_connection(self, address):
        addresses.append(address)
        connect(self, address)

    monkeypatch.setattr(socket.socket, "connect", record_connection)
    client.complete("a")
    assert not addresses
    if (process_id := os.fork()) == 0:
        try:
            client.complete("b")
            client.complete("c")
        finally:
            os._exit(len(addresses))
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 1
    assert client.complete("d").text.endswith(":d") and not addresses


def test_concurrent_exports_of_one_version_both_succeed(start_server, tmp_path, monkeypatch):
    client, rename, paths = Client(start_server().url), Path.rename, []

    def rename_after_other_export(source, destination):
        monkeypatch.setattr(Path, "rename", rename)
        paths.append(client.export_version(tmp_path / "exports"))
        return rename(source, destination)

    monkeypatch.setattr(Path, "rename", rename_after_other_export)
    path = client.export_version(tmp_path / "exports")
    assert [path] == paths == list((tmp_path / "exports").iterdir())


def test_export_to_a_file_raises_storage_error(start_server, tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(StorageError, match="cannot export to"):
        Client(start_server().url).export_version(tmp_path / "file")


@pytest.mark.parametrize("temperature", [float("nan"), float("inf"), object()])
def test_parameter_without_a_json_encoding_is_refused(start_server, temperature):
    with pytest.raises(ConfigurationError, match="no JSON encoding"):
        Client(start_server().url).complete("a", temperature=temperature)


@pytest.mark.parametrize(
    ("limit", "message"),
    [
        ({"max_completion_tokens": 4}, "api.max_completion_tokens = 4"),
        ({"max_request_bytes": 100}, "exceeds 100 bytes"),
    ],
)
def test_request_above_the_limit_of_one_site_fails_over(start_server, limit, message):
    limited_url, other_url = start_server(**limit).url, start_server().url
    assert Client([limited_url, other_url]).complete("a" * 100, max_tokens=5).url == other_url
    with pytest.raises(ConfigurationError, match=message):
        Client([limited_url, start_server(**limit).url]).complete("a" * 100, max_tokens=5)


def test_invalid_request_does_not_fail_over(start_server):
    urls = [start_server().url, start_server().url]
    with pytest.raises(ConfigurationError, match="temperature") as error:
        Client(urls).complete("a", temperature=-1)
    assert urls[1] not in str(error.value)
