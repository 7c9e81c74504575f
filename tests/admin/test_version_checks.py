"""What `push` refuses in a withdrawal, a retention or an import."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.admin.changes import order_rollback
from parallax_walk.admin.version_checks import check_version_orders
from parallax_walk.admin.versions import retain_version, withdraw_version
from parallax_walk.config.governance import VersionOrder
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Kind
from parallax_walk.protocol.versions import Version
from parallax_walk.serving.wire import VersionsBody
from parallax_walk.status import VersionStatus
from tests.admin.consortia import create_consortium


def create_hash(step):
    return bytes([step]) * 32


class Node:
    """Every tenth step is published, and a recovery skips 50. The ledger starts in slot 15."""

    def __init__(self, genesis):
        steps = [*range(15, 45), *range(60, 75)]
        self.records = [
            genesis.replace_fields(
                slot=slot,
                step=step,
                kind=Kind.RECOVER if step == 60 else Kind.UPDATE,
                published=Version(step // 10 * 10, create_hash(step // 10 * 10), 0),
            )
            for slot, step in enumerate(steps, 15)
        ]

    def fetch_versions(self, min_step):
        data = [VersionStatus(step, create_hash(step).hex(), None, False) for step in (60, 70)]
        return VersionsBody(data, withdrawn_hashes=[create_hash(99).hex()])

    def get_status(self):
        return SimpleNamespace(slot=self.records[-1].slot)

    def read_ledger(self, first_slot, limit):
        return [record for record in self.records if record.slot >= first_slot][:limit]


@pytest.fixture(scope="module")
def manifest(tmp_path_factory):
    return create_consortium(tmp_path_factory.mktemp("consortium")).load_manifest()


@pytest.mark.parametrize("edit_manifest", [withdraw_version, retain_version])
@pytest.mark.parametrize(
    ("step", "hash_step", "problem"),
    [
        *((step, step, None) for step in (5, 10, 30, 50, 60, 80)),
        (60, 61, "that step has the weights 3c3c"),
        (60, 70, "that step has the weights 3c3c"),
        (30, 31, "that step has the weights 1e1e"),
        (600, 60, "only as step 60"),
    ],
)
def test_order_is_refused_only_if_the_node_contradicts_it(
    manifest, edit_manifest, step, hash_step, problem
):
    node = Node(manifest.genesis)
    changed = edit_manifest(manifest, VersionOrder(step, create_hash(hash_step)))
    if problem is None:
        check_version_orders(node, manifest, changed)
    else:
        with pytest.raises(ConfigurationError, match=problem):
            check_version_orders(node, manifest, changed)
    check_version_orders(node, changed, replace(changed, name="renamed"))


@pytest.mark.parametrize(
    ("pushed", "replacement", "is_accepted"),
    [
        ((30, 31), (30, 30), True),
        ((31, 30), (30, 30), True),
        ((30, 30), (40, 40), False),
        ((10, 10), (10, 11), False),
    ],
)
def test_pushed_withdrawal_is_replaced_only_if_it_was_mistyped(
    manifest, pushed, replacement, is_accepted
):
    current, changed = (
        withdraw_version(manifest, VersionOrder(step, create_hash(hash_step)))
        for step, hash_step in (pushed, replacement)
    )
    with nullcontext() if is_accepted else pytest.raises(ConfigurationError, match="in force"):
        check_version_orders(Node(manifest.genesis), current, changed)


def test_unpublished_step_can_be_withdrawn_and_not_retained(manifest):
    node, order = Node(manifest.genesis), VersionOrder(33, create_hash(33))
    check_version_orders(node, manifest, withdraw_version(manifest, order))
    with pytest.raises(ConfigurationError, match="never published"):
        check_version_orders(node, manifest, retain_version(manifest, order))


def test_order_for_another_hash_of_withdrawn_weights_is_refused(manifest):
    changed = order_rollback(manifest, Version(70, create_hash(99), 0))
    with pytest.raises(ConfigurationError, match="weights are withdrawn"):
        check_version_orders(Node(manifest.genesis), manifest, changed)
