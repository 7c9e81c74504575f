"""Clients that leave large responses unread, or hold connections open."""

import asyncio
import gc
import http.client
import json
import socket
import threading
import time
import tracemalloc
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest

from parallax_walk.inference.types import GenerationChunk, GenerationRequest, TokenLogprob
from parallax_walk.serving import admission, answer_memory, connections, throttle
from parallax_walk.serving.answer_memory import AnswerMemory
from parallax_walk.serving.completion_logprobs import format_chat_logprobs, format_text_logprobs
from parallax_walk.serving.responses import ApiError
from tests.serving.fakes import API_KEYS, wait_until

ANALYST = {"Authorization": "Bearer analyst-key"}
OPERATOR = {"Authorization": "Bearer operator-key"}
LARGE_REQUEST = {"prompt": "a", "n": 32, "max_tokens": 2048, "logprobs": 20}
MEDIUM_FIELDS = {"max_tokens": 256, "logprobs": 20}
CHOICE_BYTES = 1 << 19


async def generate_large_choice(weights, request):
    yield GenerationChunk("a" * CHOICE_BYTES, "length", 1, 1)


def open_connection(server):
    connection = http.client.HTTPConnection("127.0.0.1", server.server.port, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    return closing(connection)


def start_completion(connection, **fields):
    connection.request("POST", "/v1/completions", json.dumps(fields), ANALYST)
    return connection.getresponse()


@pytest.mark.parametrize("stream", [False, True])
def test_unread_answer_limits_only_its_own_key(start_server, stream):
    server = start_server(keys=API_KEYS)
    server.inference.generate = generate_large_choice
    with open_connection(server) as connection:
        unread = start_completion(connection, **LARGE_REQUEST, stream=stream)
        assert unread.status == 200
        assert server.post_completion(ANALYST, **MEDIUM_FIELDS).status == 429
        assert server.post_completion(ANALYST, max_tokens=16).status == 200
        assert server.post_completion(OPERATOR, **MEDIUM_FIELDS).status == 200
        assert len(unread.read()) > 32 * CHOICE_BYTES
        assert server.post_completion(ANALYST, **MEDIUM_FIELDS).status == 200


@pytest.mark.parametrize("stream", [False, True])
def test_unread_answer_is_dropped_after_the_write_timeout(start_server, monkeypatch, stream):
    monkeypatch.setattr(connections, "WRITE_TIMEOUT_S", 0.1)
    server = start_server()
    generate, server.inference.generate = server.inference.generate, generate_large_choice
    with open_connection(server) as connection:
        unread = start_completion(connection, **LARGE_REQUEST, stream=stream)
        server.inference.generate = generate
        wait_until(lambda: server.post_completion(**MEDIUM_FIELDS).status == 200)
        with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
            unread.read()


def test_memory_is_bounded_over_all_keys_and_for_one_answer():
    memory = AnswerMemory()

    def reserve_memory(client_id, max_tokens, prompt="a"):
        request = GenerationRequest(
            prompt, None, max_tokens, top_logprob_count=20, echoes_prompt=True, client_id=client_id
        )
        stack.enter_context(memory.reserve_memory([request] * 32))

    with ExitStack() as stack:
        with pytest.raises(ApiError, match="lower n, logprobs or max_tokens"):
            reserve_memory(1, 0, "a" * 200_000)
        reserve_memory(1, 2048)
        reserve_memory(2, 2048)
        with pytest.raises(ApiError, match="overloaded"):
            reserve_memory(3, 2048)
        reserve_memory(3, 16)
    with ExitStack() as stack:
        reserve_memory(3, 2048)


@pytest.mark.parametrize("route", ["/v1/completions", "/admin/manifest"])
def test_idle_connection_keeps_no_response(start_server, route):
    server, size = start_server(), 32 * CHOICE_BYTES
    server.inference.generate = generate_large_choice
    server.backend.list_signed_manifests = lambda: [bytes(size)]
    body = json.dumps(LARGE_REQUEST) if route == "/v1/completions" else None
    tracemalloc.start()
    try:
        with open_connection(server) as connection:
            connection.request("POST" if body else "GET", route, body)
            assert len(connection.getresponse().read()) >= size
            assert server.send_request("GET", "/healthz").status == 200
            gc.collect()
            assert tracemalloc.get_traced_memory()[0] < size / 4
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("is_chat", [False, True])
def test_logprobs_are_encoded_within_the_cpu_share(start_server, monkeypatch, is_chat):
    alternatives = [(b"t%d" % index, -1.0 - index) for index in range(20)]
    entries = [TokenLogprob(b"\xe5", -0.5, alternatives, i, i < 20) for i in range(1000)]
    server, charges_s = start_server(), []

    async def generate_logprobs(weights, request):
        yield GenerationChunk("a", "length", 1, 1, entries)

    server.inference.generate = generate_logprobs
    monkeypatch.setattr(throttle.Throttle, "charge_time", lambda _, cpu_s: charges_s.append(cpu_s))
    body = {"messages": [{"role": "user", "content": "a"}]} if is_chat else {"prompt": "a"}
    route = "/v1/chat/completions" if is_chat else "/v1/completions"
    start_cpu_s = time.process_time() - time.thread_time()
    response = server.send_request("POST", route, json={**body, "n": 16})
    server_cpu_s = time.process_time() - time.thread_time() - start_cpu_s
    assert sum(charges_s) > server_cpu_s / 2
    expected = (format_chat_logprobs if is_chat else format_text_logprobs)(entries)
    assert all(choice["logprobs"] == expected for choice in response.json()["choices"])


@pytest.mark.parametrize("route", ["/v1/versions/latest/adapter.zip", "/admin/manifest"])
def test_head_response_has_no_body(start_server, route):
    server = start_server()
    server.backend.signed_manifest = bytes(100_000)
    with open_connection(server) as connection:
        request = f"HEAD {route} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
        connection.sock.sendall(request.encode())
        headers, _, body = connection.sock.makefile("rb").read().partition(b"\r\n\r\n")
    assert b"Content-Length: %d" % len(server.send_request("GET", route).data) in headers
    assert len(body) == 0


def test_one_key_cannot_hold_all_connections(start_server, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 4)
    server = start_server(keys=API_KEYS)
    with ExitStack() as stack:
        for _ in range(4):
            start_completion(stack.enter_context(open_connection(server)), prompt="a").read()
        assert server.post_completion(OPERATOR).status == 200


def test_stopping_node_ends_a_stream_with_an_error_event(start_server):
    server = start_server()
    with open_connection(server) as connection:
        response = start_completion(connection, prompt="hang", stream=True)
        server.close()
        last_event = json.loads(response.read().rpartition(b"data: ")[2])
    assert last_event["error"]["code"] == "node_unavailable"


def test_short_answers_with_a_large_max_tokens_wait_for_memory(start_server, monkeypatch):
    monkeypatch.setattr(answer_memory, "UNREAD_AFTER_S", 30)
    monkeypatch.setattr(admission.AdmissionControl, "record_chunk", lambda *_: None)
    server, is_released = start_server(), threading.Event()

    async def generate_one_token(weights, request):
        while not is_released.is_set():
            await asyncio.sleep(0.01)
        yield GenerationChunk("a", "stop", 1, 1)

    server.inference.generate = generate_one_token
    with ExitStack() as stack:
        clients = [stack.enter_context(open_connection(server)) for _ in range(32)]
        for client in clients:
            client.request("POST", "/v1/completions", json.dumps({**LARGE_REQUEST, "n": 1}))
        for _ in range(3):
            assert server.send_request("GET", "/v1/models").status == 200
        is_released.set()
        assert [client.getresponse().status for client in clients] == [200] * 32


def test_write_timeout_counts_from_the_last_acknowledged_byte(monkeypatch):
    """The kernel's send queue shrinks, but not enough for the transport to resume writing."""
    timers, transport = [], Mock()
    loop = Mock(call_later=lambda _, *call: timers.append(call))
    monkeypatch.setattr(
        connections, "asyncio", Mock(Event=asyncio.Event, get_running_loop=lambda: loop)
    )
    sender, receiver = socket.socketpair()
    with sender, receiver:
        transport.get_extra_info.return_value = sender
        connection = connections.Connection(Mock(), Mock(), None)
        connection.connection_made(transport)
        for _ in range(30):
            sender.send(b"a")
        connection.pause_writing()
        for index in range(30 + connections.WRITE_CHECK_COUNT):
            transport.abort.assert_not_called()
            if index < 30:
                receiver.recv(1)
            callback, *arguments = timers.pop()
            callback(*arguments)
    transport.abort.assert_called_once()
