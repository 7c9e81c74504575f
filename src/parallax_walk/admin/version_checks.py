"""What `push` checks about the steps and hashes in new withdrawals and retentions."""

from bisect import bisect_left
from contextlib import suppress

from parallax_walk.config.governance import VersionOrder
from parallax_walk.config.manifest import Manifest
from parallax_walk.config.recovery_histories import get_active_order
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.serving.client import Client
from parallax_walk.status import VersionStatus

_ADVICE_TEMPLATES = {
    "withdraw": (
        "sign `parallax consortium withdraw {step}` again with the right hash, or withdraw the "
        "right step with `--replace {step}`"
    ),
    "retain": "sign `parallax consortium release {step}`, then retain the right step and hash",
}


def check_version_orders(client: Client, current: Manifest, manifest: Manifest) -> None:
    """Raise ConfigurationError if `manifest` adds a contradicted order, or drops a withdrawal."""
    hashes = {item.weights_hash for item in manifest.withdrawn_versions}
    dropped = [item for item in current.withdrawn_versions if item.weights_hash not in hashes]
    withdrawn = [x for x in manifest.withdrawn_versions if x not in current.withdrawn_versions]
    retained = [x for x in manifest.retained_versions if x not in current.retained_versions]
    rollback = get_active_order(manifest) if manifest.rollback != current.rollback else None
    if not (withdrawn or retained or rollback or dropped):
        return
    body = client.fetch_versions(0)
    if rollback and rollback.version.weights_hash.hex() in body.withdrawn_hashes:
        raise ConfigurationError(
            f"manifest {manifest.serial} orders {rollback.describe_order()}, whose weights are "
            "withdrawn; sign `parallax consortium rollback --cancel`"
        )
    for command, orders in (("withdraw", withdrawn), ("retain", retained)):
        for order in orders:
            if problem := _find_contradiction(client, body.data, order, command == "withdraw"):
                advice = _ADVICE_TEMPLATES[command].format(step=order.step)
                raise ConfigurationError(
                    f"manifest {manifest.serial} {command}s step {order.step} with weights "
                    f"{order.weights_hash.hex()}, but {problem}; {advice}"
                )
    steps = {item.step for item in manifest.withdrawn_versions}
    for order in dropped:
        # Only a hash that is shown to be mistyped may be replaced.
        if not (order.step in steps and _find_contradiction(client, body.data, order, True)):
            raise ConfigurationError(
                f"manifest {manifest.serial} lacks a withdrawal that is in force; sign `parallax "
                f"consortium withdraw {order.step} --weights-hash {order.weights_hash.hex()}`"
            )


def _find_contradiction(
    client: Client, versions: list[VersionStatus], order: VersionOrder, may_be_unpublished: bool
) -> str | None:
    hashes, weights_hash = {v.step: v.weights_hash for v in versions}, order.weights_hash.hex()
    if order.step not in hashes and (record := _find_publication(client, order.step)):
        if record.published.step == order.step:
            hashes[order.step] = record.published.weights_hash.hex()
        elif record.kind is not Kind.RECOVER and not may_be_unpublished:
            return "that step was never published"
    if order.step in hashes:
        is_equal = hashes[order.step] == weights_hash
        return None if is_equal else f"that step has the weights {hashes[order.step]}"
    step = next((step for step, item in hashes.items() if item == weights_hash), None)
    return None if step is None else f"the node knows those weights only as step {step}"


def _find_publication(client: Client, step: int) -> Record | None:
    """Return the first record that publishes `step` or a later one.

    Return None if the node's ledger lacks that record or its parent.
    """

    def has_reached_step(slot: int) -> bool:
        return all(item.published.step >= step for item in client.read_ledger(slot, 1))

    # An unreadable row counts as missing.
    with suppress(ParallaxError):
        # `published.step` never decreases along the ledger.
        slot = bisect_left(range(client.get_status().slot + 1), True, 1, key=has_reached_step)
        records = client.read_ledger(slot - 1, 2)
        if [item.slot for item in records] == [slot - 1, slot]:
            return records[1]
    return None
