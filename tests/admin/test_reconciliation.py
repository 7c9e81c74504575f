"""What `reconcile` signs can be pushed, connects every member and locks out revoked sites."""

import random
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.admin.authority import Authority
from parallax_walk.admin.change_validation import check_manifest
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.admin.topology import check_topology
from parallax_walk.config.manifest import Link, Rollback, Site
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.protocol.records import Entry, Kind
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.client import Client
from tests.admin.consortia import run_command
from tests.admin.test_manifest_conflicts import sign_new_site, sign_setting

FIRST_VERSION, SECOND_VERSION = Version(3, bytes(32), 0), Version(7, b"7" * 32, 0)


def sign_edit(authority, edit, *arguments, **fields):
    return authority.sign_successor(edit(authority.load_manifest(), *arguments, **fields))


def revoke_site(authority, site_id):
    run_command("consortium", "revoke", site_id, "--authority", authority.directory)


def list_member_ids(manifest):
    return {site.site_id for site in manifest.sites if not site.removed}


@pytest.mark.parametrize("step", [1, -1])
def test_revocation_covers_a_key_that_its_copy_did_not_know(authorities, step):
    revoking, rekeying = authorities
    revoke_site(revoking, "s1")
    sign_edit(rekeying, changes.append_public_key, "s1", bytes(32))
    kept, other = authorities[::step]
    merged, warnings = sign_reconciliation(kept, [other.load_manifest()])
    assert merged.is_revoked("", merged.sites[1].public_keys[-1])
    assert any("s1 stays revoked" in warning for warning in warnings)


def test_site_that_returned_with_a_new_key_stays_admitted(authorities):
    authority, copy = authorities
    revoke_site(authority, "s1")
    sign_reconciliation(copy, [authority.load_manifest()])
    sign_setting(authority, "walk.publish_interval_s=5")
    incoming = sign_edit(copy, changes.append_public_key, "s1", bytes(32))
    merged, warnings = sign_reconciliation(authority, [incoming])
    assert not merged.is_revoked("", bytes(32))
    assert any("s1 got a new key" in warning for warning in warnings)


@pytest.mark.parametrize("step", [1, -1])
def test_site_that_both_copies_added_is_one_member(authorities, step):
    sign_new_site(authorities[0], "west")
    parents = [sign_new_site(authority, "east") for authority in authorities]
    merged, _ = sign_reconciliation(authorities[::step][0], parents)
    assert list_member_ids(merged) == list_member_ids(parents[0])
    assert not check_topology(merged.sites, merged.links).errors


def test_each_site_whose_index_changes_in_either_copy_counts_as_moved(authorities):
    sign_new_site(authorities[0], "west")
    sign_new_site(authorities[0], "east")
    parents = [sign_new_site(authorities[0], "north"), sign_new_site(authorities[1], "east")]
    merged, warnings = sign_reconciliation(authorities[0], parents)
    move_counts = {site.site_id: site.move_count for site in merged.sites if site.move_count}
    assert move_counts == {"west": 1, "east": 1}
    assert not any("describes" in warning for warning in warnings)


def test_member_keeps_the_link_that_replaced_its_removed_neighbor(authorities):
    authority, copy = authorities
    manifest = authority.load_manifest()
    links = tuple(link for link in manifest.links if 7 not in (link.a, link.b))
    authority.sign_successor(replace(manifest, links=(*links, Link(6, 7))))
    moved = changes.remove_site(replace(manifest, links=(*links, Link(0, 7))), "s6")
    incoming = copy.sign_successor(changes.update_site(moved, "s7", address="new:1"))
    merged, _ = sign_reconciliation(authority, [incoming])
    assert [link for link in merged.links if 7 in (link.a, link.b)] == [Link(0, 7)]
    assert merged.sites[7].address == "new:1"


def create_status(site_id, reachable_count):
    return SimpleNamespace(
        site_id=site_id, is_caught_up=True, member_count=8, reachable_count=reachable_count, slot=40
    )


def create_ledger(authority, *orders):
    """Return 40 records that end under the newest manifest, with `orders` in slots 10, 20, ..."""
    manifest = authority.load_manifest()
    records = [manifest.genesis.replace_fields(manifest_serial=manifest.serial)]
    orders_by_slot = {10 * index: order for index, order in enumerate(orders, 1)}
    for slot in range(1, 41):
        record = records[-1].replace_fields(slot=slot, kind=Kind.SKIP, weights_hash=b"w" * 32)
        if order := orders_by_slot.get(slot):
            record = record.replace_fields(
                kind=Kind.ROLLBACK,
                rollback_serial=order.serial,
                weights_hash=order.version.weights_hash,
            )
        records.append(record)
    return records[1:]


def create_newest_record(authority):
    """Return a record after which an order with serial 2 needs a new serial."""
    return create_ledger(authority, Rollback(2, SECOND_VERSION))[-1]


def patch_node(monkeypatch, copy, records, reachable_count=8):
    """Answer as a node that has the newest manifest of `copy` and the ledger `records`."""

    def read_ledger(client, first_slot, limit):
        return [record for record in records if record.slot >= first_slot][:limit]

    monkeypatch.setattr(Client, "read_ledger", read_ledger)
    monkeypatch.setattr(Client, "list_signed_manifests", lambda _: [copy.read_signed_manifest()])
    monkeypatch.setattr(Client, "get_status", lambda _: create_status("s0", reachable_count))
    monkeypatch.setattr(Client, "list_versions", lambda _: [])
    monkeypatch.setattr("time.sleep", lambda duration_s: None)


def reconcile_order(authority):
    run_command("consortium", "reconcile", "--authority", authority.directory)
    return authority.load_manifest().rollback


@pytest.mark.parametrize("has_incoming_order", [False, True])
@pytest.mark.parametrize("reachable_count", [7, 8])
def test_own_order_is_kept_only_if_no_member_has_seen_it(
    authorities, has_incoming_order, reachable_count, monkeypatch
):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    orders = []
    if has_incoming_order:
        orders.append(sign_edit(copy, changes.order_rollback, SECOND_VERSION).rollback)
    patch_node(monkeypatch, copy, create_ledger(copy, *orders), reachable_count)
    result = run_command("consortium", "reconcile", "--authority", authority.directory)
    merged, outcome = authority.load_manifest(), "kept" if reachable_count == 8 else "withdrawn"
    assert any(f"step 3 is {outcome}" in warning for warning in result["warnings"])
    assert any("step 7 is withdrawn" in item for item in result["warnings"]) == has_incoming_order
    if outcome == "kept":
        # The order gets a new serial only once the ledger has passed its first one.
        assert merged.rollback == Rollback(merged.serial if orders else 2, FIRST_VERSION)
        shown = run_command("consortium", "show", "--authority", authority.directory)
        assert shown["order"] == "a rollback to step 3"
    else:
        assert merged.rollback is None


@pytest.mark.parametrize("is_recovered", [False, True])
def test_own_order_is_withdrawn_if_it_was_pushed_or_a_recovery_hides_that(
    authorities, is_recovered
):
    authority, copy = authorities
    own = sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    if is_recovered:
        sign_recoveries([copy], (1,))
    others = [copy.load_manifest()] if is_recovered else [copy.load_manifest(), own]
    merged, warnings = sign_reconciliation(authority, others, create_newest_record(copy))
    assert merged.rollback is None
    assert any("step 3 is withdrawn" in warning for warning in warnings)


@pytest.mark.parametrize(("setting_count", "is_kept"), [(0, False), (1, True)])
def test_incoming_order_is_kept_only_above_a_canceled_order(authorities, setting_count, is_kept):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_edit(authority, changes.order_rollback, None)
    for _ in range(setting_count):
        sign_setting(copy, "walk.publish_interval_s=5")
    incoming = sign_edit(copy, changes.order_rollback, SECOND_VERSION)
    merged, warnings = sign_reconciliation(authority, [incoming])
    assert merged.rollback == (incoming.rollback if is_kept else None)
    assert any("step 7 is withdrawn" in warning for warning in warnings) != is_kept


def test_inherited_order_gets_no_new_serial_after_its_cancellation(authorities):
    authority, copy = authorities
    sign_setting(authority, "walk.publish_interval_s=5")
    for version in (FIRST_VERSION, None):
        incoming = sign_edit(copy, changes.order_rollback, version)
        merged, _ = sign_reconciliation(authority, [incoming], create_newest_record(copy))
        assert merged.rollback == incoming.rollback


def test_order_in_a_manifest_of_the_node_gets_no_new_serial(authorities, tmp_path):
    authority, copy = authorities
    backup = Authority(shutil.copytree(authority.directory, tmp_path / "backup"))
    ordered = sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    for interval_s in (5, 6):
        sign_setting(copy, f"walk.publish_interval_s={interval_s}")
    others = [ordered, copy.load_manifest()]
    merged, warnings = sign_reconciliation(backup, others, create_newest_record(copy))
    assert merged.rollback is None
    assert any("step 3 is withdrawn" in warning for warning in warnings)


@pytest.mark.parametrize("is_original_pushed", [False, True])
def test_renumbered_order_is_kept_only_while_its_original_is_unpushed(
    authorities, is_original_pushed
):
    authority, copy = authorities
    ordered = sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    sign_reconciliation(authority, [copy.load_manifest()], create_newest_record(copy))
    if is_original_pushed:
        assert sign_reconciliation(copy, [ordered])[0].rollback == ordered.rollback
    sign_setting(copy, "walk.publish_interval_s=6")
    merged, _ = sign_reconciliation(authority, [copy.load_manifest()], create_newest_record(copy))
    assert (merged.rollback is None) == is_original_pushed


@pytest.mark.parametrize("event", ["manifest_arrival", "failover"])
def test_order_is_withdrawn_if_the_first_answer_hides_its_push(authorities, monkeypatch, event):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    signed_manifests, statuses = [copy.read_signed_manifest()], [create_status("s0", 8)]

    def list_signed_manifests(client):
        if event == "failover":
            statuses.append(create_status("s1", 1))
        return list(signed_manifests)

    def advance_time(duration_s):
        if event == "manifest_arrival":
            signed_manifests.append(authority.read_signed_manifest())

    patch_node(monkeypatch, copy, create_ledger(copy))
    monkeypatch.setattr(Client, "list_signed_manifests", list_signed_manifests)
    monkeypatch.setattr(Client, "get_status", lambda _: statuses[-1])
    monkeypatch.setattr("time.sleep", advance_time)
    run_command("consortium", "reconcile", "--authority", authority.directory)
    assert authority.load_manifest().rollback is None


def test_renumbered_order_is_not_adopted_by_a_copy_that_had_its_original(authorities):
    authority, copy = authorities
    earlier = sign_edit(authority, changes.set_settings, ["walk.publish_interval_s=5"])
    ordered = sign_edit(copy, changes.order_rollback, FIRST_VERSION)
    assert sign_reconciliation(authority, [ordered])[0].rollback == ordered.rollback
    sign_edit(authority, changes.order_rollback, None)
    sign_setting(copy, "walk.publish_interval_s=6")
    renumbered, _ = sign_reconciliation(copy, [earlier], create_newest_record(authority))
    assert renumbered.rollback.serial == renumbered.serial
    merged, warnings = sign_reconciliation(authority, [renumbered])
    assert merged.rollback is None
    assert any("step 3 is withdrawn" in warning for warning in warnings)


def test_rollback_that_both_copies_ordered_gets_no_new_serial(authorities):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    incoming = sign_edit(copy, changes.order_rollback, FIRST_VERSION)
    merged, warnings = sign_reconciliation(authority, [incoming], create_newest_record(copy))
    assert merged.rollback is None
    assert any("step 3 is withdrawn" in warning for warning in warnings)


@pytest.mark.parametrize("target_index", [0, 1, 2, None])
@pytest.mark.parametrize("missing_slots", [range(0), range(15), range(10, 11), range(15, 25)])
def test_finished_rollback_that_no_manifest_shows_is_not_repeated(
    authorities, monkeypatch, target_index, missing_slots
):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    versions = [FIRST_VERSION if index == target_index else SECOND_VERSION for index in range(3)]
    orders = [sign_edit(copy, changes.order_rollback, version).rollback for version in versions]
    sign_edit(copy, changes.order_rollback, None)
    records = [item for item in create_ledger(copy, *orders) if item.slot not in missing_slots]
    patch_node(monkeypatch, copy, records)
    is_kept = target_index is None and not missing_slots
    assert reconcile_order(authority) == (Rollback(7, FIRST_VERSION) if is_kept else None)


@pytest.mark.parametrize("is_canceled", [False, True])
def test_own_order_is_withdrawn_while_another_can_commit(authorities, monkeypatch, is_canceled):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_edit(copy, changes.order_rollback, SECOND_VERSION)
    patch_node(monkeypatch, copy, create_ledger(copy))
    if is_canceled:
        sign_edit(copy, changes.order_rollback, None)
    assert reconcile_order(authority) is None


def test_own_order_is_withdrawn_if_the_ledger_is_unreadable(authorities, monkeypatch):
    authority, copy = authorities
    sign_edit(authority, changes.order_rollback, FIRST_VERSION)
    sign_setting(copy, "walk.publish_interval_s=5")
    patch_node(monkeypatch, copy, create_ledger(copy))
    monkeypatch.setattr(Client, "read_ledger", Mock(side_effect=ParallaxError("damaged row")))
    assert reconcile_order(authority) is None


def test_canceled_order_is_not_revived(authorities):
    authority, copy = authorities
    sign_reconciliation(copy, [sign_edit(authority, changes.order_rollback, FIRST_VERSION)])
    sign_setting(authority, "walk.publish_interval_s=5")
    canceled = sign_edit(copy, changes.order_rollback, None)
    assert sign_reconciliation(authority, [canceled])[0].rollback is None


def test_two_recoveries_of_one_generation_are_fenced(authorities):
    parents = []
    for slot, authority in enumerate(authorities, 5):
        manifest = replace(authority.load_manifest(), generation=1)
        record = manifest.genesis.replace_fields(kind=Kind.RECOVER, generation=1, slot=slot)
        parents.append(
            authority.sign_successor(changes.start_generation(manifest, Entry(record, b"")))
        )
    merged, warnings = sign_reconciliation(authorities[0], parents)
    assert (merged.generation, merged.recovery) == (2, parents[0].recovery)
    assert any("parallax recover" in warning for warning in warnings)
    with pytest.raises(ConfigurationError, match="replaces the recovery record"):
        check_successor(parents[1], replace(merged, generation=1))


def sign_recoveries(authorities, generations):
    parents = []
    for generation, authority in zip(generations, authorities, strict=True):
        manifest = replace(authority.load_manifest(), generation=generation)
        record = manifest.genesis.replace_fields(kind=Kind.RECOVER, generation=generation, slot=5)
        parents.append(
            authority.sign_successor(changes.start_generation(manifest, Entry(record, b"")))
        )
    return parents


@pytest.mark.parametrize("generations", [(1, 2), (2, 1)])
def test_unrelated_recoveries_of_different_generations_are_fenced(authorities, generations):
    parents = sign_recoveries(authorities, generations)
    merged, warnings = sign_reconciliation(authorities[0], parents)
    assert merged.generation == 3
    assert any("parallax recover" in warning for warning in warnings)


def test_history_of_the_copy_with_fewer_recoveries_is_kept(authorities):
    parents = sign_recoveries(authorities, (1, 2))
    merged, _ = sign_reconciliation(authorities[0], parents)
    assert merged.recovery == parents[0].recovery
    assert list(merged.conflicting_recoveries) == parents[1].recovery_histories


@pytest.mark.parametrize("ordering_index", [0, 1])
def test_order_of_one_copy_is_withdrawn_if_both_recovered(authorities, ordering_index):
    sign_recoveries(authorities, (1, 2))
    sign_edit(authorities[ordering_index], changes.order_rollback, FIRST_VERSION)
    merged, warnings = sign_reconciliation(authorities[0], [authorities[1].load_manifest()])
    assert merged.rollback is None
    assert any("step 3 is withdrawn" in warning for warning in warnings)


@pytest.mark.parametrize(("recovering_index", "is_kept"), [(0, False), (1, True)])
def test_incoming_order_is_kept_only_with_its_ledger(authorities, recovering_index, is_kept):
    sign_setting(authorities[0], "walk.publish_interval_s=5")
    sign_recoveries([authorities[recovering_index]], [1])
    incoming = sign_edit(authorities[1], changes.order_rollback, FIRST_VERSION)
    merged, warnings = sign_reconciliation(authorities[0], [incoming])
    assert merged.rollback == (incoming.rollback if is_kept else None)
    assert any("step 3 is withdrawn" in warning for warning in warnings) != is_kept


def sign_random_edit(authority, generator):
    manifest = authority.load_manifest()
    first, second = generator.sample(sorted(list_member_ids(manifest)), 2)
    site_id, key = generator.choice("xyz"), generator.randbytes(32)
    address = generator.choice([None, f"{site_id}:1"])
    edits = [
        lambda: changes.add_site(manifest, Site(site_id, "r0", (key,), address), [first]),
        lambda: changes.remove_site(manifest, first),
        lambda: changes.append_public_key(manifest, first, key),
        lambda: changes.update_site(manifest, first, address=address),
        lambda: changes.set_link(manifest, first, second),
        lambda: changes.remove_link(manifest, first, second),
    ]
    try:
        changed = generator.choices(edits, [3, 1, 1, 3, 1, 6])[0]()
        check_manifest(manifest, changed)
    except ConfigurationError:
        return
    authority.sign_successor(changed)


@pytest.mark.parametrize("seed", range(12))
def test_random_histories_merge(authorities, seed):
    generator = random.Random(seed)
    for authority in authorities * 14:
        sign_random_edit(authority, generator)
    parents = [authority.load_manifest() for authority in authorities]
    removed_ids = {site.site_id for parent in parents for site in parent.sites if site.removed}
    expected_ids = set().union(*map(list_member_ids, parents)) - removed_ids
    results = [sign_reconciliation(authority, parents)[0] for authority in authorities]
    results.append(sign_reconciliation(authorities[0], results)[0])
    for merged in results:
        for parent in parents:
            check_successor(parent, merged)
        assert list_member_ids(merged) == expected_ids
        assert not check_topology(merged.sites, merged.links).errors
