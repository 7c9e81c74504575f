"""Every client treats a withdrawal as final, also when another of its sites does not know of it."""

import json
import socket
import sqlite3
from contextlib import closing

import pytest
import urllib3
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.adapter.identity import compute_values_hash
from parallax_walk.adapter.weights import Weights
from parallax_walk.cli.app import app
from parallax_walk.config.governance import VersionOrder
from parallax_walk.config.keys import encode_certificate
from parallax_walk.errors import ParallaxError, ReadRefusedError
from parallax_walk.serving import client as client_module
from parallax_walk.serving.client import Client
from parallax_walk.serving.step_store import StepStore
from tests.serving.fakes import CA_CERTIFICATE, FakeBackend, withdraw_version
from tests.simulator.known_violations import check_known_bug, expect_failure

REASON = "Wrong doses"


@pytest.fixture(autouse=True)
def wait_for_all_sites(monkeypatch):
    monkeypatch.setattr(client_module, "WITHDRAWAL_POLL_TIMEOUT_S", 60)
    monkeypatch.setattr(client_module, "CONNECT_TIMEOUT_S", 60)


@pytest.fixture
def sites(start_server):
    """The first site knows that step 10 is withdrawn, and the second is cut off."""
    informed, cut_off = start_server(FakeBackend([10, 20])), start_server(FakeBackend([10, 20]))
    withdraw_version(informed.backend, 10, REASON)
    return informed, cut_off


def run_command(servers, *arguments):
    urls = [word for server in servers for word in ("--url", server.url)]
    return CliRunner().invoke(app, [*map(str, arguments), *urls], catch_exceptions=False)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("command", ["query", "export", "bulk"])
def test_pin_is_refused_in_any_order_of_the_sites_and_ever_after(sites, tmp_path, command, order):
    (tmp_path / "in.txt").write_text("a\n")
    arguments = {
        "query": ["query", "a"],
        "export": ["export", "-o", tmp_path / "out"],
        "bulk": ["query", "--input", tmp_path / "in.txt", "--output", tmp_path / "out"],
    }[command]
    for servers in (sites[::order], sites[1:]):
        with pytest.raises(ParallaxError, match=REASON):
            run_command(servers, *arguments, "--step", 10)
    assert not (tmp_path / "out").is_file() and not list(tmp_path.glob("out/*"))


def test_listed_withdrawal_is_final_and_gets_its_reason(sites, tmp_path):
    informed, cut_off = sites
    assert [item.step for item in Client([cut_off.url, informed.url]).list_versions()] == [20]
    client = Client(cut_off.url, retry_timeout_s=0)
    assert [item.step for item in client.list_versions()] == [20]
    with pytest.raises(ParallaxError, match="withdrawn the version at step 10"):
        client.complete("a", step=10)
    with pytest.raises(ReadRefusedError, match="step 10, which the authority has withdrawn"):
        client.export_best_version(tmp_path)
    with pytest.raises(ParallaxError, match=REASON):
        Client([cut_off.url, informed.url]).complete("a", step=10)
    assert cut_off.inference.requests == [] and not list(tmp_path.glob("parallax-step-*"))


def test_withdrawn_newest_version_is_not_taken_from_the_next_site(start_server, monkeypatch):
    monkeypatch.setattr(client_module, "WITHDRAWAL_POLL_INTERVAL_S", 3600)
    informed, cut_off = start_server(FakeBackend([10, 20])), start_server(FakeBackend([10, 20]))
    client = Client([informed.url, cut_off.url], retry_timeout_s=0)
    assert client.complete("a").step == 20
    withdraw_version(informed.backend, 20)
    with pytest.raises(ReadRefusedError, match="step 20, which the authority has withdrawn"):
        client.complete("a")


def test_withdrawn_weights_are_refused_under_another_step(start_server, tmp_path):
    backend = FakeBackend([10])
    client = Client(start_server(backend).url, retry_timeout_s=0)
    client.get_step_store().record_withdrawals([backend.weights[10].weights_hash.hex()])
    for step in (None, 10):
        with pytest.raises(ParallaxError, match="withdrawn"):
            client.complete("a", step=step)
        with pytest.raises(ParallaxError, match="withdrawn"):
            client.export_version(tmp_path / "out", step)


def test_running_bulk_job_ends_at_the_withdrawal(start_server, tmp_path):
    first, second = start_server(FakeBackend([10])), start_server(FakeBackend([10]))
    generate = first.inference.generate

    async def withdraw_after_row(weights, request):
        async for chunk in generate(weights, request):
            yield chunk
            if request.prompt == "b" and 10 in first.backend.weights:
                withdraw_version(first.backend, 10, REASON)

    first.inference.generate = withdraw_after_row
    (tmp_path / "in.txt").write_text("a\nb\nc\n")
    paths = ["--input", tmp_path / "in.txt", "--output", tmp_path / "out.jsonl"]
    with pytest.raises(ParallaxError, match=REASON):
        run_command([first, second], "query", *paths, "--concurrency", 1)
    lines = (tmp_path / "out.jsonl").read_text().splitlines()
    assert "10:c" not in [json.loads(line)["text"] for line in lines]


def test_site_that_never_answers_does_not_fail_a_read(start_server, monkeypatch):
    monkeypatch.setattr(client_module, "WITHDRAWAL_POLL_TIMEOUT_S", 0.05)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = Client([start_server().url, f"127.0.0.1:{listener.getsockname()[1]}"])
        assert [client.complete("a").step for _ in range(3)] == [10] * 3


def test_file_of_release_0_6_0_keeps_its_step(tmp_path):
    with closing(sqlite3.connect(tmp_path / "min-step.db", isolation_level=None)) as db:
        db.execute("CREATE TABLE steps (genesis_hash TEXT PRIMARY KEY, step INTEGER NOT NULL)")
        db.execute("INSERT INTO steps VALUES ('a', 7)")
    store = StepStore(tmp_path, "a")
    store.record_withdrawals([5, "12"])
    store.record_withdrawals([5], REASON)
    store.record_withdrawals([5, 6])
    assert (store.read_step(), store.read_withdrawals()) == (7, {5: REASON, 6: "", "12": ""})
    assert StepStore(tmp_path, "b").read_withdrawals() == {}


def test_verify_fails_if_any_site_reports_or_has_reported_the_withdrawal(
    sites, start_server, tmp_path
):
    informed, cut_off = sites
    (tmp_path / "ca.crt").write_bytes(encode_certificate(CA_CERTIFICATE))
    command = (
        "verify",
        Client(cut_off.url).export_version(tmp_path, 10),
        "--ca",
        tmp_path / "ca.crt",
    )
    (stopped := start_server()).close()
    result = run_command([cut_off, stopped], *command)
    assert result.exit_code == 0 and f"warning: {stopped.url} is down" in result.stderr
    for servers in ([cut_off, informed], [cut_off]):
        with pytest.raises(ParallaxError, match="has withdrawn the weights"):
            run_command(servers, *command)


def test_withdrawn_import_of_the_base_model_leaves_the_base_model(start_server, tmp_path):
    backend = FakeBackend([0, 10])
    # The grid of a walk is no float32, so an import has another hash.
    backend.weights[0] = base = Weights(backend.weights[0].values, 0.001)
    order = VersionOrder(5, compute_values_hash(base))
    backend.manifest = replace(backend.manifest, withdrawn_versions=(order,))
    client = Client(start_server(backend).url)
    assert order.weights_hash.hex() in client.fetch_withdrawals()
    assert client.export_version(tmp_path, 0).is_dir() and client.complete("a", step=0).step == 0


@pytest.mark.parametrize("serial_offset", [-1, 0, 1])
def test_list_that_looks_like_a_replacement_ends_no_withdrawal(start_server, serial_offset):
    """Step 20 is withdrawn with the hash of step 10. Another history can have any serial."""
    informed, cut_off = start_server(FakeBackend([10, 30])), start_server(FakeBackend([10, 20, 30]))
    for server in (informed, cut_off):
        withdraw_version(server.backend, 10)
    manifest = cut_off.backend.manifest
    (order,) = manifest.withdrawn_versions
    orders = (order, replace(order, step=20))
    informed.backend.manifest = replace(manifest, serial=5, withdrawn_versions=orders)
    cut_off.backend.manifest = replace(manifest, serial=5 + serial_offset)
    for server in (informed, cut_off):
        assert [item.step for item in Client(server.url).list_versions()] == [30]
    with pytest.raises(ParallaxError, match="withdrawn the version at step 20"):
        Client(cut_off.url, retry_timeout_s=0).complete("a", step=20)


@expect_failure("a list without the step is also what a cut-off site sends")
def test_client_accepts_a_mistyped_step_again_after_its_replacement(start_server):
    server = start_server(backend := FakeBackend([10, 20, 30]))
    weights = backend.weights
    withdraw_version(backend, 10)

    def list_steps(withdrawn_step):
        order = VersionOrder(withdrawn_step, weights[10].weights_hash, REASON)
        serial = backend.manifest.serial + 1
        backend.manifest = replace(backend.manifest, serial=serial, withdrawn_versions=(order,))
        return {item.step for item in Client(server.url).list_versions()}

    # A site reports the mistyped step only while it does not store that version.
    backend.weights = {30: weights[30]}
    assert list_steps(withdrawn_step=20) == {30}
    backend.weights = {step: weights[step] for step in (20, 30)}
    steps = list_steps(withdrawn_step=10)
    listing = urllib3.request("GET", f"{server.url}/v1/versions").json()
    assert listing["withdrawn_steps"] == [10] and 20 in [item["step"] for item in listing["data"]]
    check_known_bug(steps == {20, 30}, steps)
