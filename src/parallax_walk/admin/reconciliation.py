"""Merges the manifests that two copies of the authority directory signed."""

from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from parallax_walk.admin import RetiredKeyAction
from parallax_walk.admin.authority import Authority
from parallax_walk.admin.change_validation import check_manifest
from parallax_walk.admin.changes import format_assignments, get_settings, revoke_certificates
from parallax_walk.admin.membership_merge import (
    get_sites_by_id,
    has_same_description,
    merge_links,
    merge_sites,
)
from parallax_walk.admin.retired_manifests import describe_changes, retire_added_indexes
from parallax_walk.admin.runs import merge_runs
from parallax_walk.admin.versions import is_order_void, merge_version_orders
from parallax_walk.config.manifest import Manifest, RecoveryHistory, Rollback
from parallax_walk.config.manifest_certificates import (
    has_other_ca,
    is_signer_retired,
    merge_certificates,
)
from parallax_walk.config.manifest_lineage import check_successor, is_descendant
from parallax_walk.config.recovery_histories import set_histories
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Record


def sign_reconciliation(
    authority: Authority,
    others: Sequence[Manifest],
    newest_record: Record | None = None,
    retired_key_action: RetiredKeyAction | None = None,
) -> tuple[Manifest, list[str]]:
    """Sign a descendant of `others`. Return it, and a warning for each change that it undoes.

    Pass `newest_record` only if `others` are all manifests of a node that reaches every member,
    and its ledger up to that record never restored the target of this directory's order.
    Without `retired_key_action`, a change that only a retired CA key has signed is an error.
    """
    kept = merged = authority.load_manifest()
    conflicting = [
        other
        for other in sorted(others, key=lambda manifest: manifest.serial)
        if other.identifier != merged.identifier and not is_descendant(merged, other)
    ]
    if not conflicting:
        raise ConfigurationError(
            f"manifest {merged.serial} already replaces these; push it, or pass the file of a "
            "manifest that no node has accepted"
        )
    new_serial = None
    if newest_record is not None and len(conflicting) == len(others):
        new_serial = _choose_order_serial(authority, others, newest_record)
    warnings: list[str] = []
    retired = [item for item in conflicting if is_signer_retired(item, merged)]
    if retired_key_action is None:
        _check_no_retired_changes(authority, retired)
    discarded = retired if retired_key_action is RetiredKeyAction.DISCARD else []
    conflicting = [item for item in conflicting if item not in discarded]
    for incoming in conflicting:
        kept, base = merged, authority.find_ancestor(incoming)
        revoked_ids = {*_list_revoked_ids(authority, kept), *_list_revoked_ids(authority, incoming)}
        # A copy that is merely out of date has no changes of its own to keep.
        is_ahead = is_descendant(incoming, kept) and incoming not in retired
        if is_ahead and kept in (base, *conflicting):
            merged = incoming
        else:
            merged = merge_manifests(kept, incoming, base)
            # A revocation is meant for the site, so it covers keys that its copy did not know.
            for site_id in sorted(revoked_ids - _list_revoked_ids(authority, base)):
                merged = revoke_certificates(
                    merged, (), get_sites_by_id(merged)[site_id].public_keys
                )
            order = _merge_orders(kept, incoming, base, merged, new_serial)
            is_adopted = order == incoming.rollback != kept.rollback
            if order and is_adopted and _has_ordered_target(authority, order, base):
                order = None
            if order and is_order_void(merged, order):
                order = None
            if order is None or order.serial != new_serial:
                # Any order that `merged` has from now on is one of `others`.
                new_serial = None
            merged = replace(merged, rollback=order)
            warnings += _describe_order(kept, merged, is_unpushed=new_serial is not None)
            if incoming.rollback != (base and base.rollback):
                warnings += _describe_order(incoming, merged)
            if kept.runs.keys() != incoming.runs.keys():
                warnings.append(
                    f"the copies have different runs; the walk goes on with run "
                    f"{len(merged.runs)}, on {merged.model.name}, and its training settings"
                )
            if merged.conflicting_recoveries:
                warnings.append(
                    "each copy signed its own recovery, so the walk stays stopped after the push; "
                    "then run `parallax recover` with the --url of a site whose history you keep"
                )
            if has_other_ca(kept, incoming):
                warnings.append(
                    f"each copy rotated the CA, so a site that has manifest {incoming.serial} "
                    "refuses this one; give it the new manifest.json, its certificate and an "
                    "empty state directory"
                )
            for parent in (kept, incoming):
                warnings += _describe_moved_sites(merged, parent)
        for site_id in sorted(revoked_ids):
            is_revoked = site_id in _list_revoked_ids(authority, merged)
            if not get_sites_by_id(merged)[site_id].removed:
                warnings.append(
                    f"{site_id} stays revoked until `parallax consortium renew --request`"
                    if is_revoked
                    else f"{site_id} got a new key after its revocation, and is not locked out"
                )
    warnings += [
        warning for incoming in conflicting for warning in _describe_undone(merged, incoming)
    ]
    for item in discarded:
        merged = retire_added_indexes(merged, item)
    warnings += (_describe_discarded(merged, item) for item in discarded)
    # The settings were checked when one of the copies signed them.
    warnings += check_manifest(
        replace(kept, **msgspec.structs.asdict(get_settings(merged))), merged
    )
    return authority.sign_successor(merged, conflicting, discarded), list(dict.fromkeys(warnings))


def _check_no_retired_changes(authority: Authority, retired: Sequence[Manifest]) -> None:
    kept = authority.load_manifest()
    for other in retired:
        base = authority.find_ancestor(other)
        merged = merge_manifests(kept, other, base)
        merged = replace(merged, rollback=_merge_orders(kept, other, base, merged, None))
        # The withdrawal of this copy's order is the safe result of any conflict.
        merged = replace(merged, rollback=merged.rollback or kept.rollback)
        if changes := list(describe_changes(kept, merged)):
            raise ConfigurationError(
                f"manifest {other.identifier} is signed by a CA key that this copy has replaced "
                f"with `rotate-ca`, and it {', '.join(changes)}. Nothing was signed. If you made "
                "these changes yourself, pass --retired-key accept. Otherwise the old key is in "
                "other hands: pass --retired-key discard"
            )


def _describe_discarded(merged: Manifest, discarded: Manifest) -> str:
    warning = f"every change of manifest {discarded.identifier} is discarded"
    serial = max(merged.serial, discarded.serial) + 1
    successor = replace(merged, serial=serial, ancestors=(discarded.identifier,))
    try:
        check_successor(discarded, successor)
    except ConfigurationError:
        warning += (
            ", so a site that has installed it refuses this one; once the walk runs at the other "
            "sites, copy that site's state directory, and give it the new manifest.json, its "
            "certificate and an empty state directory"
        )
    return warning


def _list_revoked_ids(authority: Authority, manifest: Manifest | None) -> set[str]:
    if manifest is None:
        return set()
    return {
        site.site_id
        for site in manifest.sites
        if not site.removed and authority.is_key_revoked(manifest, site)
    }


def _find_unpushed_order(authority: Authority, others: Sequence[Manifest]) -> Rollback | None:
    """Return the current order if this directory issued it, and none of `others` inherited it."""
    if (order := authority.load_manifest().rollback) is None:
        return None
    if authority.load_earlier_manifest(order.serial).rollback != order:
        return None
    for other in others:
        base = authority.find_ancestor(other)
        if base is None or base.serial >= order.serial:
            return None
        # `order` may be that of `base` under a new serial, or both copies may have signed it.
        if any(item and item.version == order.version for item in (base.rollback, other.rollback)):
            return None
    return order


def _choose_order_serial(
    authority: Authority, others: Sequence[Manifest], newest_record: Record
) -> int | None:
    """Return a serial under which the current order is carried out exactly once, if any."""
    other_serial = max(other.serial for other in others)
    order = _find_unpushed_order(authority, others)
    # Until `other_serial` is committed, an order that it canceled or replaced can still commit.
    if order is None or newest_record.manifest_serial < other_serial:
        return None
    done_serial, run_id = newest_record.rollback_serial, order.version.run.run_id
    serials = [done_serial, *(item.rollback.serial for item in others if item.rollback)]
    # The record that starts a run raises `rollback_serial` too, by at least one.
    serials += [
        max(item.run.serial, max(serials) + 1)
        for item in others
        if item.run.run_id not in (run_id, newest_record.run.run_id)
    ]
    start_count = int(run_id != newest_record.run.run_id)
    serial = order.serial
    # Under a higher one, a site whose manifest has not arrived can carry it out, and a second
    # serial could repeat it.
    if serial <= done_serial + start_count:
        serial = max(authority.load_manifest().serial, other_serial) + 1
    return serial if serial > max(serials) + start_count else None


def _has_ordered_target(authority: Authority, order: Rollback, base: Manifest | None) -> bool:
    """Return whether `order` may renumber one in this directory's manifests from `base` on."""
    serials = range(base.serial if base else 1, authority.load_manifest().serial + 1)
    earlier_orders = (authority.load_earlier_manifest(serial).rollback for serial in serials)
    return any(item and item != order and item.version == order.version for item in earlier_orders)


def _merge_orders(
    kept: Manifest,
    incoming: Manifest,
    base: Manifest | None,
    merged: Manifest,
    new_serial: int | None,
) -> Rollback | None:
    """Return an order only if the ledger is certain to carry it out exactly once.

    The ledger treats each order up to the serial of its last rollback as carried out. An order that
    only `kept` has gets `new_serial`, or is withdrawn if that is None.
    """
    order = incoming.rollback
    if order == kept.rollback:
        return order
    if kept.rollback != (base and base.rollback):
        # A recovery may have followed a restore that erased the order and its record.
        has_same_ledger = kept.recovery_histories == incoming.recovery_histories
        if kept.rollback is None or new_serial is None or not has_same_ledger:
            return None
        return replace(kept.rollback, serial=new_serial)
    if order is None:
        return None
    # A canceled order of `kept` may have been carried out under a serial that is at least as high.
    # The start of a run of `incoming` then raises the ledger's serial once more.
    start_count = int(incoming.run.run_id not in kept.runs)
    may_be_skipped = kept.rollback is None and kept.serial + start_count > order.serial
    # A ledger that a recovery in `merged` abandons cannot show that it has carried out `order`.
    may_be_repeated = incoming.recovery_histories != merged.recovery_histories
    return None if may_be_skipped or may_be_repeated else order


def _describe_order(parent: Manifest, merged: Manifest, is_unpushed: bool = False) -> Iterator[str]:
    if (order := parent.rollback) is None or (order == merged.rollback and not is_unpushed):
        return
    if merged.rollback is not None and merged.rollback.version == order.version:
        yield f"the order for {order.describe_order()} is kept; `rollback --cancel` withdraws it"
    elif is_order_void(merged, order):
        yield (
            f"the order for {order.describe_order()} is withdrawn, because its weights are "
            f"withdrawn or are not for run {len(merged.runs)}"
        )
    elif merged.rollback is not None:
        yield (
            f"the order for {order.describe_order()} is withdrawn, unless it was carried out, "
            f"because that for {merged.rollback.describe_order()} replaces it"
        )
    else:
        yield (
            f"the order for {order.describe_order()} is withdrawn, because it may have been "
            "carried out or canceled; if `parallax versions` shows that you still need it, order "
            "it again"
        )


def _describe_undone(merged: Manifest, incoming: Manifest) -> Iterator[str]:
    kept_settings, incoming_settings = (
        list(format_assignments(msgspec.to_builtins(get_settings(item))))
        for item in (merged, incoming)
    )
    for setting in incoming_settings:
        if setting not in kept_settings:
            yield f"{setting} of manifest {incoming.identifier} is dropped"
    sites = get_sites_by_id(merged)
    for site_id, other in get_sites_by_id(incoming).items():
        if (site := sites.get(site_id)) is None or site.removed:
            continue
        if not has_same_description(site, other):
            yield f"manifest {incoming.identifier} describes {site_id} differently"
        if site.public_keys[-1] != other.public_keys[-1]:
            yield f"{site_id} must use the newest key that this copy certified"
    for name in ("links", "evaluation_texts", "rollback"):
        if getattr(merged, name) != getattr(incoming, name):
            yield f"manifest {incoming.identifier} differs in its {name.replace('_', ' ')}"


def _describe_moved_sites(merged: Manifest, parent: Manifest) -> Iterator[str]:
    for old, new in zip(parent.sites, merged.sites, strict=False):
        if old.site_id != new.site_id and not old.removed:
            yield f"{old.site_id} gets a new index, so restart its node after the push"


def merge_manifests(kept: Manifest, incoming: Manifest, base: Manifest | None = None) -> Manifest:
    """Return `kept` with the changes of `incoming` that no later manifest may undo.

    Those are revocations, removals, keys, added sites, runs, pinned files and recoveries. Settings
    stay as in `kept`. `base` is the newest manifest from which both descend.
    """
    sites = merge_sites(kept, incoming, base)
    links = merge_links(kept, incoming, sites)
    histories = _merge_histories(kept, incoming, base)
    generation = max(kept.generation, incoming.generation)
    if len(histories) > 1:
        # Each fenced site keeps its own history until the next recovery has chosen one.
        generation = max(generation, kept.started_generation + 1, incoming.started_generation + 1)
    merged = replace(
        revoke_certificates(
            merge_runs(kept, incoming),
            incoming.revoked_certificate_serials,
            incoming.revoked_public_keys,
        ),
        sites=sites,
        links=links,
        generation=generation,
        protocol_level=max(kept.protocol_level, incoming.protocol_level),
    )
    others = () if is_signer_retired(incoming, kept) else incoming.certificates
    merged = replace(merged, certificates=merge_certificates(merged, others))
    return set_histories(merge_version_orders(merged, incoming, base), histories)


def _merge_histories(
    kept: Manifest, incoming: Manifest, base: Manifest | None
) -> list[RecoveryHistory]:
    """Return the histories of both, except those of `base` that either has since replaced."""
    for older, newer in ((kept, incoming), (incoming, kept)):
        if older.identifier in newer.ancestors:
            return newer.recovery_histories
    own, other = kept.recovery_histories, incoming.recovery_histories
    replaced = set(base.recovery_histories if base else ()) - (set(own) & set(other))
    return [item for item in dict.fromkeys([*own, *other]) if item not in replaced]
