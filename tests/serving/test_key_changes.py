"""Keys that change while the node runs, and the roles of local users without keys."""

import os
import socket
import threading
import time
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.config.api_config import ApiConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.listener import parse_listen_address
from parallax_walk.serving.local_users import find_socket_owner
from parallax_walk.serving.wire import hash_api_key
from tests.serving.fakes import API_KEYS, wait_until

OTHER_USER_ID = 65534


@pytest.fixture
def config_path(tmp_path, monkeypatch):
    monkeypatch.setattr("parallax_walk.serving.access.KEY_CHECK_INTERVAL_S", 0)
    monkeypatch.setattr("parallax_walk.config.reloading.RELOAD_TIMEOUT_S", 60)
    return tmp_path / "node.toml"


def write_keys(path, **roles):
    keys = [{"name": k, "sha256": hash_api_key(k), "role": role} for k, role in roles.items()]
    path.write_bytes(msgspec.toml.encode({"site_id": "s000", "api": {"keys": keys}}))


def get_statuses(server, *api_keys):
    headers = [{"Authorization": f"Bearer {api_key}"} for api_key in api_keys]
    return [server.send_request("GET", "/admin/manifest", headers=h).status for h in headers]


def test_added_removed_and_demoted_keys_take_effect(start_server, config_path):
    write_keys(config_path, removed="operator", demoted="operator")
    server = start_server(source_file=str(config_path))
    assert get_statuses(server, "removed", "demoted", "added") == [200, 200, 401]
    write_keys(config_path, demoted="analyst", added="operator")
    assert get_statuses(server, "removed", "demoted", "added") == [401, 403, 200]


def test_removal_of_the_last_key_admits_nobody(start_server, config_path):
    write_keys(config_path)
    server = start_server(source_file=str(config_path))
    assert get_statuses(server, "unknown") == [200]
    write_keys(config_path, first="operator")
    assert get_statuses(server, "unknown", "first") == [401, 200]
    write_keys(config_path)
    assert get_statuses(server, "unknown", "first") == [401, 401]


@pytest.mark.parametrize("is_added_later", [False, True])
def test_removal_of_the_last_key_outlasts_a_restart(
    start_server, config_path, monkeypatch, is_added_later
):
    monkeypatch.setattr("parallax_walk.serving.access.MARKER_WRITE_TIMEOUT_S", 60)
    directory = config_path.with_name("log")
    options = {"source_file": str(config_path), "access_log_directory": str(directory)}
    write_keys(config_path)
    server = start_server(**options, keys=() if is_added_later else API_KEYS)
    if is_added_later:
        write_keys(config_path, first="operator")
        assert get_statuses(server, "first") == [200]
    server.close()
    write_keys(config_path)
    server = start_server(**options)
    assert get_statuses(server, "unknown") == [401]
    write_keys(config_path, second="operator")
    assert get_statuses(server, "second") == [200]
    server.close()
    write_keys(config_path)
    (directory / "keys-required").unlink()
    assert get_statuses(start_server(**options), "unknown") == [200]


def test_marker_that_is_moved_with_the_log_is_written_again(start_server, config_path, tmp_path):
    write_keys(config_path, first="operator")
    server = start_server(source_file=str(config_path), access_log_directory=str(tmp_path / "log"))
    marker, deadline = tmp_path / "log" / "keys-required", time.monotonic() + 20
    for _ in range(2):
        while get_statuses(server, "first") == [200] and not marker.exists():
            assert time.monotonic() < deadline
        marker.unlink()


def test_node_without_keys_opens_once_its_log_directory_is_readable(start_server, monkeypatch):
    exists = Path.exists

    def refuse_marker(path):
        if path.name == "keys-required":
            raise PermissionError
        return exists(path)

    with monkeypatch.context() as patch:
        patch.setattr(Path, "exists", refuse_marker)
        server = start_server()
        assert get_statuses(server, "unknown") == [503]
    assert get_statuses(server, "unknown") == [200]


def test_keys_work_again_once_a_link_names_the_earlier_file(start_server, config_path):
    valid, invalid = config_path.with_name("valid"), config_path.with_name("invalid")
    write_keys(valid, kept="operator")
    invalid.write_text("[[api.keys]")
    config_path.symlink_to(valid)
    server = start_server(source_file=str(config_path))
    for target, expected in ((valid, 200), (invalid, 503), (valid, 200)):
        config_path.unlink()
        config_path.symlink_to(target)
        assert get_statuses(server, "kept") == [expected]


def test_no_key_works_while_the_file_hangs(start_server, config_path, monkeypatch):
    write_keys(config_path, kept="operator", removed="operator")
    server, is_readable = start_server(source_file=str(config_path)), threading.Event()
    assert get_statuses(server, "removed") == [200]
    with monkeypatch.context() as patch:
        patch.setattr("parallax_walk.config.reloading.RELOAD_TIMEOUT_S", 0.01)
        patch.setattr("parallax_walk.serving.access.KEY_CHECK_TIMEOUT_S", 0.01)
        patch.setattr(
            "parallax_walk.config.reloading._get_file_version", lambda _: is_readable.wait()
        )
        write_keys(config_path, kept="operator")
        statuses = get_statuses(server, "removed", "kept")
        is_readable.set()
    assert statuses == [503, 503]
    wait_until(lambda: get_statuses(server, "removed", "kept") == [401, 200])


def test_no_key_works_while_the_file_is_invalid(start_server, config_path):
    write_keys(config_path, kept="operator", removed="operator")
    server = start_server(source_file=str(config_path))
    assert get_statuses(server, "removed") == [200]
    for text in ("", "[[api.keys]"):
        config_path.write_text(text)
        assert get_statuses(server, "kept", "removed") == [503, 503]
    write_keys(config_path, kept="operator")
    assert get_statuses(server, "kept", "removed") == [200, 401]


def test_reload_does_not_reset_a_rate_limit(start_server, config_path):
    write_keys(config_path, kept="operator")
    server = start_server(source_file=str(config_path), max_requests_per_s=0.0001)
    assert get_statuses(server, "kept") == [200]
    write_keys(config_path, kept="operator", added="operator")
    assert get_statuses(server, "kept", "added") == [429, 200]


def test_plain_http_beyond_loopback_is_refused():
    config = ApiConfig("0.0.0.0:8400", API_KEYS)
    with pytest.raises(ConfigurationError, match="tls_certificate_file"):
        parse_listen_address(config)
    for changes in ({"tls_certificate_file": "api.crt"}, {"behind_tls_proxy": True}):
        assert parse_listen_address(replace(config, **changes)) == ("0.0.0.0", 8400)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create another user's socket")
@pytest.mark.parametrize(
    ("path", "expected"),
    [("/admin/manifest", 403), ("/v1/versions/10/adapter.zip", 403), ("/admin/status", 200)],
)
def test_other_local_user_is_an_analyst(start_server, path, expected):
    server = start_server()
    os.seteuid(OTHER_USER_ID)
    try:
        client = socket.socket()
    finally:
        os.seteuid(0)
    with client, client.makefile("rb") as response:
        client.connect(("127.0.0.1", server.server.port))
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        assert int(response.readline().split()[1]) == expected
    assert server.send_request("GET", path).status == 200


@pytest.mark.parametrize("has_sock_diag", [False, True])
def test_closed_socket_has_no_owner(monkeypatch, has_sock_diag):
    if not has_sock_diag:
        monkeypatch.setattr("parallax_walk.serving.local_users._NETLINK_SOCK_DIAG", 999)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = socket.create_connection(listener.getsockname())
        accepted, address = listener.accept()
        with accepted:
            assert find_socket_owner(address, accepted.getsockname()) == os.geteuid()
            client.close()
            assert find_socket_owner(address, accepted.getsockname()) is None
