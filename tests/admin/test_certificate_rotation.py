"""Certificates and the CA key change through pushed manifests."""

import asyncio
import shutil
from datetime import timedelta

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from parallax_walk.admin import authority as authority_module
from parallax_walk.admin import certificates
from parallax_walk.admin.distribution import check_new_certificates
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.config.keys import load_certificate, load_private_key
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.manifest_certificates import load_site_chain
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.signed_manifest import sign_manifest, verify_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.node.certificate_monitor import CertificateMonitor, store_renewed_certificate
from parallax_walk.overlay.tls import Credentials, extend_identity
from parallax_walk.serving.client import Client
from parallax_walk.serving.model_card import verify_export
from tests.admin.consortia import create_consortium, run_command
from tests.admin.test_live_operations import OperatedCluster


def sign_change(authority, *arguments):
    run_command("consortium", *arguments, "--authority", authority.directory)
    return authority.load_manifest()


def connect_sites(authority, client_manifest, server_manifest):
    """Return the identity that each end of a handshake between two sites sees."""
    sessions = []
    for index, manifest in enumerate((client_manifest, server_manifest)):
        config = load_node_config(authority.directory.parent / f"sites/s{index}/node.toml")
        sessions.append(Credentials(config, manifest).create_session(server_side=bool(index)))
    for _ in range(3):
        identities = []
        for session, peer in (sessions, sessions[::-1]):
            identities.append(session.advance_handshake())
            peer.feed_ciphertext(session.drain_ciphertext())
    return identities


@pytest.fixture
def authority(tmp_path):
    create_consortium(tmp_path)
    for index in range(2):
        directory = tmp_path / f"sites/s{index}"
        run_command("site", "init", f"s{index}", "--directory", directory)
    return authority_module.Authority(tmp_path / "authority")


def test_sites_connect_whichever_rotations_they_have_missed(authority):
    manifests = [authority.load_manifest()]
    manifests += [sign_change(authority, "rotate-ca", "--days", days) for days in (800, 900)]
    for client_manifest in manifests:
        identities = [connect_sites(authority, client_manifest, item)[0] for item in manifests]
        first, second, third = (identity.expires_at for identity in identities)
        assert first < second < third
        assert extend_identity(identities[0], manifests[2]).expires_at == third


def test_sites_connect_after_the_root_has_expired(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "CA_VALIDITY", timedelta(hours=-1))
        authority = create_consortium(tmp_path)
    for index in range(2):
        run_command("site", "init", f"s{index}", "--directory", tmp_path / f"sites/s{index}")
    with pytest.raises(OSError, match="expired"):
        connect_sites(authority, None, None)
    manifest = sign_change(authority, "rotate-ca")
    assert all(connect_sites(authority, manifest, manifest))


def test_old_key_signs_no_successor(authorities):
    authority, stolen = authorities
    root, rotated = authority.ca_file.read_bytes(), sign_change(authority, "rotate-ca")
    assert authority.ca_file.read_bytes() == root
    assert authority.ca_key.public_key() != stolen.ca_key.public_key()
    forged = replace(rotated, serial=3, ancestors=(*rotated.ancestors, rotated.identifier))
    with pytest.raises(ConfigurationError, match="signature is invalid"):
        verify_manifest(sign_manifest(forged, stolen.ca_key), root)
    for successors in ((), sign_change(stolen, "rotate-ca").ca_certificates):
        with pytest.raises(ConfigurationError, match="has replaced the CA key"):
            check_successor(rotated, replace(forged, ca_certificates=successors))
    foreign = sign_change(create_consortium(authority.directory.parent / "other"), "rotate-ca")
    with pytest.raises(ConfigurationError, match="does not descend"):
        verify_manifest(sign_manifest(foreign, stolen.ca_key), root)


@pytest.mark.parametrize("file_name", ["00000002.json", "manifest.json", "ca.key"])
def test_interrupted_rotation_loses_no_key(authority, monkeypatch, file_name):
    write_file = authority_module.write_file

    def write_other_file(path, *arguments, **options):
        if path.name == file_name:
            raise OSError("disk full")
        write_file(path, *arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="disk full"):
        patch.setattr(authority_module, "write_file", write_other_file)
        sign_change(authority, "rotate-ca")
    count = len(sign_change(authority, "pause").ca_certificates)
    assert count == (file_name != "00000002.json")
    assert len(sign_change(authority, "rotate-ca").ca_certificates) == count + 1
    assert not (authority.directory / "ca.key.next").exists()


def test_site_cannot_pose_as_the_next_ca(authority):
    directory = authority.directory.parent / "sites/s0"
    successor = load_certificate(directory / "site.crt").public_bytes(Encoding.DER)
    forged = replace(authority.load_manifest(), ca_certificates=(successor,))
    with pytest.raises(ConfigurationError, match="does not descend"):
        authority.verify_manifest(sign_manifest(forged, load_private_key(directory / "site.key")))


def test_reconciliation_keeps_renewals(authorities):
    authority, copy = authorities
    sign_change(authority, "renew", "--all")
    other = sign_change(copy, "renew", "s1", "--days", 3000)
    merged, _ = sign_reconciliation(authority, [other])
    assert len(merged.certificates) == 8 and other.certificates[0] in merged.certificates


def test_reconciliation_needs_the_rotated_copy_and_keeps_its_certificates(authorities):
    authority, copy = authorities
    rotated = sign_change(authority, "rotate-ca")
    other = sign_change(copy, "renew", "s1", "--days", 3000)
    with pytest.raises(ConfigurationError, match="rotate-ca"):
        sign_reconciliation(copy, [authority.load_manifest()])
    merged, _ = sign_reconciliation(authority, [other])
    assert merged.certificates == rotated.certificates
    _, warnings = sign_reconciliation(authority, [sign_change(copy, "rotate-ca")])
    assert any("each copy rotated the CA" in warning for warning in warnings)


def load_site_config(authority, index):
    return load_node_config(authority.directory.parent / f"sites/s{index}/node.toml")


@pytest.mark.parametrize("command", [["renew", "--all"], ["rotate-ca"]])
def test_certificates_of_a_fast_clock_are_refused_unused_and_replaced(
    authority, monkeypatch, command
):
    first = authority.load_manifest()
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_BACKDATING", timedelta(days=-29))
        early = sign_change(authority, *command)
    with pytest.raises(ConfigurationError, match="correct the clock of the authority"):
        check_new_certificates(first, early)
    renewed = sign_change(authority, "renew", "--all", "--days", 900)
    check_new_certificates(first, renewed)
    for manifest in (early, renewed):
        for index in range(2):
            store_renewed_certificate(load_site_config(authority, index), manifest)
        assert all(connect_sites(authority, manifest, manifest))
    path = load_site_config(authority, 0).certificate_file
    assert load_certificate(path) == load_certificate(authority.get_certificate_file("s0"))


def test_renewal_replaces_a_stored_certificate_that_is_not_valid_yet(authority, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_BACKDATING", timedelta(days=-29))
        early = sign_change(authority, "renew", "--all")
    config = load_site_config(authority, 0)
    shutil.copyfile(authority.get_certificate_file("s0"), config.certificate_file)
    assert "not valid before" in CertificateMonitor(config, early).get_error()
    renewed = sign_change(authority, "renew", "--all")
    assert CertificateMonitor(config, renewed).get_error() is None
    assert all(connect_sites(authority, renewed, renewed))


def test_sites_connect_after_a_restore_to_before_two_rotations(authority):
    first = authority.load_manifest()
    for days in (800, 900):
        rotated = sign_change(authority, "rotate-ca", "--days", days)
        for index in range(2):
            store_renewed_certificate(load_site_config(authority, index), rotated)
    assert all(connect_sites(authority, first, first))
    path = load_site_config(authority, 0).certificate_file
    with open(path, "ab") as file:
        file.write(authority.ca_file.read_bytes())
    assert load_site_chain(path, first).ca_certificates == rotated.ca_certificates


def test_running_and_absent_nodes_follow_a_rotation(tmp_path):
    async def wait_for_renewal(cluster, site_id):
        path = cluster.get_site_directory(site_id) / "site.crt"
        expected = load_certificate(cluster.authority_directory / f"certificates/{site_id}.crt")
        expiry = expected.not_valid_after_utc
        await cluster.wait_for_status(site_id, lambda status: status.certificate_expiry == expiry)
        await cluster.wait_until(lambda: load_certificate(path) == expected, "the renewed file")

    async def run_test():
        async with OperatedCluster(tmp_path, site_count=5) as cluster:
            await cluster.wait_for_update()
            await cluster.terminate_node("s004")
            await cluster.apply_change("rotate-ca", "--days", 800)
            await cluster.apply_change("renew", "--all", "--days", 900)
            for site_id in cluster.site_ids[:4]:
                await wait_for_renewal(cluster, site_id)
            absent, *others = await cluster.run_command(
                "fleet", "--url", cluster.get_api_url("s000")
            )
            assert (absent["site_id"], *absent["problems"]) == ("s004", "unreachable")
            assert {site["manifest_serial"] for site in others} == {3}
            await cluster.start_node("s004")
            await cluster.wait_for_update("s004")
            await wait_for_renewal(cluster, "s004")
            # Its manifest.json predates the CA that issued its site.crt.
            await cluster.terminate_node("s004")
            shutil.rmtree(cluster.get_state_directory("s004"))
            await cluster.start_node("s004")
            await cluster.wait_for_update("s004")
            with Client(cluster.get_api_url("s000")) as client:
                export = await asyncio.to_thread(client.export_version, tmp_path / "export")
            assert (
                verify_export(export, cluster.authority_directory / "ca.crt").exported_by == "s000"
            )
            report = await cluster.run_command("doctor", cluster.get_config_path("s004"))
            assert all(check["status"] != "failed" for check in report["checks"])

    asyncio.run(run_test())
