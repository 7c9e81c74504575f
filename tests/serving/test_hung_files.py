"""Requests do not keep the event loop waiting for a file system that hangs."""

import asyncio
import threading

import pytest

from parallax_walk import waiting
from parallax_walk.config import reloading
from parallax_walk.overlay.connection import LinkLostError
from parallax_walk.serving import dashboard_routes
from parallax_walk.serving.client import Client
from parallax_walk.testbed.link_network import Network
from tests.serving.fakes import wait_until
from tests.serving.test_access import write_certificate


def test_hung_reload_keeps_the_loaded_value(tmp_path, monkeypatch):
    monkeypatch.setattr(reloading, "RELOAD_TIMEOUT_S", 0.01)
    path, is_readable, load_calls = tmp_path / "site.crt", threading.Event(), []

    def load_text():
        load_calls.append(path)
        assert is_readable.wait(30)
        return path.read_text()

    path.write_text("old")
    is_readable.set()
    value = reloading.ReloadedValue([str(path)], load_text)
    is_readable.clear()
    path.write_text("renewed")
    assert [asyncio.run(value.reload_value()) for _ in range(3)] == ["old"] * 3
    is_readable.set()
    wait_until(lambda: asyncio.run(value.reload_value()) == "renewed")
    assert len(load_calls) == 2


def test_dashboard_is_served_from_memory(start_server, monkeypatch, tmp_path):
    server = start_server()
    monkeypatch.setattr(dashboard_routes, "STATIC_DIRECTORY", tmp_path)
    for path in ("/", "/static/curve.js"):
        assert server.send_request("GET", path).status == 200


def test_first_hung_check_does_not_block(monkeypatch):
    """Only a callback of the event loop ends the check."""
    monkeypatch.setattr(reloading, "RELOAD_TIMEOUT_S", 60)
    value, is_readable, results = reloading.ReloadedValue(["a"], str), threading.Event(), []
    monkeypatch.setattr(
        reloading, "_get_file_version", lambda _: results.append(is_readable.wait(30))
    )

    async def release_check():
        is_readable.set()

    async def reload_concurrently():
        await asyncio.gather(*(value.reload_value() for _ in range(100)), release_check())

    asyncio.run(reload_concurrently())
    assert results == [True]


@pytest.fixture
def block_file_checks(monkeypatch):
    is_readable = threading.Event()
    monkeypatch.setattr(reloading, "RELOAD_TIMEOUT_S", 0.1)
    yield lambda: monkeypatch.setattr(reloading, "_get_file_version", lambda _: is_readable.wait())
    is_readable.set()


def test_api_accepts_connections_while_files_hang(start_server, tmp_path, block_file_checks):
    certificate_path, key_path = write_certificate(tmp_path)
    server = start_server(tls_certificate_file=str(certificate_path), tls_key_file=str(key_path))
    block_file_checks()
    assert Client(server.url, ca_file=certificate_path).complete("a").step == 10


@pytest.mark.parametrize("is_hung", [False, True])
def test_next_link_uses_renewed_certificates_unless_files_hang(
    tmp_path, monkeypatch, block_file_checks, is_hung
):
    network = Network(tmp_path)

    async def renew_and_reconnect():
        first, second, _ = await network.start_proxied_pair()
        old_serials = dict(network.serials)
        if is_hung:
            block_file_checks()
        else:
            monkeypatch.setattr(reloading, "RELOAD_TIMEOUT_S", 20)
        for site in (0, 1):
            network.create_certificate(site, key=network.keys[site])
        neighbors = {1: first.layer._neighbors[1], 0: second.layer._neighbors[0]}
        old_links = [None, *(neighbor.link for neighbor in neighbors.values())]
        neighbors[1].link.connection.abort_connection(LinkLostError("test"))
        await waiting.wait_until(
            lambda: all(item.link is not old for item in neighbors.values() for old in old_links)
        )
        serials = {site: neighbor.link.identity.serial for site, neighbor in neighbors.items()}
        assert serials == (old_serials if is_hung else network.serials)

    network.run_scenario(renew_and_reconnect)


@pytest.mark.parametrize("path", ["/admin/status", "/metrics", "/readyz"])
def test_status_is_read_after_the_certificates_are_reloaded(start_server, path):
    server, calls = start_server(), []
    get_status = server.backend.get_status

    async def reload_certificates():
        calls.append("reload")

    server.backend.reload_certificates = reload_certificates
    server.backend.get_status = lambda: calls.append("status") or get_status()
    server.send_request("GET", path)
    assert calls == ["reload", "status"]
