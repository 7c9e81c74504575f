"""`reconcile` keeps a rollback or import only if the ledger will carry it out."""

from itertools import product

import pytest

from parallax_walk.admin import changes
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.admin.versions import withdraw_version
from parallax_walk.config.governance import VersionOrder
from parallax_walk.protocol.versions import Version
from tests.admin.test_manifest_conflicts import sign_setting
from tests.admin.test_reconciliation import create_ledger, sign_edit
from tests.admin.test_start_run import sign_run

OLD_VERSION, NEW_VERSION = Version(3, b"a" * 32, 0), Version(7, b"b" * 32, 0)


def sign_settings(authority, count):
    for index in range(count):
        sign_setting(authority, f"walk.publish_interval_s={5 + index}")


def is_carried_out(merged, rollback_serial):
    """Return whether the order is pending after the run's start, which follows that serial."""
    return merged.rollback.serial > max(merged.run.serial, rollback_serial + 1)


@pytest.mark.parametrize(
    ("own_count", "other_count", "is_done"), list(product(range(2), range(4), (False, True)))
)
def test_own_order_is_never_skipped_by_the_start_of_its_run(
    authorities, own_count, other_count, is_done
):
    authority, copy = authorities
    sign_settings(copy, other_count)
    other = sign_edit(copy, changes.order_rollback, OLD_VERSION)
    sign_settings(authority, own_count)
    sign_run(authority, "second")
    sign_edit(authority, changes.order_rollback, NEW_VERSION)
    record = create_ledger(copy, *[other.rollback] * is_done)[-1]
    merged, warnings = sign_reconciliation(authority, [other], record)
    if merged.rollback is None:
        assert any("step 7 is withdrawn" in warning for warning in warnings)
    else:
        assert is_carried_out(merged, other.rollback.serial)
    if is_done and other_count <= own_count:
        assert merged.rollback is not None


@pytest.mark.parametrize(("setting_count", "is_kept"), [(0, False), (1, True)])
def test_incoming_order_is_kept_only_above_the_start_of_its_run(
    authorities, setting_count, is_kept
):
    authority, copy = authorities
    canceled = sign_edit(authority, changes.order_rollback, OLD_VERSION).rollback
    sign_edit(authority, changes.order_rollback, None)
    sign_settings(copy, setting_count)
    sign_run(copy, "second")
    incoming = sign_edit(copy, changes.order_rollback, NEW_VERSION)
    assert is_carried_out(incoming, canceled.serial) == is_kept
    merged, _ = sign_reconciliation(authority, [incoming])
    assert (merged.rollback is not None) == is_kept


@pytest.mark.parametrize("ordering_index", [0, 1])
@pytest.mark.parametrize("change", ["run", "withdrawal"])
def test_order_that_the_other_copy_made_void_is_withdrawn(authorities, ordering_index, change):
    authority, copy = authorities
    sign_settings(authorities[ordering_index], 3)
    sign_edit(authorities[ordering_index], changes.order_rollback, NEW_VERSION)
    other = authorities[1 - ordering_index]
    if change == "run":
        sign_run(other, "second")
    else:
        sign_edit(other, withdraw_version, VersionOrder(7, NEW_VERSION.weights_hash))
    record = create_ledger(copy)[-1]
    merged, warnings = sign_reconciliation(authority, [copy.load_manifest()], record)
    assert merged.rollback is None
    assert any("step 7 is withdrawn, because its weights" in warning for warning in warnings)
