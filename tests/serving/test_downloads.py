"""Downloads beside other keys' downloads, and reads from a disk that hangs."""

import asyncio
import http.client
import os
import tempfile
import threading
from contextlib import ExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from parallax_walk.config.manifest import WalkSettings
from parallax_walk.errors import ParallaxError
from parallax_walk.node import backend
from parallax_walk.serving import download_slots, version_routes
from parallax_walk.serving.responses import ApiError
from tests.engine.test_disk_faults import delay_writes
from tests.serving.fakes import API_KEYS, wait_until
from tests.serving.test_slow_clients import ANALYST, OPERATOR, open_connection
from tests.simulator.scripted import ScriptedSimulation

ROUTE = "/v1/versions/10/adapter.zip"


def write_large_archive(*_):
    archive = tempfile.TemporaryFile()  # noqa: SIM115
    archive.truncate(16 << 20)
    return archive


def test_slow_downloads_of_one_key_do_not_exclude_another(start_server, monkeypatch):
    monkeypatch.setattr(version_routes, "write_archive", write_large_archive)
    monkeypatch.setattr(download_slots, "PREEMPTION_AGE_S", 0)
    server, responses = start_server(keys=API_KEYS), []
    with ExitStack() as stack:
        for _ in range(4):
            connection = stack.enter_context(open_connection(server))
            connection.request("GET", ROUTE, headers=ANALYST)
            responses.append(connection.getresponse())
        for headers in (ANALYST, OPERATOR):
            assert server.send_request("HEAD", ROUTE, headers=headers).status == 429
        wait_until(lambda: server.send_request("HEAD", ROUTE, headers=OPERATOR).status == 200)
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            responses.pop().read()
        assert [len(response.read()) for response in responses] == [16 << 20] * 3


def test_free_slot_is_reserved_for_a_refused_key(monkeypatch):
    monkeypatch.setattr(download_slots, "time", SimpleNamespace(monotonic=lambda: now))
    now, slots, abort, stacks = 0.0, download_slots.DownloadSlots(), Mock(), []

    def start_download(client):
        stack = ExitStack()
        try:
            stack.enter_context(slots.reserve_slot(client, abort))
        except ApiError:
            return False
        stacks.append(stack)
        return True

    assert list(map(start_download, "aaaab")) == [True] * 4 + [False]
    stacks.pop(0).close()
    assert list(map(start_download, "abc")) == [False, True, False]
    stacks.pop(0).close()
    now += download_slots.RESERVATION_S + 1
    assert start_download("a")
    while stacks:
        stacks.pop().close()
    assert all(map(start_download, "abcd"))
    now += download_slots.PREEMPTION_AGE_S + 1
    assert not start_download("e")
    abort.assert_not_called()


@pytest.mark.parametrize("operation", ["write", "read"])
def test_download_from_a_hung_temporary_directory_fails(start_server, monkeypatch, operation):
    is_responsive = threading.Event()

    def wrap_function(function):
        return lambda *arguments: (is_responsive.wait(20), function(*arguments))[1]

    server = start_server()
    with monkeypatch.context() as patch, open_connection(server) as connection:
        if operation == "write":
            write_archive = wrap_function(version_routes.write_archive)
            patch.setattr(version_routes, "write_archive", write_archive)
            patch.setattr(version_routes, "ARCHIVE_TIMEOUT_S", 0.05)
        else:
            hung_os = SimpleNamespace(fstat=os.fstat, pread=wrap_function(os.pread))
            patch.setattr(version_routes, "os", hung_os)
            patch.setattr(version_routes, "CHUNK_TIMEOUT_S", 0.05)
        connection.request("GET", ROUTE)
        response = connection.getresponse()
        if operation == "write":
            assert (response.status, b"node_unavailable" in response.read()) == (503, True)
        else:
            with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
                response.read()
    is_responsive.set()
    assert server.send_request("GET", ROUTE).status == 200


def test_hung_archive_write_bounds_the_loaded_weights(monkeypatch):
    monkeypatch.setattr(version_routes, "ARCHIVE_TIMEOUT_S", 0.01)
    reader, throttle = AsyncMock(), SimpleNamespace(run_job=lambda _: asyncio.Event().wait())

    async def request_archives():
        routes = version_routes.VersionRoutes(Mock(), reader, throttle)
        for step in range(20):
            with pytest.raises(ParallaxError, match="not written"):
                await routes._get_archive(Mock(step=step))

    asyncio.run(request_archives())
    assert reader.load_weights.await_count == download_slots.MAX_DOWNLOAD_COUNT


@pytest.mark.parametrize("method", ["load_weights", "read_ledger", "store_weights"])
def test_request_to_a_hung_state_directory_fails(monkeypatch, method):
    monkeypatch.setattr(backend, "CertificateMonitor", Mock())
    simulation = ScriptedSimulation(5, walk=WalkSettings(publish_interval_s=120.0))
    simulation.loop.run_for(10)
    host = simulation.hosts[1]
    delay_writes(simulation, 1, 1e9)
    simulation.loop.run_for(2)
    host.engine.publisher.archive.store_weights = Mock()
    arguments = {
        "load_weights": [host.engine.publisher.list_published()[-1]],
        "read_ledger": [0, 10],
        "store_weights": [SimpleNamespace(weights_hash=bytes(32))],
    }[method]

    async def send_request():
        site_backend = backend.SiteBackend(host.engine, host, Mock())
        task = asyncio.create_task(getattr(site_backend, method)(*arguments))
        await asyncio.sleep(0)
        simulation.loop.run_for(35)
        await asyncio.wait_for(task, 10)

    with pytest.raises(ParallaxError, match="has not completed within 30 s"):
        asyncio.run(send_request())
