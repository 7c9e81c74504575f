"""After `rotate-ca`, nothing that only the old key has signed takes effect unasked."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from parallax_walk.admin import RetiredKeyAction, changes
from parallax_walk.admin.authority import Authority
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.config.keys import load_certificate_chain
from parallax_walk.config.manifest import Site
from parallax_walk.config.manifest_lineage import check_successor, is_descendant
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.client import Client
from tests.admin.consortia import run_command
from tests.admin.test_certificate_rotation import sign_change
from tests.admin.test_live_operations import OperatedCluster
from tests.admin.test_manifest_conflicts import restart_node, sign_new_site

CHANGES = {
    "adds west": lambda item: changes.add_site(item, Site("west", "r0", (bytes(32),)), []),
    "removes s1": lambda item: changes.remove_site(item, "s1"),
    "gives s1 another key": lambda item: changes.append_public_key(item, "s1", bytes(32)),
    "changes the address": lambda item: changes.update_site(item, "s1", address="other:7400"),
    "changes the revoked": lambda item: changes.revoke_certificates(item, (), [bytes(32)]),
    "changes the generation": lambda item: replace(item, generation=1),
    "changes the rollback": lambda item: changes.order_rollback(item, Version(5, bytes(32), 0)),
}


def get_contents(manifest):
    members = tuple(site for site in manifest.sites if not site.removed)
    return replace(
        manifest, serial=0, digest=b"", ancestors=(), unweakened_site_ids=(), sites=members
    )


@pytest.mark.parametrize("has_own_rotation", [False, True])
@pytest.mark.parametrize("description", CHANGES)
def test_change_of_a_retired_key_is_named_and_can_be_discarded(
    authorities, description, has_own_rotation
):
    authority, stolen = authorities
    rotated = sign_change(authority, "rotate-ca")
    if has_own_rotation:
        sign_change(stolen, "rotate-ca")
    other = stolen.sign_successor(CHANGES[description](stolen.load_manifest()))
    with pytest.raises(ConfigurationError, match=f"`rotate-ca`, and it .*{description}"):
        sign_reconciliation(authority, [other])
    assert authority.load_manifest() == rotated
    merged, warnings = sign_reconciliation(authority, [other], None, RetiredKeyAction.DISCARD)
    assert get_contents(merged) == get_contents(rotated) and is_descendant(merged, other)
    if "empty state directory" in warnings[0]:
        with pytest.raises(ConfigurationError):
            check_successor(other, merged)
    else:
        check_successor(other, merged)


@pytest.mark.parametrize("action", RetiredKeyAction)
def test_site_of_a_retired_key_joins_only_if_accepted(authorities, action):
    authority, copy = authorities
    sign_change(authority, "rotate-ca")
    other = sign_new_site(copy, "west")
    arguments = copy.manifest_file, "--authority", authority.directory
    run_command("consortium", "reconcile", *arguments, "--retired-key", action)
    merged = authority.load_manifest()
    check_successor(other, merged)
    member_ids = [site.site_id for site in merged.sites if not site.removed]
    assert ("west" in member_ids) == (action is RetiredKeyAction.ACCEPT)


def test_wiped_node_with_its_first_manifest_refuses_the_retired_key(tmp_path):
    async def run_test():
        async with OperatedCluster(tmp_path / "cluster", site_count=3) as cluster:
            stolen = Authority(shutil.copytree(cluster.authority_directory, tmp_path / "copy"))
            await cluster.apply_change("rotate-ca")
            path = cluster.get_site_directory("s000") / "site.crt"
            await cluster.wait_until(lambda: load_certificate_chain(path)[1:], "the stored chain")
            for site_id in cluster.site_ids:
                await cluster.terminate_node(site_id)
            shutil.rmtree(cluster.get_state_directory("s000"))
            assert (await restart_node(cluster, "s000")).manifest_serial == 1
            sign_new_site(stolen, "west")
            with Client(cluster.get_api_url("s000")) as client:
                with pytest.raises(ParallaxError, match="has replaced the CA key"):
                    await asyncio.to_thread(client.install_manifest, stolen.read_signed_manifest())
                rotated = Authority(cluster.authority_directory).read_signed_manifest()
                await asyncio.to_thread(client.install_manifest, rotated)

    asyncio.run(run_test())
