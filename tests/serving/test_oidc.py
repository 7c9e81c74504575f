"""Single sign-on, against an issuer on loopback."""

import base64
import hmac
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace

import jwt
import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from parallax_walk.config.api_config import OidcConfig
from parallax_walk.errors import ConfigurationError
from parallax_walk.serving import oidc
from parallax_walk.serving.access_files import read_records
from tests.serving.fakes import API_KEYS

RSA_KEY, OTHER_RSA_KEY = (rsa.generate_private_key(65537, 2048) for _ in range(2))
EC_KEY = ec.generate_private_key(ec.SECP256R1())
PATHS = ("/v1/models", "/v1/versions/10/adapter.zip", "/admin/manifest")


class IssuerHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        issuer = self.server
        issuer.paths.append(self.path)
        keys = [convert_key(key.public_key()) | {"kid": name} for name, key in issuer.keys.items()]
        keys = [*issuer.leading_keys, *keys, *issuer.trailing_keys]
        issuer.proxy_credentials.append(self.headers["Proxy-Authorization"])
        discovery = {"issuer": issuer.url, "jwks_uri": f"{issuer.url}/keys"} | issuer.changes
        self.send_response(issuer.status)
        self.end_headers()
        self.wfile.write(
            json.dumps({"keys": keys} if self.path.endswith("/keys") else discovery).encode()
        )

    def log_message(self, *arguments):
        pass


class Issuer(ThreadingHTTPServer):
    def __init__(self, port=0):
        super().__init__(("127.0.0.1", port), IssuerHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.keys, self.changes, self.paths, self.status = {"first": RSA_KEY}, {}, [], 200
        self.leading_keys, self.trailing_keys, self.proxy_credentials = [], [], []
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def create_token(self, key=RSA_KEY, key_id="first", **changes):
        claims = {"iss": self.url, "aud": ["other", "parallax"], "sub": "u1"}
        claims |= {"exp": time.time() + 600, "roles": ["parallax-analyst"]} | changes
        claims = {name: value for name, value in claims.items() if value is not None}
        return jwt.encode(
            claims, jwt.PyJWK(convert_key(key)), get_algorithm(key), key_id and {"kid": key_id}
        )


def convert_key(key):
    is_elliptic = hasattr(key, "curve")
    return jwt.get_algorithm_by_name("ES256" if is_elliptic else "RS256").to_jwk(key, True)


def get_algorithm(key):
    return "ES256" if hasattr(key, "curve") else "RS256"


@pytest.fixture
def issuer(monkeypatch):
    monkeypatch.setattr(oidc, "MIN_FETCH_INTERVAL_S", 0)
    with Issuer() as server:
        yield server
        server.shutdown()


def get_status(server, token, path=PATHS[0]):
    return server.send_request("GET", path, headers={"Authorization": f"Bearer {token}"}).status


@pytest.mark.parametrize(
    ("roles_claim", "claims", "expected"),
    [
        ("roles", {}, [200, 403, 403]),
        ("roles", {"roles": "parallax-download"}, [200, 200, 403]),
        ("roles", {"roles": [{}, "parallax-operator"]}, [200, 200, 200]),
        ("roles", {"roles": "not parallax-operator"}, [403, 403, 403]),
        ("realm.roles", {"realm": {"roles": ["parallax-download"]}}, [200, 200, 403]),
        ("realm.roles", {"realm": "parallax-operator"}, [403, 403, 403]),
        ("https://a.example/r", {"https://a.example/r": ["parallax-analyst"]}, [200, 403, 403]),
        ("scope", {"scope": "openid parallax-analyst"}, [200, 403, 403]),
    ],
)
def test_roles_come_from_the_claim(start_server, issuer, roles_claim, claims, expected):
    server = start_server(oidc=OidcConfig(issuer.url, "parallax", roles_claim))
    assert [get_status(server, issuer.create_token(**claims), path) for path in PATHS] == expected
    assert len(issuer.paths) == 2


def test_expired_forged_and_foreign_tokens_are_refused(start_server, issuer):
    server = start_server(oidc=OidcConfig(issuer.url, "parallax"))
    valid = issuer.create_token(preferred_username="ann", groups=["group"] * 1200)
    header, payload, signature = valid.split(".")

    def encode_part(data):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    def replace_header(**fields):
        return f"{encode_part(json.dumps({'kid': 'first'} | fields).encode())}.{payload}"

    public_key = RSA_KEY.public_key().public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    symmetric = replace_header(alg="HS256")
    digest = hmac.digest(public_key, symmetric.encode(), "sha256")
    tokens = {
        "expired": issuer.create_token(exp=time.time() - 1),
        "no expiry": issuer.create_token(exp=None),
        "expiry as text": issuer.create_token(exp="never"),
        "not yet valid": issuer.create_token(nbf=time.time() + 300),
        "no subject": issuer.create_token(sub=None),
        "other audience": issuer.create_token(aud="parallax-2"),
        "no audience": issuer.create_token(aud=None),
        "other issuer": issuer.create_token(iss=issuer.url[:-1]),
        "other key": issuer.create_token(OTHER_RSA_KEY),
        "other key type": issuer.create_token(EC_KEY),
        "unknown key": issuer.create_token(OTHER_RSA_KEY, "unknown"),
        "edited": f"{header}.{issuer.create_token().split('.')[1]}.{signature}",
        "unsigned": f"{replace_header(alg='none')}.",
        "symmetric": f"{symmetric}.{encode_part(digest)}",
        "key id as list": f"{replace_header(alg='RS256', kid=[])}.{signature}",
        "garbage": "a.b.\xff",
        "empty": "",
    }
    statuses = {name: get_status(server, token) for name, token in tokens.items()}
    assert statuses == dict.fromkeys(tokens, 401)
    assert server.post_completion({"Authorization": f"Bearer {valid}"}).status == 200
    directory = Path(server.config.access_log_directory)
    assert [item.identity for item in read_records(directory, "query", print)] == ["oidc:ann#u1"]
    identities = [item.identity for item in read_records(directory, "refusal", print)]
    assert identities == ["oidc:#u1"] + [None] * (len(tokens) - 1)


def test_keys_rotate_and_outlast_an_outage(start_server, issuer, monkeypatch):
    server = start_server(oidc=OidcConfig(issuer.url, "parallax"), keys=API_KEYS)
    old, new = issuer.create_token(), issuer.create_token(EC_KEY, "second")
    assert [get_status(server, t) for t in (old, issuer.create_token(key_id=None))] == [200, 200]
    issuer.keys["second"] = EC_KEY
    assert [get_status(server, token) for token in (new, old)] == [200, 200]
    del issuer.keys["first"]
    monkeypatch.setattr(oidc, "REFRESH_INTERVAL_S", 0)
    assert [get_status(server, token) for token in (old, new)] == [401, 200]
    issuer.status = 500
    assert [get_status(server, token) for token in (new, new, old)] == [200, 200, 503]
    monkeypatch.setattr(oidc, "MAX_KEY_AGE_S", 0)
    assert [get_status(server, token) for token in (new, "analyst-key")] == [503, 200]


@pytest.mark.parametrize("key_id", ["first", None])
def test_key_is_replaced_without_a_new_id(start_server, issuer, key_id):
    server = start_server(oidc=OidcConfig(issuer.url, "parallax"))
    old, new = (issuer.create_token(key, key_id) for key in (RSA_KEY, OTHER_RSA_KEY))
    assert get_status(server, old) == 200
    issuer.keys["first"], issuer.status = OTHER_RSA_KEY, 500
    assert [get_status(server, token) for token in (new, new, old)] == [503, 503, 200]
    issuer.status = 200
    assert [get_status(server, token) for token in (new, old)] == [200, 401]


def test_old_failure_does_not_admit_a_removed_key(start_server, issuer, monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(oidc, "time", SimpleNamespace(monotonic=lambda: clock.now))
    server, token = start_server(oidc=OidcConfig(issuer.url, "parallax")), issuer.create_token()
    assert get_status(server, token) == 200
    issuer.status = 500
    assert get_status(server, issuer.create_token(key_id="unknown")) == 503
    issuer.status, issuer.keys = 200, {"second": EC_KEY}
    clock.now += oidc.REFRESH_INTERVAL_S + 1
    assert get_status(server, token) == 401


@pytest.mark.parametrize("key_id", ["first", None])
def test_key_id_may_be_listed_several_times(start_server, issuer, key_id):
    others = [(RSA_KEY, {"alg": "RS512"}), (EC_KEY, {}), (OTHER_RSA_KEY, {})]
    keys = [convert_key(key.public_key()) | {"kid": "first"} | fields for key, fields in others]
    issuer.leading_keys = issuer.trailing_keys = keys
    server = start_server(oidc=OidcConfig(issuer.url, "parallax"))
    tokens = [issuer.create_token(key, key_id) for key in (RSA_KEY, EC_KEY)]
    tokens += [issuer.create_token(ec.generate_private_key(ec.SECP256R1()), key_id)]
    tokens += [issuer.create_token(key_id=key_id, aud="other")]
    assert [get_status(server, token) for token in tokens] == [200, 200, 401, 401]


def test_proxy_gets_its_password_and_no_message_has_it(issuer):
    """The issuer is also the proxy."""
    proxy_url = issuer.url.replace("//", "//node:s%C3%A9cret%40@")
    assert oidc.fetch_signing_keys(OidcConfig(issuer.url, "parallax", proxy_url=proxy_url))
    expected = f"Basic {base64.b64encode('node:sécret@'.encode()).decode()}"
    assert issuer.proxy_credentials == [expected] * 2
    invalid_url = issuer.url.replace("//", "//node:secret/@")
    with pytest.raises(ConfigurationError, match="proxy_url is invalid") as error:
        oidc.fetch_signing_keys(OidcConfig(issuer.url, "parallax", proxy_url=invalid_url))
    assert "secret" not in str(error.value)


def test_name_with_a_lone_surrogate_is_recorded(start_server, issuer):
    server = start_server(oidc=OidcConfig(issuer.url, "parallax"))
    token = issuer.create_token(preferred_username="a\ud800")
    assert server.post_completion({"Authorization": f"Bearer {token}"}).status == 200
    [record] = read_records(Path(server.config.access_log_directory), "query", pytest.fail)
    assert record.identity == r"oidc:a\ud800#u1"


def test_limits_apply_to_a_user_across_tokens(start_server, issuer):
    server = start_server(oidc=OidcConfig(issuer.url, "parallax"), max_requests_per_s=0.0001)
    tokens = [issuer.create_token(sub=name, jti=str(i)) for i, name in enumerate(["a", "a", "b"])]
    assert [get_status(server, token) for token in tokens] == [200, 429, 200]


def test_wrong_or_unencrypted_issuer_is_named(start_server, issuer):
    with pytest.raises(ConfigurationError, match="needs an https URL"):
        start_server(oidc=OidcConfig("http://issuer.invalid", "parallax"))
    for changes, message in [
        ({"issuer": "other"}, "names the issuer other"),
        ({"jwks_uri": "http://issuer.invalid/keys"}, "needs an https URL"),
        ({"jwks_uri": None}, "cannot read"),
    ]:
        issuer.changes = changes
        with pytest.raises(ConfigurationError, match=message):
            oidc.fetch_signing_keys(OidcConfig(issuer.url, "parallax"))
