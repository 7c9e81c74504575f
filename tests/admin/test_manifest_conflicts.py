"""Two copies of the authority directory sign changes."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.admin.authority import Authority
from parallax_walk.admin.members import get_newest_key
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.config.keys import load_certificate
from parallax_walk.config.manifest import Site
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.signed_manifest import sign_manifest
from parallax_walk.engine.manifests import load_newest_manifest
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.overlay.tls import LinkRefusedError, authorize_peer, parse_identity
from parallax_walk.serving.client import Client
from tests.admin.consortia import run_command
from tests.admin.test_live_operations import OperatedCluster


def sign_setting(authority, assignment):
    return authority.sign_successor(changes.set_settings(authority.load_manifest(), [assignment]))


def sign_new_site(authority, site_id):
    site = Site(site_id, "r0", (site_id.encode().ljust(32),))
    return authority.sign_successor(changes.add_site(authority.load_manifest(), site, []))


async def restart_node(cluster, site_id):
    """Return the node's status once its API answers."""
    await cluster.start_node(site_id)
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(OSError):
                return await cluster.get_status(site_id)
            await asyncio.sleep(0.05)


def test_serials_may_be_skipped_only_within_one_history(authorities):
    authority, copy = authorities
    installed = sign_setting(authority, "walk.publish_interval_s=5")
    for interval_s in (6, 7, 8):
        descendant = sign_setting(authority, f"walk.publish_interval_s={interval_s}")
        check_successor(installed, descendant)
        with pytest.raises(ConfigurationError, match="conflict"):
            check_successor(installed, sign_setting(copy, f"walk.visit_deadline_s={interval_s}"))


def test_reconciliation_keeps_what_no_manifest_may_undo(authorities):
    authority, copy = authorities
    sign_setting(authority, "walk.publish_interval_s=5")
    own = sign_new_site(authority, "first")
    sign_setting(copy, "walk.publish_interval_s=9")
    sign_new_site(copy, "second")
    sign_new_site(copy, "third")
    changed = changes.append_public_key(copy.load_manifest(), "s1", bytes(32))
    changed = changes.revoke_certificates(changes.remove_site(changed, "s2"), ["ab"])
    conflicting = copy.sign_successor(changed)
    merged, warnings = sign_reconciliation(authority, [own, conflicting])
    check_successor(own, merged)
    check_successor(conflicting, merged)
    assert merged.walk.publish_interval_s == 5
    assert merged.sites[1].public_keys[-1] == bytes(32)
    assert [site.site_id for site in merged.sites if site.removed] == ["s2", "retired-index-8"]
    assert [site.site_id for site in merged.sites[9:]] == ["third", "first", "second"]
    for text in (
        "publish_interval_s = 9.0 of",
        "first gets a new",
        "second gets a new",
        "differs in its links",
    ):
        assert any(text in warning for warning in warnings)
    with pytest.raises(ConfigurationError, match="already replaces"):
        sign_reconciliation(authority, [conflicting])


def test_revocation_covers_a_certificate_that_another_copy_issued(authorities):
    authority, copy = authorities
    key = get_newest_key(authority.load_manifest().sites[1])
    certificate = load_certificate(copy.create_certificate("s1", key))
    identity = parse_identity(certificate.public_bytes(Encoding.DER))
    assert authorize_peer(identity, authority.load_manifest(), {"s1": 1}) == 1
    run_command("consortium", "revoke", "s1", "--authority", authority.directory)
    sign_setting(copy, "walk.publish_interval_s=9")
    merged, _ = sign_reconciliation(copy, [authority.load_manifest()])
    with pytest.raises(LinkRefusedError, match="revoked"):
        authorize_peer(identity, merged, {"s1": 1})


def test_outdated_copy_continues_from_the_newer_manifest(authorities):
    authority, copy = authorities
    newer = sign_setting(authority, "walk.publish_interval_s=5")
    merged, warnings = sign_reconciliation(copy, [newer])
    check_successor(newer, merged)
    assert (merged.walk, warnings) == (newer.walk, [])


def test_conflict_stops_every_site_until_it_is_reconciled(tmp_path):
    async def run():
        async with OperatedCluster(tmp_path / "cluster") as cluster:
            await cluster.wait_for_update()
            copy = Authority(shutil.copytree(cluster.authority_directory, tmp_path / "copy"))
            sign_setting(copy, "walk.visit_deadline_s=20")
            await cluster.kill_node("s007")
            await cluster.apply_change("set", "walk.visit_deadline_s=25")
            url = cluster.get_api_url("s000")
            with pytest.raises(ConfigurationError, match="conflict"):
                await cluster.run_command("consortium", "push", copy.manifest_file, "--url", url)
            await cluster.wait_for_update()

            manifest_file = cluster.get_site_directory("s007") / "manifest.json"
            manifest_file.unlink()
            shutil.copyfile(copy.manifest_file, manifest_file)
            await restart_node(cluster, "s007")
            for site_id in cluster.site_ids:
                status = await cluster.wait_for_status(site_id, lambda s: s.has_manifest_conflict)
                assert "consortium reconcile" in status.pause_reason
            await cluster.terminate_node("s003")
            stopped = await restart_node(cluster, "s003")
            assert stopped.has_manifest_conflict
            with Client(url) as client, pytest.raises(ParallaxError, match="conflict"):
                await asyncio.to_thread(client.complete, "a")
            for site_id in ("s003", "s007"):
                config_path = cluster.get_config_path(site_id)
                report = await cluster.run_command("audit", config_path, exit_code=1)
                assert "conflict" in str(report)
            assert (await cluster.get_status("s003")).slot == stopped.slot

            await cluster.apply_change("reconcile", "--url", url)
            await cluster.wait_for_update("s007")
            await cluster.run_command("audit", cluster.get_config_path("s007"))
            await cluster.check_ledgers()

    asyncio.run(run())


def test_manifest_file_that_drops_a_revocation_stops_the_start(authorities):
    authority, _ = authorities
    stored = authority.sign_successor(changes.revoke_certificates(authority.load_manifest(), ["a"]))
    ancestors = (*stored.ancestors, stored.identifier)
    changed = replace(stored, serial=3, ancestors=ancestors, revoked_certificate_serials=())
    host = SimpleNamespace(
        signer=authority,
        disk=SimpleNamespace(store=SimpleNamespace(read_value=lambda key: signed)),
    )
    signed = authority.read_signed_manifest()
    with pytest.raises(ConfigurationError, match=r"manifest_file .* drops the revocation"):
        load_newest_manifest(host, sign_manifest(changed, authority.ca_key))
