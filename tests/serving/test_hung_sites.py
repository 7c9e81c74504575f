"""A site that accepts connections and never responds holds up no request that another can serve."""

import socket

import pytest

from parallax_walk.serving import client as client_module
from parallax_walk.serving import transport
from parallax_walk.serving.client import Client
from parallax_walk.serving.responses import ApiError
from parallax_walk.serving.waiting_requests import WaitingRequests
from parallax_walk.threads import start_call


@pytest.fixture
def hung_url():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture
def short_silence(monkeypatch):
    for module in (transport, client_module):
        monkeypatch.setattr(module, "SILENCE_TIMEOUT_S", 0.2)
    monkeypatch.setattr(transport, "SILENCE_CHECK_INTERVAL_S", 0.05)
    monkeypatch.setattr(transport, "RETRY_INTERVAL_S", 0.01)


def test_request_waits_at_the_busy_site_if_the_next_one_hangs(
    start_server, hung_url, short_silence, monkeypatch
):
    async def admit_only_waiting_requests(self, client_id, max_wait_s):
        if max_wait_s == 0:
            raise ApiError(503, "overloaded", "the site is busy")

    monkeypatch.setattr(WaitingRequests, "wait_for_capacity", admit_only_waiting_requests)
    monkeypatch.setattr(client_module, "SILENCE_TIMEOUT_S", 3600)
    client = Client([start_server().url, hung_url], timeout_s=3600, retry_timeout_s=0.15)
    assert [client.complete(prompt).text for prompt in "ab"] == ["10:a", "10:b"]


def test_hung_first_site_is_left_when_versions_are_listed(
    start_server, hung_url, short_silence, tmp_path
):
    client = Client([hung_url, start_server().url], timeout_s=3600)
    genesis_hash = client.get_genesis_hash()
    for read in (
        client.list_versions,
        lambda: client.find_version(10, genesis_hash),
        lambda: client.export_best_version(tmp_path),
    ):
        client.prefer_site(f"http://{hung_url}")
        assert read()


def test_hung_first_site_is_left_before_the_timeout(
    start_server, hung_url, short_silence, tmp_path
):
    client = Client([hung_url, start_server().url], timeout_s=3600)
    client.get_genesis_hash()
    for read in (lambda: client.complete("a").step, lambda: client.export_version(tmp_path)):
        client.prefer_site(f"http://{hung_url}")
        assert read()


def test_download_that_stalls_in_its_body_goes_to_the_next_site(
    start_server, short_silence, tmp_path
):
    def send_part_of_a_body(listener):
        while b"adapter.zip" not in (connection := listener.accept()[0]).recv(65536):
            connections.append(connection)
        connections.append(connection)
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1000\r\n\r\nPK")

    connections = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        client = Client([start_server().url, url], timeout_s=3600)
        client.get_genesis_hash()
        client.prefer_site(url)
        stalled = start_call(lambda: send_part_of_a_body(listener))
        assert start_call(lambda: client.export_version(tmp_path)).result(30).is_dir()
        stalled.result(30)
    for connection in connections:
        connection.close()
