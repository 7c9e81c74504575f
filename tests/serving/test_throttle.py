"""The API's share of the event loop, and its limit on connections."""

import asyncio
import socket
import time
from contextlib import ExitStack

import pytest
import urllib3

from parallax_walk.serving import connections, throttle, version_routes
from parallax_walk.serving.throttle import Throttle
from tests.serving.fakes import API_KEYS, wait_until

ANALYST = {"Authorization": "Bearer analyst-key"}


def spend_cpu_time(duration_s):
    end_time = time.thread_time() + duration_s
    while time.thread_time() < end_time:
        pass


def connect_to_server(server):
    return socket.create_connection(("127.0.0.1", server.server.port), timeout=60)


def test_clients_alternate_and_stay_within_the_share(monkeypatch):
    monkeypatch.setattr(throttle, "BURST_WINDOW_S", 0)
    order = []

    async def run_request(limiter, client):
        await limiter.wait_for_slice(client)
        order.append(client)
        spend_cpu_time(0.002)

    async def run_requests():
        limiter = Throttle(0.1)
        limiter.request_slice("cancelled").cancel()
        await asyncio.gather(*(run_request(limiter, client) for client in "aaaaaaaabb"))

    start_time = time.monotonic()
    asyncio.run(run_requests())
    assert "".join(order) == "ababaaaaaa"
    assert time.monotonic() - start_time >= 9 * 0.002 / 0.1


def test_jobs_stay_within_the_share():
    async def run_jobs():
        limiter = Throttle(0.1)
        await asyncio.gather(*(limiter.run_job(lambda: spend_cpu_time(0.01)) for _ in range(3)))

    start_time = time.monotonic()
    asyncio.run(run_jobs())
    assert time.monotonic() - start_time >= 2 * 0.01 / 0.1


@pytest.mark.parametrize("request_count", [1, 500])
def test_pipelined_requests_are_all_answered(start_server, request_count):
    request = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n"
    with connect_to_server(start_server()) as connection:
        connection.sendall((request + b"\r\n") * (request_count - 1))
        connection.sendall(request + b"Connection: close\r\n\r\n")
        assert connection.makefile("rb").read().count(b"200 OK") == request_count


def test_idle_connections_displace_no_analyst(start_server, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 4)
    server = start_server(keys=API_KEYS)
    with ExitStack() as stack:
        pool = stack.enter_context(urllib3.connection_from_url(server.url, retries=False))
        assert pool.request("GET", "/v1/models", headers=ANALYST).status == 200
        idle = [stack.enter_context(connect_to_server(server)) for _ in range(10)]
        assert [connection.recv(1) for connection in idle[:7]] == [b""] * 7
        assert pool.request("GET", "/v1/models", headers=ANALYST).status == 200
        assert pool.num_connections == 1
        assert server.post_completion(ANALYST).status == 200


def test_downloads_share_one_archive_until_it_is_idle(start_server, monkeypatch):
    files, write_archive = [], version_routes.write_archive

    def record_archive(*arguments):
        files.append(write_archive(*arguments))
        return files[-1]

    monkeypatch.setattr(version_routes, "write_archive", record_archive)
    monkeypatch.setattr(version_routes, "ARCHIVE_CACHE_S", 2)
    server = start_server()
    first, second = (server.send_request("GET", "/v1/versions/10/adapter.zip") for _ in range(2))
    assert (first.status, first.data, len(files)) == (200, second.data, 1)
    wait_until(lambda: files[0].closed)
