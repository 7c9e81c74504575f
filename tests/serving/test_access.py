"""Keys, roles, limits, TLS and the guards of the keyless mode."""

import datetime
import ipaddress
import subprocess
import sys

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.serving.client import Client
from tests.serving.fakes import API_KEYS, FakeBackend

ANALYST = {"Authorization": "Bearer analyst-key"}
OPERATOR = {"Authorization": "Bearer operator-key"}


def test_only_health_checks_and_assets_need_no_key(start_server):
    server = start_server(keys=API_KEYS)
    open_paths = set()
    for route in server.server._runner.app.router.routes():
        path = route.resource.canonical.format(
            model="m", step=10, name="main", suffix="js", hash="ab", run=1
        )
        for headers in ({}, {"Authorization": "Bearer wrong"}, {"Authorization": "Bearer \xff"}):
            if server.send_request(route.method, path, headers=headers).status != 401:
                open_paths.add(path)
    assert open_paths == {"/healthz", "/readyz", "/static/main.js"}
    assert server.post_completion(ANALYST).status == 200


def test_operator_calls_need_the_role(start_server):
    server = start_server(keys=API_KEYS)
    for path in ("/admin/ledger", "/admin/manifest", "/admin/recovery"):
        assert server.send_request("GET", path, headers=ANALYST).status == 403
    for headers, expected_status in ((ANALYST, 403), (OPERATOR, 200)):
        response = server.send_request("POST", "/admin/manifest", headers=headers, body=b"signed")
        assert response.status == expected_status


@pytest.mark.parametrize("address", ["0.0.0.0:0", "[::]:0", "node.invalid:0"])
def test_keyless_server_refuses_other_than_loopback(start_server, address):
    with pytest.raises(ConfigurationError, match="parallax api-key"):
        start_server(listen_address=address)


def test_occupied_port_is_named(start_server):
    address = start_server().url.removeprefix("http://")
    with pytest.raises(ConfigurationError, match=address):
        start_server(listen_address=address)


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"Host": "rebound.invalid:8400"}, 403),
        ({"Host": "127.0.0.1.rebound.invalid"}, 403),
        ({"Origin": "https://other.invalid"}, 403),
        ({"Origin": "null"}, 403),
        ({"Host": "localhost:8400", "Origin": "http://localhost:3000"}, 403),
        ({"Sec-Fetch-Site": "cross-site"}, 403),
        ({"Host": "localhost:9000", "Origin": "http://localhost:9000"}, 200),
        ({"Host": "127.4.5.6:8400"}, 200),
        ({"Host": "[::1]:8400"}, 200),
    ],
)
def test_keyless_server_refuses_foreign_pages(start_server, headers, expected_status):
    assert start_server().post_completion(headers).status == expected_status


def test_rate_limit_applies_to_each_key(start_server):
    server = start_server(keys=API_KEYS, max_requests_per_s=0.0001)
    assert server.post_completion(ANALYST).status == 200
    response = server.post_completion(ANALYST)
    assert (response.status, response.headers["Retry-After"]) == (429, "1")
    assert server.post_completion(OPERATOR).status == 200


@pytest.mark.parametrize("is_chunked", [False, True])
def test_oversized_body_is_refused(start_server, is_chunked):
    server = start_server(max_request_bytes=1000)
    body = iter([b" " * 600] * 2) if is_chunked else b" " * 1001
    response = server.send_request("POST", "/v1/completions", body=body)
    assert (response.status, response.json()["error"]["code"]) == (413, "request_too_large")


def write_certificate(directory):
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string("CN=test")
    now = datetime.datetime.now(datetime.UTC)
    day = datetime.timedelta(days=1)
    address = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.SubjectAlternativeName([address]), critical=False)
        .sign(key, hashes.SHA256())
    )
    pem = serialization.Encoding.PEM
    certificate_path, key_path = directory / "api.crt", directory / "api.key"
    certificate_path.write_bytes(certificate.public_bytes(pem))
    key_path.write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return certificate_path, key_path


def test_tls_is_verified_against_the_ca_file(start_server, tmp_path):
    certificate_path, key_path = write_certificate(tmp_path)
    server = start_server(tls_certificate_file=str(certificate_path), tls_key_file=str(key_path))
    assert Client(server.url, ca_file=certificate_path).complete("a").step == 10
    with pytest.raises(ParallaxError, match="CERTIFICATE_VERIFY_FAILED"):
        Client(server.url).complete("a")
    with pytest.raises(ConfigurationError, match="tls_key_file"):
        start_server(tls_certificate_file=str(certificate_path))


def test_replaced_tls_certificate_is_used_without_a_restart(start_server, tmp_path):
    certificate_path, key_path = write_certificate(tmp_path)
    server = start_server(tls_certificate_file=str(certificate_path), tls_key_file=str(key_path))
    write_certificate(tmp_path)
    assert Client(server.url, ca_file=certificate_path).complete("a").step == 10
    key_path.write_text("half-written")
    assert Client(server.url, ca_file=certificate_path).complete("a").step == 10


def test_probes_answer_head_requests(start_server):
    server = start_server()
    assert [server.send_request("HEAD", path).status for path in ("/healthz", "/readyz")] == [
        200
    ] * 2


@pytest.mark.parametrize("field", ["storage_error", "certificate_error"])
def test_node_with_an_error_is_not_ready(start_server, field):
    backend = FakeBackend()
    status = replace(backend.get_status(), **{field: "/secret/path"})
    backend.get_status = lambda: status
    response = start_server(backend).send_request("GET", "/readyz")
    assert (response.status, b"/secret" in response.data) == (503, False)


@pytest.mark.parametrize(
    ("site_id", "voter_id", "expected_status"),
    [("s000", 1, 200), ("s000", 2, 503), ("s001", 2, 200)],
)
def test_acceptor_is_ready_only_under_the_voter_id_in_its_committee(
    start_server, site_id, voter_id, expected_status
):
    backend = FakeBackend()
    backend.status_changes = {"site_id": site_id, "voter_id": voter_id}
    assert start_server(backend).send_request("GET", "/readyz").status == expected_status


def test_node_with_a_slow_disk_is_ready(start_server):
    backend = FakeBackend()
    status = replace(backend.get_status(), storage_error="writes are slow", is_storage_slow=True)
    backend.get_status = lambda: status
    assert start_server(backend).send_request("GET", "/readyz").status == 200


def test_server_does_not_import_model_libraries():
    code = (
        "import sys, parallax_walk.serving.server;"
        "print({'torch', 'transformers', 'pyarrow'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
