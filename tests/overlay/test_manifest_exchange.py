"""A site whose manifest admits no link with the others still gets the newer one."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import append_public_key, update_site
from parallax_walk.config.manifest import Link
from parallax_walk.overlay.link_messages import create_hello
from parallax_walk.overlay.manifest_exchange import is_offer_acceptable
from parallax_walk.testbed.link_network import Network
from parallax_walk.waiting import wait_until
from tests.admin.consortia import create_consortium
from tests.overlay.test_links import create_refused_manifest

SIGNED_MANIFEST = random.Random(0).randbytes(300_000)


@pytest.mark.parametrize(
    ("defect", "newer_site"),
    [("non_neighbor", 0), ("removed", 0), ("non_neighbor", 1), ("old_key", 1)],
)
def test_refused_connection_carries_the_newer_manifest(tmp_path, defect, newer_site):
    network = Network(tmp_path, site_count=3)
    network.edit_site(1, uplink_mbit_s=100)
    if defect == "old_key":
        network.edit_site(0, address=None)

    async def scenario():
        manifests = [create_refused_manifest(network, defect), network.manifest]
        manifests[newer_site] = replace(manifests[newer_site], serial=2)
        newer = await network.start_site(newer_site, manifests[newer_site])
        newer.signed_manifest = SIGNED_MANIFEST
        stale = await network.start_site(1 - newer_site, manifests[1 - newer_site])
        await wait_until(lambda: stale.received_manifests)
        assert stale.received_manifests[0] == SIGNED_MANIFEST
        assert not (newer.received_manifests or newer.changes or stale.changes or stale.frames)

    network.run_scenario(scenario)


@pytest.mark.parametrize("dialer", [0, 1])
def test_site_under_its_former_index_gets_the_manifest_and_no_link(tmp_path, dialer):
    network = Network(tmp_path, site_count=3)
    network.edit_site(dialer, address=None)
    first, moved, third = network.manifest.sites
    retired = replace(moved, site_id="retired-index-1", removed=True)
    manifest = replace(
        network.manifest, serial=2, sites=(first, retired, third, moved), links=(Link(0, 3),)
    )

    async def scenario():
        newer = await network.start_site(0, manifest)
        newer.signed_manifest = SIGNED_MANIFEST
        stale = await network.start_site(1)
        await wait_until(lambda: stale.received_manifests or newer.changes or stale.changes)
        assert stale.received_manifests == [SIGNED_MANIFEST]
        assert not (newer.changes or stale.changes)

    network.run_scenario(scenario)


@pytest.mark.parametrize("defect", ["revoked", "old_key", "genesis"])
def test_manifest_is_not_sent_to_a_revoked_or_replaced_key(tmp_path, defect):
    network = Network(tmp_path, site_count=3)

    async def scenario():
        manifest = replace(create_refused_manifest(network, defect), serial=2)
        newer, stale = await network.start_site(0, manifest), await network.start_site(1)
        await wait_until(lambda: newer.get_counter("connections_refused") >= 3)
        assert not stale.received_manifests

    network.run_scenario(scenario)


@pytest.mark.parametrize("is_pushed", [False, True])
@pytest.mark.parametrize("fields", [{"site_id": "other"}, {"public_keys": (bytes(32),)}])
def test_unknown_site_or_key_delivers_only_a_pushed_manifest(tmp_path, fields, is_pushed):
    network = Network(tmp_path, site_count=3)
    manifest = replace(network.manifest, serial=3)

    async def scenario():
        newer = await network.start_site(1, manifest)
        newer.signed_manifest, newer.pushed_serial = b"manifest", 3 if is_pushed else 2
        network.edit_site(1, **fields)
        member = await network.start_site(0)
        await wait_until(
            lambda: member.received_manifests or member.get_counter("connections_refused") >= 5
        )
        assert bool(member.received_manifests) == is_pushed

    network.run_scenario(scenario)


@pytest.mark.parametrize(
    ("edit_manifest", "is_expected"),
    [
        (lambda manifest: manifest, True),
        (lambda manifest: append_public_key(manifest, "s4", b"4" * 32), False),
        (lambda manifest: update_site(manifest, "s4", address="127.0.0.1:1"), False),
        (lambda manifest: replace(manifest, links=manifest.links[1:]), False),
        (lambda manifest: replace(manifest, generation=1), False),
    ],
)
def test_new_key_without_evidence_of_a_push_delivers_only_its_own_replacement(
    tmp_path, edit_manifest, is_expected
):
    authority = create_consortium(tmp_path, site_count=7)
    current = authority.load_manifest()
    offer = authority.sign_successor(edit_manifest(append_public_key(current, "s3", bytes(32))))
    hello = replace(create_hello(current.genesis.hash), manifest_serial=offer.serial)
    identity = SimpleNamespace(site_id="s3", public_key=bytes(32))
    signed_offer = authority.read_signed_manifest()
    assert is_offer_acceptable(identity, hello, current, signed_offer) == is_expected
