"""Requests that wait behind their own key, and `parallax query --input`."""

import asyncio
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace

import pytest
from openai import OpenAI
from typer.testing import CliRunner
from urllib3.exceptions import ProtocolError

from parallax_walk.cli.app import app
from parallax_walk.errors import ConfigurationError, ReadRefusedError, WorkerError
from parallax_walk.serving import admission, bulk_jobs, waiting_requests
from parallax_walk.serving import transport as transport_module
from parallax_walk.serving.admission import AdmissionControl
from parallax_walk.serving.bulk_jobs import BulkJob, Prompt, RequestWindow, read_prompts
from parallax_walk.serving.client import Answer, Client
from parallax_walk.serving.responses import ApiError
from parallax_walk.serving.transport import SiteError, Transport
from parallax_walk.serving.waiting_requests import WaitingRequests
from tests.serving.fakes import API_KEYS, FakeBackend, create_weights, wait_until

ANALYST = {"Authorization": "Bearer analyst-key"}


@pytest.fixture
def small_limit(monkeypatch):
    monkeypatch.setattr(AdmissionControl, "record_chunk", lambda *_: None)
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 4)
    monkeypatch.setattr(admission, "BULK_LIMIT", 4)


@pytest.mark.parametrize("model", ["parallax", "parallax@10"])
def test_32_threads_lose_no_prompt_even_without_retries(start_server, small_limit, model):
    server = start_server()
    generate, running_counts = server.inference.generate, []

    async def generate_slowly(weights, request):
        async for chunk in generate(weights, request):
            running_counts.append(server.inference.running_count)
            await asyncio.sleep(0.01)
            yield chunk

    server.inference.generate = generate_slowly
    create = OpenAI(base_url=f"{server.url}/v1", api_key="unused", max_retries=0).completions.create
    with ThreadPoolExecutor(32) as executor:
        answers = list(executor.map(lambda i: create(model=model, prompt=str(i)), range(96)))
    assert [answer.choices[0].text for answer in answers] == [f"10:{i}" for i in range(96)]
    assert max(running_counts) <= 4


def test_waiting_job_holds_up_no_other_key_site_or_stop(start_server, small_limit):
    server, other_server = start_server(keys=API_KEYS), start_server()
    queues = server.server._reader._waiting._queues
    with ThreadPoolExecutor(12) as executor:
        job = [executor.submit(server.post_completion, ANALYST, prompt="hang") for _ in range(12)]
        try:
            wait_until(lambda: sum(queue.length for queue in list(queues.values())) == 8)
            assert server.post_completion({"Authorization": "Bearer operator-key"}).status == 200
            assert server.post_completion(ANALYST | {"Prefer": "wait=1"}).status == 503
            answer = Client([server.url, other_server.url], "analyst-key").complete("a")
            assert answer.url == other_server.url
        finally:
            server.close()
    assert {item.result().json()["error"]["code"] for item in job} == {"node_unavailable"}


@pytest.mark.parametrize(("interval_s", "is_refused"), [(0, False), (1, True), (6, False)])
def test_only_repeated_timeouts_end_the_waiting(monkeypatch, small_limit, interval_s, is_refused):
    clock = SimpleNamespace(now=100.0)
    monkeypatch.setattr(waiting_requests, "time", SimpleNamespace(monotonic=lambda: clock.now))
    control = AdmissionControl(4.0)
    for _ in range(4):
        control.add_completion(0)

    async def abandon_request(waiting):
        """Return whether the request was refused first."""
        task = asyncio.create_task(waiting.wait_for_capacity(0, 60))
        await asyncio.sleep(0)
        task.cancel()
        return isinstance((await asyncio.gather(task, return_exceptions=True))[0], ApiError)

    async def run_scenario():
        waiting = WaitingRequests(control)
        for _ in range(3):
            clock.now += interval_s
            assert not await abandon_request(waiting)
        assert await abandon_request(waiting) == is_refused
        clock.now += 11
        assert not await abandon_request(waiting)

    asyncio.run(run_scenario())


def test_only_a_key_that_is_alone_fills_a_batch(monkeypatch):
    monkeypatch.setattr(admission, "INITIAL_LIMIT", 4)
    control = AdmissionControl(4.0)
    for _ in range(admission.BULK_LIMIT):
        control.add_completion(0)
    assert not control.can_fill_batch(0)
    for _ in range(2):
        control.remove_completion(0)
    assert control.can_fill_batch(0)
    control.add_completion(1)
    assert not control.can_fill_batch(0)


def run_job(server, directory, *options):
    paths = ["--input", str(directory / "in.txt"), "--output", str(directory / "out.jsonl")]
    command = ["query", "--url", server.url, *paths, *options]
    return CliRunner().invoke(app, command, catch_exceptions=False)


def read_rows(directory):
    return [json.loads(line) for line in (directory / "out.jsonl").read_text().splitlines()]


@pytest.mark.parametrize("tail", [b"", b'{"r', b'{"row":8,"text":"10', b"\0" * 20])
def test_interrupted_job_resumes_with_its_version(start_server, tmp_path, tail):
    server, output_path = start_server(), tmp_path / "out.jsonl"
    (tmp_path / "in.txt").write_text("".join(f"p{index}\n" for index in range(20)))
    assert "20 of 20 prompts" in run_job(server, tmp_path).stderr
    expected = output_path.read_bytes()
    assert [row["text"] for row in read_rows(tmp_path)] == [f"10:p{index}" for index in range(20)]
    output_path.write_bytes(b"".join(expected.splitlines(keepends=True)[:7]) + tail)
    server.backend.weights[20] = create_weights(20)
    server.inference.requests.clear()
    assert json.loads(run_job(server, tmp_path, "--json").stdout)["rows"] == 20
    assert output_path.read_bytes() == expected
    assert len(server.inference.requests) == 1 + 13


def test_other_jobs_output_is_left_alone(start_server, tmp_path):
    server, output_path = start_server(), tmp_path / "out.jsonl"
    (tmp_path / "in.txt").write_text("a\nb\n")
    run_job(server, tmp_path)
    answers = output_path.read_bytes()
    for prompts, stored, options in [
        ("a\nc\n", answers, []),
        ("a\n", answers, []),
        ("a\nb\n", answers, ["--chat"]),
        ("a\nb\n", answers, ["--step", "9"]),
        ("a\nb\n", b"my notes", []),
    ]:
        (tmp_path / "in.txt").write_text(prompts)
        output_path.write_bytes(stored)
        with pytest.raises(ConfigurationError, match=r"out\.jsonl"):
            run_job(server, tmp_path, *options)
        assert output_path.read_bytes() == stored


def test_invalid_row_is_reported_and_an_outage_is_retried(start_server, tmp_path, monkeypatch):
    monkeypatch.setattr(bulk_jobs, "RETRY_INTERVAL_S", 0)
    monkeypatch.setattr("parallax_walk.serving.transport.RETRY_INTERVAL_S", 1000)
    server, failures = start_server(), [WorkerError("the worker exited")] * 3
    generate = server.inference.generate

    def generate_after_failures(weights, request):
        if request.prompt == "b" and failures:
            raise failures.pop()
        return generate(weights, request)

    server.inference.generate = generate_after_failures
    (tmp_path / "in.txt").write_text("a\ntoo long\nb\n")
    with pytest.raises(ConfigurationError, match="max_completion_tokens"):
        run_job(server, tmp_path, "--max-tokens", "5000")
    result = run_job(server, tmp_path)
    assert (result.exit_code, result.stderr.count("retrying")) == (1, 1)
    assert [row.get("text") or row["error"] for row in read_rows(tmp_path)] == [
        "10:a",
        "the prompt exceeds the context length",
        "10:b",
    ]


def test_job_waits_for_its_first_site(start_server, tmp_path, monkeypatch):
    server = start_server()
    server.close()
    address = server.url.removeprefix("http://")
    monkeypatch.setattr(
        "parallax_walk.cli.query.print_warning", lambda _: start_server(listen_address=address)
    )
    (tmp_path / "in.txt").write_text("a\n")
    assert run_job(server, tmp_path).exit_code == 0
    assert [row["text"] for row in read_rows(tmp_path)] == ["10:a"]


class SlowSiteClient:
    """Each request takes 50 s of a fake clock. Row "0" times out unless it runs alone."""

    def __init__(self, is_down=False):
        self.now, self._is_down = 1.0, is_down
        self._lock, self._answer_count = threading.Lock(), 0
        self._seen_count = -1

    def complete(self, prompt, step, **parameters):
        with self._lock:
            self.now += 50
            if prompt == "0":
                is_alone, self._seen_count = (
                    self._seen_count == self._answer_count,
                    self._answer_count,
                )
                if self._is_down or not is_alone:
                    raise ReadRefusedError("no token was generated in time")
            self._answer_count += 1
        return Answer(prompt, 10, "hash", "stop", "url")


@pytest.mark.parametrize("is_down", [False, True])
def test_job_gives_up_only_if_no_row_is_answered(tmp_path, monkeypatch, is_down):
    client, row_count = SlowSiteClient(is_down), 500

    def let_other_rows_run(duration_s):
        time.sleep(0.001)

    clock = SimpleNamespace(monotonic=lambda: client.now, sleep=let_other_rows_run)
    monkeypatch.setattr(bulk_jobs, "time", clock)
    prompts = [Prompt(prompt=str(index)) for index in range(row_count)]
    job = BulkJob(client, prompts, tmp_path / "out.jsonl", False, {}, lambda _: None)
    with pytest.raises(ReadRefusedError) if is_down else nullcontext():
        list(job.answer_prompts(None, 8))
    assert job.row_count == (0 if is_down else row_count)


def test_window_shrinks_once_for_each_round_of_failures_and_recovers():
    window = RequestWindow(8)
    with window.open_row(0), window.open_row(1):
        for index in (0, 1):
            window.record_failure(index, 8)
        window.record_answer()
        assert window.wait_for_turn(0) == 4
    for _ in range(9):
        window.record_answer()
    assert window.wait_for_turn(2) == 8


@pytest.mark.parametrize("obstacle", ["version", "limit"])
def test_job_waits_for_a_site_that_is_down_if_the_other_cannot_answer(
    start_server, tmp_path, monkeypatch, obstacle
):
    monkeypatch.setattr(bulk_jobs, "RETRY_INTERVAL_S", 0)
    server = start_server()
    other_server = (
        start_server(FakeBackend([20]))
        if obstacle == "version"
        else start_server(max_completion_tokens=8)
    )
    send_request, failures = Transport.send_request, [ProtocolError("connection reset")] * 3

    def send_after_outage(transport, url, body=None, *arguments, **options):
        if url.startswith(f"{server.url}/") and b'"b"' in (body or b"") and failures:
            raise failures.pop()
        return send_request(transport, url, body, *arguments, **options)

    monkeypatch.setattr(Transport, "send_request", send_after_outage)
    (tmp_path / "in.txt").write_text("a\nb\n")
    result = run_job(server, tmp_path, "--url", other_server.url, "--max-tokens", "16")
    assert [row.get("text") for row in read_rows(tmp_path)] == ["10:a", "10:b"]
    assert (result.exit_code, failures) == (0, [])


@pytest.mark.parametrize("status", [401, 404, 408])
def test_refusal_by_the_only_site_with_a_sufficient_limit_is_no_error_of_the_row(
    start_server, tmp_path, monkeypatch, status
):
    monkeypatch.setattr(transport_module, "RETRY_INTERVAL_S", 0)
    server, limited_server = start_server(), start_server(max_completion_tokens=8)
    send_request, failures = Transport.send_request, [SiteError("refused", status)]

    def send_after_refusal(transport, url, body=None, *arguments, **options):
        if url.startswith(f"{server.url}/") and b'"b"' in (body or b"") and failures:
            raise failures.pop()
        return send_request(transport, url, body, *arguments, **options)

    monkeypatch.setattr(Transport, "send_request", send_after_refusal)
    (tmp_path / "in.txt").write_text("a\nb\n")
    options = "--url", limited_server.url, "--max-tokens", "16"
    # The node answers 408 if the network stalls within a request.
    if status != 408:
        with pytest.raises(SiteError, match="refused"):
            run_job(server, tmp_path, *options)
    assert run_job(server, tmp_path, *options).exit_code == 0
    assert [row.get("text") for row in read_rows(tmp_path)] == ["10:a", "10:b"]


@pytest.mark.parametrize(
    ("name", "text", "expected"),
    [
        ("a.txt", "é\u2028 x\r\n\r\nb", [(None, "é\u2028 x"), (None, "b")]),
        ("a.CSV", 'ID,Prompt,x\r\n007,"a,\r\n""b""",\r\n,,\r\n', [("007", 'a,\n"b"')]),
        ("a.csv", "prompt\na\nb\n\n", [(None, "a"), (None, "b")]),
        ("a.csv", "x,prompt\r\r\n1,a\r\r\n2,b", [(None, "a"), (None, "b")]),
        ("a.csv", "prompt,id\na,1\n,\nb,", [("1", "a"), ("", "b")]),
        ("a.jsonl", '{"id": 7, "prompt": "a\\nb", "label": 1}\r\n\r\n', [(7, "a\nb")]),
    ],
)
def test_files_are_read_as_users_save_them(tmp_path, name, text, expected):
    (tmp_path / name).write_bytes(text.encode("utf-8-sig"))
    assert read_prompts(tmp_path / name) == [Prompt(*item) for item in expected]


@pytest.mark.parametrize(
    ("name", "data", "message"),
    [
        ("a.xlsx", b"", "must be a .jsonl"),
        ("a.txt", "a".encode("utf-16"), "not UTF-8"),
        ("a.txt", b"\n", "has no prompt"),
        ("a.csv", b"id;prompt\n1;a", "one column named prompt"),
        ("a.csv", b"prompt\na\nb, c", "row 2: it has more columns"),
        ("a.csv", b"prompt,id\nno sign of\nfever,1", "row 1: it has fewer columns"),
        ("a.csv", b"id,prompt,label\n1,a,x\n2,no sign of\nfever,y", "row 2: it has fewer"),
        ("a.csv", b'prompt\n"a\nb', "row 1: unexpected end"),
        ("a.csv", b"id,prompt,ID\n1,a,2", "more than one column named id"),
        ("a.csv", b"prompt\na\n\nb", "row 2: it is empty"),
        ("a.csv", b"prompt,label\na,1\n,\nb,2", "row 2: it is empty"),
        ("a.jsonl", b'{"prompt": "a"}\n{"text": "b"}', "row 2: a row needs"),
    ],
)
def test_ambiguous_file_is_refused(tmp_path, name, data, message):
    (tmp_path / name).write_bytes(data)
    with pytest.raises(ConfigurationError, match=message):
        read_prompts(tmp_path / name)


@pytest.mark.parametrize("has_stopped_site", [False, True])
def test_new_job_selects_again_if_the_site_deletes_its_first_version(
    start_server, tmp_path, monkeypatch, has_stopped_site
):
    monkeypatch.setattr(bulk_jobs, "OUTAGE_TIMEOUT_S", 0)
    server, stopped_server = start_server(), start_server()
    options = ["--url", stopped_server.url] * has_stopped_site
    stopped_server.close()
    generate = server.inference.generate

    async def generate_and_catch_up(weights, request):
        async for chunk in generate(weights, request):
            server.backend.weights = {20: create_weights(20)}
            yield chunk

    server.inference.generate = generate_and_catch_up
    (tmp_path / "in.txt").write_text("a\n")
    assert run_job(server, tmp_path, *options).exit_code == 0
    assert [row["text"] for row in read_rows(tmp_path)] == ["20:a"]


def test_output_that_is_no_regular_file_is_refused():
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor), open(write_descriptor, "w", buffering=1) as pipe:
        pipe.write("a line, so that a read of the pipe does not block\n")
        with pytest.raises(ConfigurationError, match="is not a regular file"):
            BulkJob(
                None, [Prompt(prompt="a")], Path(f"/dev/fd/{read_descriptor}"), False, {}, print
            )
