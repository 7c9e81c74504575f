"""The access log, the download permission and keys that expire."""

import asyncio
import json
import os
import pwd
import socket
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from typer.testing import CliRunner
from urllib3.exceptions import ProtocolError

from parallax_walk.cli.app import app
from parallax_walk.config.api_config import ApiKey
from parallax_walk.serving import access_files, access_log
from parallax_walk.serving.access_files import AccessRecord, append_lines, list_files, read_records
from parallax_walk.serving.wire import hash_api_key
from tests.serving.fakes import API_KEYS, wait_until

ANALYST = {"Authorization": "Bearer analyst-key"}
OPERATOR = {"Authorization": "Bearer operator-key"}
ANALYST_NAME = f"key:analysts#{API_KEYS[0].sha256[:8]}"
ADAPTER_PATH = "/v1/versions/latest/adapter.zip"


def list_records(server, category):
    return list(read_records(Path(server.config.access_log_directory), category, pytest.fail))


def create_key(*options):
    output = CliRunner().invoke(app, ["api-key", "name", *options]).stdout
    api_key = next(line for line in output.splitlines() if line.startswith("pw-"))
    [entry] = tomllib.loads(output[output.index("[[api.keys]]") :])["api"]["keys"]
    return {"Authorization": f"Bearer {api_key}"}, msgspec.convert(entry, ApiKey)


@pytest.mark.parametrize("is_stream", [False, True])
def test_query_is_recorded_with_its_version_and_counts(start_server, is_stream):
    server = start_server(keys=API_KEYS)
    start_time = datetime.now(UTC)
    assert server.post_completion(ANALYST, n=3, stream=is_stream).status == 200
    [record] = list_records(server, "query")
    assert start_time <= record.time <= datetime.now(UTC)
    assert (record.identity, record.route) == (ANALYST_NAME, "POST /v1/completions")
    assert (record.step, record.weights_hash) == (10, server.backend.weights[10].weights_hash.hex())
    assert (record.status, record.prompt_tokens, record.completion_tokens) == (200, 5, 6)
    assert record.address == "127.0.0.1"


def test_stream_is_recorded_before_its_first_token_and_after_a_disconnect(start_server):
    server = start_server()
    body = {"prompt": "hang", "stream": True}
    response = server.send_request("POST", "/v1/completions", json=body, preload_content=False)
    [record] = list_records(server, "query")
    assert (record.identity, record.status) == (f"user:{pwd.getpwuid(os.geteuid()).pw_name}", None)
    response.close()
    wait_until(lambda: list_records(server, "query")[0].status == 499)
    assert [record.completion_tokens for record in list_records(server, "query")] == [1]


def test_downloads_and_operator_calls_are_recorded(start_server):
    server = start_server(keys=API_KEYS)
    archive = server.send_request("GET", ADAPTER_PATH, headers=ANALYST).data
    server.send_request("POST", "/admin/manifest", headers=OPERATOR, body=b"signed")
    server.send_request("POST", "/admin/manifest", headers=OPERATOR, body=b"forged")
    server.send_request("GET", "/admin/ledger", headers=OPERATOR)
    server.send_request("GET", "/admin/status", headers=OPERATOR)
    wait_until(lambda: list_records(server, "download")[0].status == 200)
    [record] = list_records(server, "download")
    assert (record.identity, record.step, record.sent_bytes) == (ANALYST_NAME, 10, len(archive))
    assert [(r.route, r.status, r.manifest_serial) for r in list_records(server, "operator")] == [
        ("POST /admin/manifest", 200, 1),
        ("POST /admin/manifest", 400, None),
        ("GET /admin/ledger", 200, None),
    ]


def test_refusals_are_recorded_and_no_text_is(start_server):
    server = start_server(keys=API_KEYS)
    server.post_completion(ANALYST, prompt="secret", user="secret", stop="secret")
    server.post_completion({"Authorization": "Bearer secret"})
    server.post_completion(ANALYST, secret=1)
    server.post_completion(ANALYST, model="secret")
    for path in ("/secret", "/v1/models/secret", "/admin/ledger?secret"):
        server.send_request("GET", path, headers=ANALYST)
    assert [(record.identity, record.error) for record in list_records(server, "refusal")] == [
        (None, "invalid_api_key"),
        (ANALYST_NAME, "unsupported_parameter"),
        (ANALYST_NAME, "model_not_found"),
        (ANALYST_NAME, "not_found"),
        (ANALYST_NAME, "model_not_found"),
        (ANALYST_NAME, "role_required"),
    ]
    for path in Path(server.config.access_log_directory).iterdir():
        assert b"secret" not in path.read_bytes()


@pytest.mark.parametrize("fault", ["error", "hang"])
def test_nothing_leaves_or_changes_without_its_record(start_server, monkeypatch, fault):
    monkeypatch.setattr(access_log, "RETRY_INTERVAL_S", 0.01)
    monkeypatch.setattr(access_log, "WRITE_TIMEOUT_S", 0.1)
    is_repaired = threading.Event()

    def append_with_fault(*arguments):
        if fault == "error" and not is_repaired.is_set():
            raise OSError("no space left")
        is_repaired.wait()
        append_lines(*arguments)

    monkeypatch.setattr(access_log, "append_lines", append_with_fault)
    server = start_server()
    responses = [
        server.post_completion(stream=True),
        server.post_completion(),
        server.send_request("GET", ADAPTER_PATH),
        server.send_request("POST", "/admin/manifest", body=b"signed anew"),
        server.send_request("GET", "/readyz"),
        server.send_request("GET", "/admin/manifest"),
    ]
    monkeypatch.setattr(access_log, "WRITE_TIMEOUT_S", 60)
    is_repaired.set()
    assert [response.status for response in responses] == [503] * 5 + [200]
    assert responses[-1].data != b"signed anew"
    wait_until(lambda: server.post_completion().status == 200)
    assert [record.route for record in list_records(server, "operator")] == ["GET /admin/manifest"]


def test_unauthorized_request_is_a_refusal_also_if_its_client_disconnects(
    start_server, monkeypatch
):
    server, is_waiting = start_server(keys=API_KEYS), threading.Event()

    async def wait_for_disconnect():
        is_waiting.set()
        await asyncio.Event().wait()

    connection = SimpleNamespace(wait_for_slice=wait_for_disconnect)
    monkeypatch.setattr("parallax_walk.serving.server.get_connection", lambda _: connection)
    with socket.create_connection(("127.0.0.1", server.server.port)) as client:
        client.sendall(f"GET {ADAPTER_PATH} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        assert is_waiting.wait(60)
    wait_until(lambda: list_records(server, "refusal") or list_records(server, "download"))
    assert [(r.status, r.error) for r in list_records(server, "refusal")] == [
        (499, "invalid_api_key")
    ]


def test_refusals_of_the_dashboard_page_are_recorded(start_server):
    expired = ApiKey("old", hash_api_key("old-key"), expires_at=datetime.now(UTC))
    server = start_server(keys=(*API_KEYS, expired))
    for api_key, expected_status in (("wrong", 401), ("old-key", 401), ("analyst-key", 200)):
        response = server.send_request("GET", "/", headers={"Authorization": f"Bearer {api_key}"})
        assert (response.status, response.data[:9]) == (expected_status, b"<!doctype")
        assert response.headers["Content-Type"].startswith("text/html")
    errors = [record.error for record in list_records(server, "refusal")]
    assert errors == ["invalid_api_key", "expired_api_key"]


def test_answer_that_is_cut_off_gets_a_correction(start_server, monkeypatch):
    async def fail_write(*arguments):
        raise ConnectionResetError

    monkeypatch.setattr("parallax_walk.serving.body_writer.write_data", fail_write)
    server = start_server()
    with pytest.raises(ProtocolError):
        server.post_completion(prompt="a" * 20_000)
    wait_until(lambda: [record.status for record in list_records(server, "query")] == [499])


def test_node_with_an_unwritable_log_is_not_ready_from_its_start(start_server, tmp_path):
    (tmp_path / "file").touch()
    server = start_server(access_log_directory=str(tmp_path / "file" / "log"))
    wait_until(lambda: server.send_request("GET", "/readyz").status == 503)
    (tmp_path / "file").unlink()
    wait_until(lambda: server.send_request("GET", "/readyz").status == 200)


def test_log_is_true_and_counts_every_request_after_a_failure(start_server, monkeypatch):
    monkeypatch.setattr(access_log, "RETRY_INTERVAL_S", 0.01)
    monkeypatch.setattr(access_log, "MAX_PENDING_LINES", 1)
    is_repaired = threading.Event()

    def append_after_repair(*arguments):
        if not is_repaired.is_set():
            raise OSError("no space left")
        append_lines(*arguments)

    monkeypatch.setattr(access_log, "append_lines", append_after_repair)
    server = start_server(keys=API_KEYS)
    statuses = [server.post_completion(headers).status for headers in [ANALYST] * 4 + [None] * 3]
    assert statuses == [503] * 4 + [401] * 3
    is_repaired.set()
    wait_until(lambda: len(list_records(server, "refusal")) == 3)
    assert [record.status for record in list_records(server, "query")] == [503]
    totals = [(record.identity, record.count) for record in list_records(server, "refusal")]
    assert totals == [(ANALYST_NAME, 1), (ANALYST_NAME, 2), (None, 3)]


def test_flood_of_one_identity_leaves_the_records_of_others(tmp_path):
    for index, identity in enumerate(["first", "second", *["flood"] * 400]):
        record = AccessRecord(datetime.now(UTC), str(index), "", "", identity, 200)
        append_lines(tmp_path, "query", msgspec.json.encode(record) + b"\n", 64_000)
    first, second, *others = read_records(tmp_path, "query", pytest.fail)
    assert (first.identity, second.identity) == ("first", "second")
    assert [int(record.id) for record in others] == list(range(402 - len(others), 402))
    assert 14_000 < sum(path.stat().st_size for path in tmp_path.iterdir()) <= 16_000


def test_concurrent_queries_each_get_one_record(start_server):
    server = start_server(target_latency_s=600)
    with ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(lambda _: server.post_completion().status, range(100)))
    assert statuses == [200] * 100
    assert len({record.id for record in list_records(server, "query")}) == 100


def test_flood_is_bounded_and_displaces_no_other_category(tmp_path):
    append_lines(tmp_path, "download", b"first\n", 64_000)
    for index in range(100):
        append_lines(tmp_path, "refusal", b"%399d\n" % index, 64_000)
    kept = b"".join(path.read_bytes() for path in list_files(tmp_path, "refusal"))
    assert list(map(int, kept.split())) == list(range(68, 100))
    assert [path.read_bytes() for path in list_files(tmp_path, "download")] == [b"first\n"]


def test_failed_fsync_leaves_no_duplicate(tmp_path, monkeypatch):
    append_lines(tmp_path, "query", b"first\n", 64_000)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Bad file"):
        patch.setattr(access_files.os, "fsync", lambda _: os.close(2**20))
        append_lines(tmp_path, "query", b"second\n", 64_000)
    append_lines(tmp_path, "query", b"second\n", 64_000)
    assert list_files(tmp_path, "query")[0].read_bytes() == b"first\nsecond\n"


def test_command_reads_past_a_torn_line(start_server):
    server = start_server(keys=API_KEYS)
    directory = server.config.access_log_directory
    server.post_completion(ANALYST)
    with list_files(Path(directory), "query")[0].open("ab") as file:
        file.write(b'{"time":"20')
    for headers in (ANALYST, OPERATOR, None):
        server.post_completion(headers)

    def run_command(*options):
        return CliRunner().invoke(app, ["access-log", directory, *options], catch_exceptions=False)

    result = run_command()
    assert "line 2 of" in result.stderr
    assert result.stdout.splitlines()[1].split()[:7] == [ANALYST_NAME, *"2000", "10", "4"]
    lines = run_command("--json", "--identity", "operators").stdout.splitlines()
    assert [json.loads(line)["category"] for line in lines] == ["query"]
    assert run_command("--json", "--since", "2999-01-01").stdout == ""
    assert run_command("--json", "--until", "2000-01-01").stdout == ""


@pytest.mark.parametrize(
    ("options", "expected_status"), [([], 403), (["--download"], 200), (["--operator"], 200)]
)
def test_download_needs_its_own_permission(start_server, options, expected_status):
    headers, key = create_key(*options)
    server = start_server(keys=(key,))
    assert server.post_completion(headers).status == 200
    assert server.send_request("GET", ADAPTER_PATH, headers=headers).status == expected_status


def test_expired_key_is_refused_and_named(start_server):
    headers, key = create_key("--days", "2")
    assert timedelta(1) < key.expires_at - datetime.now(UTC) <= timedelta(2)
    expired = ApiKey("old", hash_api_key("analyst-key"), expires_at=datetime.now(UTC))
    server = start_server(keys=(key, expired))
    assert [server.post_completion(item).status for item in (headers, ANALYST)] == [200, 401]
    [record] = list_records(server, "refusal")
    assert (record.identity[:8], record.error) == ("key:old#", "expired_api_key")


def test_request_that_an_interrupted_merge_left_in_two_files_is_read_once(tmp_path):
    record = AccessRecord(datetime.now(UTC), "a", "127.0.0.1", "/")
    finished = msgspec.structs.replace(record, status=200)
    lines = b"".join(msgspec.json.encode(item) + b"\n" for item in (record, finished))
    for number in (1, 2):
        (tmp_path / f"query-{number:09d}.jsonl").write_bytes(lines)
    assert list(read_records(tmp_path, "query", pytest.fail)) == [finished]
