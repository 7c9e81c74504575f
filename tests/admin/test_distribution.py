import functools
from itertools import combinations, permutations, starmap
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.admin.distribution import check_push_safety
from parallax_walk.admin.doctor import describe_clock_skew
from parallax_walk.admin.reconciliation import merge_manifests
from parallax_walk.admin.recovery import (
    RecoveryError,
    RecoveryRequest,
    check_majority_reachable,
    sign_request,
)
from parallax_walk.config.manifest import Link
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Entry, Kind
from parallax_walk.status import RecoveryPlan, SiteStatus
from tests.admin.consortia import create_consortium

RUNNING = SimpleNamespace(
    pause_reason=None, has_manifest_conflict=False, acceptors=[f"s{index}" for index in range(7)]
)


@pytest.fixture
def authority(tmp_path):
    return create_consortium(tmp_path, site_count=12)


def list_sites(*unreachable_ids):
    site_ids = [f"s{index}" for index in range(12)]
    return [SiteStatus(i, "r0", i not in unreachable_ids, True, 1, []) for i in site_ids]


def test_push_refuses_removals_that_can_break_the_quorum(authority):
    current = authority.load_manifest()
    three_removed = functools.reduce(changes.remove_site, ("s8", "s9", "s10"), current)
    four_removed = changes.remove_site(three_removed, "s11")
    check_push_safety(current, three_removed, RUNNING, list_sites())
    check_push_safety(current, four_removed, RUNNING, list_sites("s9"))
    for manifest, sites in ((four_removed, list_sites()), (three_removed, list_sites("s0"))):
        with pytest.raises(ConfigurationError, match="one at a time"):
            check_push_safety(current, manifest, RUNNING, sites)


def test_push_refuses_a_removal_that_too_few_of_the_current_members_could_witness(authority):
    current, down = authority.load_manifest(), ("s8", "s9", "s10", "s11")
    fewer = functools.reduce(changes.remove_site, (*down, "s7"), current)
    check_push_safety(current, fewer, RUNNING, list_sites(*down))
    with pytest.raises(ConfigurationError, match="7 of the 12 current members must store"):
        check_push_safety(current, changes.remove_site(fewer, "s6"), RUNNING, list_sites(*down))


def test_push_refuses_any_removal_from_four_acceptors_even_while_paused(authority):
    current = authority.load_manifest()
    status = SimpleNamespace(
        pause_reason="paused", has_manifest_conflict=False, acceptors=RUNNING.acceptors[:4]
    )
    with pytest.raises(ConfigurationError, match="can lose only 0"):
        check_push_safety(current, changes.remove_site(current, "s1"), status, list_sites())


@pytest.mark.parametrize(("member_count", "required_count"), [(3, 3), (5, 4), (7, 4), (12, 7)])
def test_recovery_needs_a_majority_and_a_quorum(member_count, required_count):
    status = SimpleNamespace(
        site_id="s0",
        member_count=member_count,
        reachable_count=required_count,
        acceptors=RUNNING.acceptors[:member_count],
    )
    client = SimpleNamespace(get_status=lambda: status)
    check_majority_reachable(client)
    status.reachable_count -= 1
    with pytest.raises(RecoveryError, match=f"needs {required_count}"):
        check_majority_reachable(client)


def test_push_refuses_to_fence_a_running_walk(authority):
    current = authority.load_manifest()
    with pytest.raises(ConfigurationError, match="making progress"):
        check_push_safety(current, replace(current, generation=1), RUNNING, list_sites())


def test_each_generation_gets_one_fence_and_then_one_plan(authority):
    genesis = authority.load_manifest().genesis
    fence = RecoveryRequest(genesis.hash, 1)
    first, second = (
        replace(fence, plan=RecoveryPlan(Entry(record, b""), False, ""))
        for record in (
            genesis.replace_fields(kind=Kind.RECOVER, generation=1, slot=n) for n in (5, 6)
        )
    )
    for request in (first, replace(fence, generation=2), replace(fence, genesis_hash=b"x")):
        with pytest.raises(ConfigurationError, match="recovery request"):
            sign_request(authority, request)
    assert [sign_request(authority, r).serial for r in (fence, fence, first, first)] == [2, 2, 3, 3]
    for request in (second, fence):
        with pytest.raises(ConfigurationError, match="does not follow"):
            sign_request(authority, request)


def test_manifest_signs_the_position_of_every_recovery(authority):
    manifests = [authority.load_manifest()]
    genesis = manifests[0].genesis
    for generation, slot in [(1, 5), (2, 9), (3, 12)]:
        record = genesis.replace_fields(kind=Kind.RECOVER, generation=generation, slot=slot)
        plan = RecoveryPlan(Entry(record, b""), False, "")
        sign_request(authority, RecoveryRequest(genesis.hash, generation))
        sign_request(authority, RecoveryRequest(genesis.hash, generation, plan))
        manifests.append(authority.load_manifest())
    expected = ((1, 5), (2, 9), (3, 12))
    assert [item.recovery_positions for item in manifests] == [expected[:n] for n in range(4)]
    for pair in permutations([manifests[1], manifests[3]]):
        assert merge_manifests(*pair).recovery_positions == expected


def test_merge_keeps_the_file_hashes_that_either_copy_pinned(authority):
    manifest = authority.load_manifest()
    pinned = replace(manifest, model=replace(manifest.model, file_hashes={"shard.bin": "00"}))
    for pair in permutations([manifest, pinned]):
        assert merge_manifests(*pair).model == pinned.model


def test_clock_skew_is_a_warning_in_both_directions():
    statuses = [describe_clock_skew([0.1, skew_s]).status for skew_s in (-90, 2, 90)]
    assert statuses == ["warning", "ok", "warning"]


def test_push_counts_sites_with_replaced_keys_as_disconnected(tmp_path):
    current = manifest = create_consortium(tmp_path, site_count=5).load_manifest()
    status, sites = (
        SimpleNamespace(has_manifest_conflict=False, acceptors=RUNNING.acceptors[:5]),
        list_sites()[:5],
    )
    for index in range(3):
        if index < 2:
            check_push_safety(current, manifest, status, sites)
        else:
            with pytest.raises(ConfigurationError, match=r"keys of s0, s1, .* can lose only 1"):
                check_push_safety(current, manifest, status, sites)
        manifest = changes.append_public_key(manifest, f"s{index}", bytes([index]) * 32)
    with pytest.raises(ConfigurationError, match=r"only 2 of 5 .* s0, s1, s2 with its new key"):
        check_push_safety(current, manifest, status, sites)
    # Exposed keys must be locked out even if the walk pauses.
    exposed_keys = [site.public_keys[-1] for site in current.sites[:3]]
    revoking = changes.revoke_certificates(manifest, (), exposed_keys)
    check_push_safety(current, revoking, status, sites)


@pytest.mark.parametrize("is_removal", [False, True])
def test_push_counts_a_site_that_loses_every_live_neighbor_against_the_quorum(
    authority, is_removal
):
    pairs = [(a, b) for a, b in combinations(range(12), 2) if a or b in (1, 2, 3, 11)]
    current = manifest = replace(authority.load_manifest(), links=tuple(starmap(Link, pairs)))
    for index in (1, 2, 3):
        if is_removal:
            manifest = changes.remove_site(manifest, f"s{index}")
        else:
            manifest = changes.append_public_key(manifest, f"s{index}", bytes([index]) * 32)
    check_push_safety(current, manifest, RUNNING, list_sites())
    with pytest.raises(ConfigurationError, match=r"also disconnects s0, .* can lose only 3"):
        check_push_safety(current, manifest, RUNNING, list_sites("s11"))


def test_push_refuses_to_disconnect_one_site_without_a_spare_acceptor(authority):
    pairs = list(combinations(range(12), 2))
    current = replace(authority.load_manifest(), links=tuple(starmap(Link, pairs)))
    manifest = replace(current, links=tuple(Link(a, b) for a, b in pairs if a or b == 1))
    check_push_safety(current, manifest, RUNNING, list_sites("s1", "s2"))
    with pytest.raises(ConfigurationError, match=r"disconnects s0, .* can lose only 0"):
        check_push_safety(current, manifest, RUNNING, list_sites("s1", "s2", "s3"))


@pytest.mark.parametrize("unreachable_indexes", [range(1, 12), range(4), range(6, 12)])
def test_node_without_a_majority_or_quorum_refuses_to_close_links(authority, unreachable_indexes):
    current = authority.load_manifest()
    sites = list_sites(*(f"s{index}" for index in unreachable_indexes))
    unlinked = replace(current, links=current.links[1:])
    one_key = changes.append_public_key(current, "s1", b"1" * 32)
    two_keys = changes.append_public_key(one_key, "s2", b"2" * 32)
    for manifest in (unlinked, two_keys):
        with pytest.raises(ConfigurationError, match="cannot tell whether the walk needs them"):
            check_push_safety(current, manifest, RUNNING, sites)
    exposed_keys = [site.public_keys[-1] for site in current.sites[1:3]]
    for manifest in (one_key, changes.revoke_certificates(two_keys, (), exposed_keys)):
        check_push_safety(current, manifest, RUNNING, sites)
    check_push_safety(unlinked, current, RUNNING, sites)
