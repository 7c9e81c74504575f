import os
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.admin.certificates import encode_private_key
from parallax_walk.config.addresses import parse_address
from parallax_walk.config.keys import load_private_key
from parallax_walk.config.loading import load_node_config, write_node_config
from parallax_walk.errors import ConfigurationError

MINIMAL_CONFIG = 'site_id = "a"\n[notes]\ndirectory = "notes"\n'


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("192.0.2.1:7400", ("192.0.2.1", 7400)),
        ("[2001:db8::1]:1", ("2001:db8::1", 1)),
        ("[::]:0", ("::", 0)),
        ("node-1.example.org:65535", ("node-1.example.org", 65535)),
    ],
)
def test_valid_address_is_parsed(text, expected):
    assert parse_address(text) == expected


@pytest.mark.parametrize(
    "text",
    [
        "",
        "host",
        ":80",
        "::1:80",
        "a:65536",
        "1.2.3:80",
        "[x]:80",
        "a..b:80",
        "http://a:80",
        "a:1\n",
    ],
)
def test_invalid_address_is_refused(text):
    with pytest.raises(ConfigurationError, match="address"):
        parse_address(text)


def test_paths_are_resolved_against_the_file_and_survive_a_round_trip(tmp_path):
    tables = '[worker]\nmodel_directory = "/opt/m"\n[api]\ntls_key_file = "api.key"\n'
    (tmp_path / "node.toml").write_text(MINIMAL_CONFIG + tables)
    config = load_node_config(tmp_path / "node.toml")
    assert config.state_directory == str(tmp_path / "state")
    assert config.notes.directory == str(tmp_path / "notes")
    assert config.api.tls_key_file == str(tmp_path / "api.key")
    assert config.worker.model_directory == "/opt/m"
    write_node_config(tmp_path / "copy.toml", config)
    assert load_node_config(tmp_path / "copy.toml") == config


def test_byte_order_mark_and_crlf_give_the_same_config(tmp_path):
    (tmp_path / "a.toml").write_text(MINIMAL_CONFIG)
    (tmp_path / "b.toml").write_text(MINIMAL_CONFIG, encoding="utf-8-sig", newline="\r\n")
    assert load_node_config(tmp_path / "a.toml") == load_node_config(tmp_path / "b.toml")


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        (b"site_id = ", "node.toml"),
        (b'site_id = "a"\n[notes]\n', "exactly one"),
        (b"listen_adress = 1\n" + MINIMAL_CONFIG.encode(), "unknown field `listen_adress`"),
        (b'listen_address = "7400"\n' + MINIMAL_CONFIG.encode(), "HOST:PORT"),
        (b"retained_version_count = 0\n" + MINIMAL_CONFIG.encode(), "at least 1"),
        pytest.param(b"a." * 30_000 + b"a = 1", "dotted name", id="bare-key"),
        pytest.param(b"[" + b'\'a\' . "\\"".' * 9_000 + b"a]", "dotted name", id="quoted-key"),
        pytest.param(b"a = " + b"[" * 60_000, "node.toml", id="nested-array"),
        pytest.param(b"a = " + b"1" * 60_000, "node.toml", id="long-integer"),
        (MINIMAL_CONFIG.encode("utf-16"), "UTF-8"),
    ],
)
def test_invalid_config_names_the_cause(tmp_path, contents, message):
    (tmp_path / "node.toml").write_bytes(contents)
    with pytest.raises(ConfigurationError, match=message):
        load_node_config(tmp_path / "node.toml")


@pytest.mark.parametrize(
    ("mode", "group", "is_accepted"),
    [
        (0o660, None, True),
        (0o440, ("parallax", []), True),
        (0o660, ("parallax", ["analyst"]), False),
        (0o640, ("staff", []), False),
        (0o604, None, False),
    ],
)
def test_key_that_others_can_read_is_refused(tmp_path, monkeypatch, mode, group, is_accepted):
    def get_group(group_id):
        if group is None:
            raise KeyError(group_id)
        return SimpleNamespace(gr_name=group[0], gr_mem=group[1])

    user = SimpleNamespace(pw_name="parallax", pw_uid=os.geteuid(), pw_gid=os.getegid())
    monkeypatch.setattr("grp.getgrgid", get_group)
    monkeypatch.setattr("pwd.getpwall", lambda: [user])
    key, path = Ed25519PrivateKey.generate(), tmp_path / "site.key"
    path.write_bytes(encode_private_key(key))
    path.chmod(mode)
    if not is_accepted:
        with pytest.raises(ConfigurationError, match="chmod 600"):
            load_private_key(path)
        path.chmod(0o600)
    assert load_private_key(path).public_key() == key.public_key()
