"""`export --follow` with sites that are cut off, behind or still fetching, and with withdrawals."""

import os
import socket
import subprocess
import sys
from concurrent.futures import Future, wait
from contextlib import nullcontext, suppress

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.cli.app import app
from parallax_walk.errors import ParallaxError, StorageError
from parallax_walk.serving import follower as follower_module
from parallax_walk.serving import vllm as vllm_module
from parallax_walk.serving.client import Client
from parallax_walk.serving.follower import open_follower
from parallax_walk.serving.vllm import VllmServer
from tests.serving.fakes import MODEL, FakeBackend, wait_until, withdraw_version
from tests.serving.test_earlier_runs import TwoRunBackend
from tests.serving.test_follower import get_latest_step, list_steps, publish_versions, vllm

__all__ = ["vllm"]


@pytest.fixture(autouse=True)
def wait_for_all_sites(monkeypatch):
    monkeypatch.setattr(follower_module, "SITE_POLL_TIMEOUT_S", 60)


def cut_off(server):
    server.backend.status_changes["reachable_count"] = 1


def poll_sites(follower):
    try:
        return list(follower.deliver_versions())
    finally:
        follower.apply_retention()


def test_versions_and_withdrawals_come_from_any_site(start_server, tmp_path):
    first, second = start_server(), start_server()
    with open_follower(Client([first.url, second.url]), tmp_path, 9) as follower:
        assert poll_sites(follower) == [10]
        publish_versions(second.backend, 20, 30)
        assert poll_sites(follower) == [20, 30]
        publish_versions(first.backend, 40)
        publish_versions(second.backend, 40, 50)
        for step in (10, 40):
            withdraw_version(second.backend, step)
        assert poll_sites(follower) == [50]
    assert list_steps(tmp_path) == [20, 30, 50]


def test_warns_while_all_sites_are_cut_off(start_server, tmp_path):
    first, second = start_server(), start_server()
    with open_follower(Client([first.url, second.url]), tmp_path, 9) as follower:
        cut_off(first)
        assert poll_sites(follower) == [10]
        cut_off(second)
        with pytest.raises(ParallaxError, match=r"withdrawals may be missing.*no majority"):
            poll_sites(follower)
    assert get_latest_step(tmp_path) == 10


def test_site_that_never_answers_holds_up_no_delivery(start_server, tmp_path, monkeypatch):
    monkeypatch.setattr(follower_module, "SITE_POLL_TIMEOUT_S", 0.05)
    first, second = start_server(), start_server()
    with open_follower(Client([first.url, second.url], timeout_s=3600), tmp_path, 9) as follower:
        assert poll_sites(follower) == [10]
        first.close()
        with socket.create_server(("127.0.0.1", first.server.port)):
            publish_versions(second.backend, 20)
            while not (steps := poll_sites(follower)):
                pass
    assert steps == [20]


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_starts_only_at_the_step_that_the_user_has_seen(start_server, tmp_path, is_withdrawn):
    current, behind = start_server(FakeBackend([10, 20])), start_server(FakeBackend([10, 20]))
    assert Client(current.url).complete("a").step == 20
    withdraw_version(behind.backend, 20) if is_withdrawn else behind.backend.weights.pop(20)
    with open_follower(Client(behind.url), tmp_path, 9) as follower:
        with pytest.raises(ParallaxError, match="step 10, but you have seen step 20"):
            poll_sites(follower)
        assert list_steps(tmp_path) == []
        publish_versions(behind.backend, 30)
        assert poll_sites(follower) == [30]


def test_waits_for_the_versions_that_a_site_is_still_fetching(start_server, tmp_path, monkeypatch):
    server = start_server()
    client = Client(server.url)
    request_versions = client._request_versions
    client._request_versions = lambda *arguments: replace(
        request_versions(*arguments), pending_steps=server.backend.pending_steps
    )
    with open_follower(client, tmp_path, 9) as follower:
        poll_sites(follower)
        server.backend.pending_steps = [20, 30, 50]
        publish_versions(server.backend, 40, 60)
        assert poll_sites(follower) == []
        publish_versions(server.backend, 20, 30)
        server.backend.pending_steps = [50]
        assert poll_sites(follower) == [20, 30, 40]
        monkeypatch.setattr(follower_module, "PENDING_VERSION_TIMEOUT_S", 0)
        assert poll_sites(follower) == [60]


def test_copy_that_the_sites_have_forgotten_is_withdrawn_too(start_server, tmp_path):
    server = start_server(backend := FakeBackend([10, 20]))
    with open_follower(Client(server.url), tmp_path, 9) as follower:
        poll_sites(follower)
        backend.weights[30] = backend.weights[10]
        publish_versions(backend, 40)
        assert poll_sites(follower) == [30, 40]
        del backend.weights[30]
        withdraw_version(backend, 10)
        poll_sites(follower)
    assert list_steps(tmp_path) == [20, 40]


def test_failed_unload_blocks_no_other_removal(start_server, tmp_path, vllm):
    server, engine = start_server(), VllmServer(vllm.url, "vllm-key", tmp_path)
    with open_follower(Client(server.url), tmp_path, 3, vllm=engine) as follower:
        for step in (20, 30, 40):
            publish_versions(server.backend, step)
            poll_sites(follower)
        vllm.stuck_names = {"parallax@20"}
        for step in (20, 30):
            withdraw_version(server.backend, step)
        publish_versions(server.backend, 50)
        with pytest.raises(ParallaxError, match="cannot unload"):
            poll_sites(follower)
        assert list(vllm.adapters) == ["parallax@20", "parallax@40", "parallax@50"]
        assert list_steps(tmp_path) == [40, 50]
        vllm.stuck_names = set()
        poll_sites(follower)
    assert list(vllm.adapters) == ["parallax@40", "parallax@50"]


@pytest.mark.parametrize("route", ["models", "load_lora_adapter"])
def test_hung_vllm_holds_up_no_withdrawal(start_server, tmp_path, vllm, monkeypatch, route):
    server, engine = start_server(), VllmServer(vllm.url, "vllm-key", tmp_path)

    def poll_and_list_adapters():
        with suppress(ParallaxError):
            poll_sites(follower)
        return list(vllm.adapters)

    with open_follower(Client(server.url), tmp_path, 3, vllm=engine) as follower:
        poll_sites(follower)
        monkeypatch.setattr(vllm_module, "RESPONSE_TIMEOUT_S", 0.2)
        vllm.hung_path = f"/v1/{route}"
        publish_versions(server.backend, 20)
        with pytest.raises(ParallaxError, match="vLLM has not answered"):
            poll_sites(follower)
        wait_until(lambda: poll_and_list_adapters() and vllm.hung_count)
        withdraw_version(server.backend, 10)
        poll_and_list_adapters()
        assert list_steps(tmp_path) == [20]
        if route != "models":
            wait_until(lambda: not poll_and_list_adapters())
        assert vllm.hung_count == 1
        vllm.is_released.set()
        wait_until(lambda: poll_and_list_adapters() == ["parallax@20"])


@pytest.mark.parametrize("ends_after_list", [False, True])
def test_vllm_advances_although_each_load_outlasts_the_retention(
    start_server, tmp_path, vllm, monkeypatch, ends_after_list
):
    server, engine = start_server(), VllmServer(vllm.url, "vllm-key", tmp_path)
    loads, start_call, list_loaded_steps = [], vllm_module.start_call, engine.list_steps

    def defer_load(call):
        if "load_lora_adapter" not in call.args:
            return start_call(call)
        loads.append((future := Future(), call))
        return future

    def finish_load():
        future, call = loads.pop()
        future.set_result(call())

    def list_and_finish_load():
        steps = list_loaded_steps()
        finish_load()
        return steps

    def deliver_step(step):
        publish_versions(server.backend, step)
        with pytest.raises(ParallaxError, match="has not answered /v1/load_lora_adapter"):
            poll_sites(follower)

    with open_follower(Client(server.url), tmp_path, 1, vllm=engine) as follower:
        poll_sites(follower)
        monkeypatch.setattr(vllm_module, "start_call", defer_load)
        monkeypatch.setattr(
            vllm_module, "wait", lambda futures, _: wait(set(futures) - dict(loads).keys(), 60)
        )
        deliver_step(20)
        for step in (20, 40, 60):
            deliver_step(step + 10)
            assert list_steps(tmp_path) == [max(step - 20, 10), step, step + 10]
            with monkeypatch.context() as patch:
                if ends_after_list:
                    patch.setattr(engine, "list_steps", list_and_finish_load)
                else:
                    finish_load()
                deliver_step(step + 20)
            deliver_step(step + 20)
            assert list(vllm.adapters) == [f"parallax@{step}"]
            assert list_steps(tmp_path) == [step, step + 20]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_loaded_version_keeps_its_directory_while_the_list_hangs(
    start_server, tmp_path, vllm, monkeypatch, is_restarted
):
    server, engine = start_server(), VllmServer(vllm.url, "vllm-key", tmp_path)
    if is_restarted:
        with open_follower(Client(server.url), tmp_path, 1, vllm=engine) as follower:
            poll_sites(follower)
        engine = VllmServer(vllm.url, "vllm-key", tmp_path)
    with open_follower(Client(server.url), tmp_path, 1, vllm=engine) as follower:
        if not is_restarted:
            poll_sites(follower)
        monkeypatch.setattr(vllm_module, "RESPONSE_TIMEOUT_S", 0)
        vllm.hung_path = "/v1/models"
        publish_versions(server.backend, 20, 30)
        with pytest.raises(ParallaxError, match="has not answered /v1/models"):
            poll_sites(follower)
        vllm.is_released.set()
    assert list_steps(tmp_path) == [10, 30]


def test_withdrawn_version_is_removed_before_the_next_download(start_server, tmp_path):
    server, seen_steps = start_server(), []

    def record_steps(directory):
        seen_steps.append(list_steps(tmp_path))

    with open_follower(Client(server.url), tmp_path, 9, record_steps) as follower:
        poll_sites(follower)
        publish_versions(server.backend, 20)
        withdraw_version(server.backend, 10)
        assert poll_sites(follower) == [20]
    assert seen_steps == [[], []]


def test_directory_that_an_export_has_returned_is_kept(start_server, tmp_path):
    server = start_server()
    with open_follower(Client(server.url), tmp_path, 1) as follower:
        poll_sites(follower)
        Client(server.url).export_version(tmp_path, 10)
        publish_versions(server.backend, 20, 30)
        poll_sites(follower)
    assert list_steps(tmp_path) == [10, 30]


@pytest.mark.parametrize("kept_count", [1, 9])
def test_withdrawal_removes_a_directory_that_an_export_has_returned(
    start_server, tmp_path, kept_count
):
    server = start_server()
    with open_follower(Client(server.url), tmp_path, kept_count) as follower:
        poll_sites(follower)
        Client(server.url).export_version(tmp_path, 10)
        publish_versions(server.backend, 20)
        poll_sites(follower)
    assert list_steps(tmp_path) == [10, 20]
    withdraw_version(server.backend, 10)
    with open_follower(Client(server.url), tmp_path, kept_count) as follower:
        poll_sites(follower)
    assert list_steps(tmp_path) == [20]


def test_withdrawal_is_applied_although_another_run_ends_the_follower(start_server, tmp_path):
    server = start_server(backend := TwoRunBackend(MODEL))
    del backend.weights[20]
    with open_follower(Client(server.url), tmp_path, 1) as follower:
        poll_sites(follower)
    publish_versions(backend, 20)
    withdraw_version(backend, 10)
    result = CliRunner().invoke(
        app, ["export", "--follow", "-o", str(tmp_path), "--url", server.url]
    )
    assert "belongs to run 2" in str(result.exception)
    assert (result.stdout, list_steps(tmp_path)) == ("withdrawn: step 10\n", [])


def test_command_prints_a_line_for_a_withdrawal_also_after_its_restart(start_server, tmp_path):
    server = start_server()
    command = [sys.executable, "-m", "parallax_walk", "export", "--follow", "--url", server.url]
    for is_restart in (False, True):
        with subprocess.Popen([*command, "-o", tmp_path], stdout=subprocess.PIPE) as process:
            try:
                if not is_restart:
                    assert process.stdout.readline().endswith(b"parallax-step-000000010\n")
                    withdraw_version(server.backend, 10)
                assert process.stdout.readline() == b"withdrawn: step 10\n"
                assert not os.path.lexists(tmp_path / "latest")
            finally:
                process.kill()


def test_restart_without_a_site_does_not_load_a_withdrawn_version(start_server, tmp_path, vllm):
    server, directory = start_server(), tmp_path / "adapters"
    engine = VllmServer(vllm.url, "vllm-key", directory)
    # The directory of a plain export outlives its withdrawal.
    Client(server.url).export_version(directory)
    with open_follower(Client(server.url), directory, 9, vllm=engine) as follower:
        assert poll_sites(follower) == [10] and list(vllm.adapters) == ["parallax@10"]
        withdraw_version(server.backend, 10)
        poll_sites(follower)
    server.close()
    client = Client(server.url, state_directory=tmp_path / "other user", retry_timeout_s=0)
    with open_follower(client, directory, 9, vllm=engine) as follower, pytest.raises(ParallaxError):
        poll_sites(follower)
    assert not vllm.adapters


def test_restart_without_a_site_reads_the_users_withdrawals(start_server, tmp_path, vllm):
    server, engine = start_server(), VllmServer(vllm.url, "vllm-key", tmp_path)
    with open_follower(Client(server.url), tmp_path, 9, vllm=engine) as follower:
        assert poll_sites(follower) == [10]
    withdraw_version(server.backend, 10)
    assert Client(server.url).list_versions() == []
    server.close()
    client = Client(server.url, retry_timeout_s=0)
    with open_follower(client, tmp_path, 9, vllm=engine) as follower, pytest.raises(ParallaxError):
        poll_sites(follower)
    assert not vllm.adapters and list_steps(tmp_path) == []


def test_withdrawal_takes_effect_while_the_users_store_is_damaged(start_server, tmp_path, vllm):
    server, directory = start_server(), tmp_path / "adapters"
    client = Client(server.url, state_directory=tmp_path)
    engine = VllmServer(vllm.url, "vllm-key", directory)
    with open_follower(client, directory, 9, vllm=engine) as follower:
        assert poll_sites(follower) == [10]
        (tmp_path / "min-step.db").write_bytes(b"x" * 4096)
        withdraw_version(server.backend, 10)
        with pytest.raises(ParallaxError, match=r"cannot use .*min-step"):
            poll_sites(follower)
    assert not vllm.adapters and list_steps(directory) == []


@pytest.mark.parametrize("is_kept", [False, True])
def test_version_that_only_an_outdated_site_lists_and_fails_to_export_is_skipped(
    start_server, tmp_path, monkeypatch, is_kept
):
    full, current = start_server(), start_server()

    async def load_weights(version):
        if version.step == 20:
            raise StorageError("the disk is full")
        return current.backend.weights[version.step]

    with open_follower(Client([full.url, current.url], retry_timeout_s=0), tmp_path, 9) as follower:
        assert poll_sites(follower) == [10]
        full.backend.load_weights = current.backend.load_weights = load_weights
        publish_versions(full.backend, 20)
        publish_versions(current.backend, 30, *[20] * is_kept)
        with pytest.raises(ParallaxError, match="disk is full"):
            poll_sites(follower)
        monkeypatch.setattr(follower_module, "EXPORT_FAILURE_TIMEOUT_S", 0)
        with pytest.raises(ParallaxError) if is_kept else nullcontext():
            poll_sites(follower)
    assert get_latest_step(tmp_path) == (10 if is_kept else 30)
