"""Keys that change while the node runs, and the roles of local users without keys."""

import os
import socket

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.config.api_config import ApiConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving.listener import parse_listen_address
from parallax_walk.serving.local_users import find_socket_owner
from parallax_walk.serving.wire import hash_api_key
from tests.serving.fakes import API_KEYS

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
