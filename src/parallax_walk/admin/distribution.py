"""Hands a signed manifest to one node, and follows its spread through that node's API."""

import time
from bisect import bisect_left
from contextlib import suppress
from datetime import UTC, datetime

import msgspec
from cryptography import x509

from parallax_walk.admin.member_lists import check_member_lists
from parallax_walk.admin.topology import list_disconnected_sites
from parallax_walk.admin.version_checks import check_version_orders
from parallax_walk.config.keys import get_common_name
from parallax_walk.config.manifest import Manifest, Rollback
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.recovery_histories import get_active_order
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.protocol.forks import has_same_election
from parallax_walk.protocol.quorums import get_witness_quorum_size
from parallax_walk.protocol.records import Kind, Record, get_quorum_size
from parallax_walk.serving.client import Client
from parallax_walk.status import NodeStatus, RecoveryPlan, SiteStatus, VersionStatus
from parallax_walk.waiting import poll_condition

POLL_INTERVAL_S = 0.25
# A site counts as reachable before its manifest has arrived.
MANIFEST_PROPAGATION_S = 5.0


class Coverage(msgspec.Struct, frozen=True):
    """Which members have stored manifest `serial` or a later one."""

    serial: int
    member_count: int
    updated_count: int
    pending_sites: list[str]
    unreachable_sites: list[str]


def fetch_manifest(client: Client) -> Manifest:
    return decode_unverified_manifest(client.get_signed_manifest())


def collect_manifests(client: Client, order: Rollback) -> tuple[list[bytes], Record | None]:
    """Return the node's signed manifests and its newest record.

    The record is None if a member's manifest may not have arrived, or if the ledger up to that
    record may have restored the target of `order`.
    """
    first = client.get_status()
    time.sleep(MANIFEST_PROPAGATION_S)
    signed_manifests, last = client.list_signed_manifests(), client.get_status()
    covers_all_sites = first.site_id == last.site_id and all(
        status.is_caught_up and status.reachable_count == status.member_count
        for status in (first, last)
    )
    if covers_all_sites:
        # An unreadable row counts as missing, and that of `last.slot` may not be stored yet.
        with suppress(ParallaxError):
            records = client.read_ledger(first.slot, last.slot - first.slot + 1)
            if records and not _may_have_restored_target(client, order, records[-1]):
                return signed_manifests, records[-1]
    return signed_manifests, None


def _may_have_restored_target(client: Client, order: Rollback, newest: Record) -> bool:
    """Return False only if the node stores every rollback up to `newest`, with other weights."""

    def read_rollback_serial(slot: int) -> int:
        return (client.read_ledger(slot, 1) or [newest])[0].rollback_serial

    record = newest
    while record.rollback_serial:
        # `rollback_serial` never decreases along the ledger.
        slot = bisect_left(range(record.slot), record.rollback_serial, 1, key=read_rollback_serial)
        records = client.read_ledger(slot - 1, 2)
        if [item.slot for item in records] != [slot - 1, slot]:
            return True
        record, rollback = records
        if rollback.kind != Kind.ROLLBACK or rollback.weights_hash == order.version.weights_hash:
            return True
    return False


def is_recovery_pending(manifest: Manifest) -> bool:
    """Return True if `manifest` fences a generation and has not started the next one."""
    return manifest.generation > manifest.started_generation


def has_newer_weights(plan: RecoveryPlan, manifest: Manifest) -> bool:
    """Return whether `plan` keeps more than the plan that `manifest` signs for its generation.

    Raise ConfigurationError if they keep different histories. Every successor of `manifest`
    carries its choice, so a replacement would delete the weights of `plan`.
    """
    record = plan.entry.record
    if manifest.recovery is None or is_recovery_pending(manifest):
        return False
    signed = manifest.recovery.record
    if record.generation != signed.generation or not (record.recovery and signed.recovery):
        return False
    if _has_other_history(record, signed):
        raise ConfigurationError(
            f"the recovery plan in manifest {manifest.serial} does not keep the history of the "
            "node at --url, and a signed choice of a history cannot be replaced. Carrying it out "
            "deletes that node's updates, so first copy its state directory if you may need them. "
            "Then run `parallax consortium push` at the node that made the signed plan, or with "
            "--force at any node"
        )
    is_newer = record.recovery.source_step >= signed.recovery.source_step
    # A plan of `--first-start` declares no loss, and has no proof of that.
    may_have_lost = bool(signed.recovery.loss) or signed.parent_hash == manifest.genesis.hash
    return may_have_lost and is_newer and record.weights_hash != signed.weights_hash


def _has_other_history(record: Record, signed: Record) -> bool:
    """Return whether two plans of a generation choose a history, and not provably the same."""
    details, signed_details = record.recovery, signed.recovery
    assert details is not None
    assert signed_details is not None
    parent_generation = max((item for _, item in details.earlier_recovery_ids), default=0)
    has_fork, has_signed_fork = (
        any(election.generation == parent_generation for election in item.kept_elections)
        for item in (details, signed_details)
    )
    if not (has_fork or has_signed_fork or details.reconciled_generation == record.generation):
        return False
    if details.earlier_recovery_ids != signed_details.earlier_recovery_ids:
        return True
    if has_signed_fork:
        # `signed` also abandons later elections of the history that it keeps.
        return record.election_id != signed.election_id
    # A recovery record lists the elections of its parent.
    parents = (item.replace_fields(slot=item.slot - 1) for item in (record, signed))
    return not has_same_election(*parents)


def is_plan_outdated(client: Client, current: Manifest, manifest: Manifest) -> bool:
    """Return whether the node awaits the plan in `manifest`, and now finds newer weights."""
    is_awaited = is_recovery_pending(current) and current.generation == manifest.started_generation
    is_started = is_awaited and not is_recovery_pending(manifest)
    return is_started and has_newer_weights(client.plan_recovery(), manifest)


def push_manifest(client: Client, signed: bytes, force: bool = False) -> Manifest:
    """Install `signed` on the node, unless the node has it. `force` skips the safety checks."""
    manifest, current = decode_unverified_manifest(signed), fetch_manifest(client)
    if manifest != current:
        check_successor(current, manifest)
        if not force:
            if is_plan_outdated(client, current, manifest):
                raise ConfigurationError(
                    f"sites now have newer weights than the recovery plan in manifest "
                    f"{manifest.serial}; run `parallax recover` again to replace it, or pass "
                    "--force to abandon them"
                )
            check_new_certificates(current, manifest)
            check_node_admitted(current, manifest, client.get_status().site_id)
            check_version_orders(client, current, manifest)
            check_rollback_target(current, manifest, client.list_versions())
            check_push_safety(current, manifest, client.get_status(), client.list_sites())
            check_member_lists(client, current, manifest)
        client.install_manifest(signed)
    return manifest


def check_new_certificates(current: Manifest, manifest: Manifest) -> None:
    """Raise ConfigurationError if `manifest` brings a certificate that is not valid yet."""
    for encoding in sorted(set(manifest.certificates).difference(current.certificates)):
        certificate = x509.load_der_x509_certificate(encoding)
        if (start := certificate.not_valid_before_utc) > datetime.now(UTC):
            raise ConfigurationError(
                f"the certificate of {get_common_name(certificate)} in manifest {manifest.serial} "
                f"is not valid before {start:%Y-%m-%d}; correct the clock of the authority, run "
                "`parallax consortium renew` again and push that, or correct this machine's clock"
            )


def check_node_admitted(current: Manifest, manifest: Manifest, site_id: str) -> None:
    """Raise ConfigurationError if the other sites refuse the node, so that it spreads nothing."""
    if not any(
        site.site_id == site_id and item.is_admitted(site)
        for item in (current, manifest)
        for site in item.sites
    ):
        raise ConfigurationError(f"{site_id} is revoked or removed; push at another site's node")


def check_rollback_target(
    current: Manifest, manifest: Manifest, versions: list[VersionStatus]
) -> None:
    """Raise ConfigurationError if `manifest` orders a rollback to none of `versions`."""
    order = get_active_order(manifest)
    if order is None or order == current.rollback or order.is_import:
        return
    target = order.version
    if target.weights_hash == manifest.run.weights_hash:
        return
    key = target.step, target.weights_hash.hex()
    listed = next((item for item in versions if (item.step, item.weights_hash) == key), None)
    if listed is not None and listed.run != (number := len(manifest.runs)):
        raise ConfigurationError(
            f"step {target.step} belongs to run {listed.run}, and a rollback stays within run "
            f"{number}; sign `rollback --cancel`, or export the version for `rollback --adapter`"
        )
    if listed is None:
        raise ConfigurationError(
            f"manifest {manifest.serial} orders a rollback to step {target.step} with weights "
            f"{target.weights_hash.hex()[:12]}, which this node does not store. If the sites "
            "were restored and ask for `parallax recover`, run that first. Otherwise check "
            "`parallax versions`, then sign another rollback or `rollback --cancel`"
        )


def check_push_safety(
    current: Manifest, manifest: Manifest, status: NodeStatus, sites: list[SiteStatus]
) -> None:
    """Raise ConfigurationError if installing `manifest` would stop a running walk."""
    if manifest.generation > current.generation and status.pause_reason is None:
        raise ConfigurationError(
            f"manifest {manifest.serial} stops generation {current.generation} for a recovery, "
            "but the walk is making progress; pass --force to stop it, then finish with "
            "`parallax recover`"
        )
    reachable_ids = {site.site_id for site in sites if site.is_reachable}
    pairs = zip(current.sites, manifest.sites, strict=False)
    all_removed_ids = {old.site_id for old, new in pairs if new.removed and not old.removed}
    removed_ids = reachable_ids & all_removed_ids
    live_acceptor_count = len(reachable_ids.intersection(status.acceptors))
    quorum_size = get_quorum_size(len(status.acceptors))
    member_count = sum(not site.removed for site in current.sites)
    is_isolated = live_acceptor_count < quorum_size or 2 * len(reachable_ids) <= member_count
    reach_description = (
        f"this node reaches only {len(reachable_ids)} of {member_count} members and "
        f"{live_acceptor_count} of {len(status.acceptors)} acceptors, so it cannot tell whether "
        "the walk needs them; push at another node, or start the sites that are down"
    )
    if all_removed_ids and is_isolated:
        raise ConfigurationError(
            f"manifest {manifest.serial} removes {', '.join(sorted(all_removed_ids))}, but "
            f"{reach_description}. After --force, the walk may need `parallax recover`"
        )
    # A running node loses its links with its old key. A revocation is pushed even at that cost.
    all_rekeyed_ids = {
        old.site_id
        for old, new in zip(current.sites, manifest.sites, strict=False)
        if not new.removed
        and manifest.is_admitted(old)
        and old.public_keys[-1] != new.public_keys[-1]
    }
    has_removed_link = not _list_linked_pairs(current) <= _list_linked_pairs(manifest)
    if is_isolated and (has_removed_link or len(all_rekeyed_ids) > 1):
        raise ConfigurationError(
            f"manifest {manifest.serial} removes links or replaces several keys, but "
            f"{reach_description}. Pass --force if another node has accepted this manifest; "
            "otherwise the walk may then pause"
        )
    voting_ids = reachable_ids
    # A recovery replaces the committee, whatever its voter ids are. During a manifest conflict,
    # nothing commits, so a rebooted acceptor can rejoin only after this push.
    if manifest.generation <= current.started_generation and not status.has_manifest_conflict:
        voting_ids = reachable_ids & {site.site_id for site in sites if site.can_vote}
    voting_acceptor_count = len(voting_ids.intersection(status.acceptors))
    voting_advice = ""
    if nonvoting_ids := (reachable_ids - voting_ids).intersection(status.acceptors):
        voting_advice = (
            f". The acceptors {', '.join(sorted(nonvoting_ids))} are reachable but cannot vote, as "
            "after a reboot or a disk failure; push again once their /readyz returns 200"
        )
    if all_removed_ids and voting_acceptor_count < quorum_size:
        raise ConfigurationError(
            f"manifest {manifest.serial} removes {', '.join(sorted(all_removed_ids))}, but only "
            f"{voting_acceptor_count} acceptors can vote, and a quorum is {quorum_size}. After "
            f"--force, the walk may need `parallax recover`{voting_advice}"
        )
    spare_count = max(0, voting_acceptor_count - quorum_size)
    # Acceptors rotate, so any removed site may be one by the time that the manifest arrives.
    if len(removed_ids - nonvoting_ids) > spare_count:
        remedy = (
            "push the files in the authority's manifests directory one at a time"
            if spare_count
            else "first start the sites that are down; a consortium of 4 sites has none to spare"
        )
        raise ConfigurationError(
            f"manifest {manifest.serial} removes {', '.join(sorted(removed_ids))}, but the "
            f"acceptors can lose only {spare_count} and keep their quorum; {remedy}. After "
            f"--force, the walk may need `parallax recover`{voting_advice}"
        )
    new_member_count = sum(not site.removed for site in manifest.sites)
    rekeyed_ids = reachable_ids & all_rekeyed_ids
    linked_ids = reachable_ids - rekeyed_ids
    running = [
        msgspec.structs.replace(site, removed=site.removed or site.site_id not in linked_ids)
        for site in manifest.sites
    ]
    disconnected_ids: set[str] = set()
    if manifest.links != current.links or removed_ids or rekeyed_ids:
        indexes = list_disconnected_sites(running, manifest.links)
        disconnected_ids = {running[index].site_id for index in indexes}
    lost_ids = rekeyed_ids | removed_ids | disconnected_ids
    remaining_count = len(reachable_ids - lost_ids)
    if 2 * len(reachable_ids) > member_count and 2 * remaining_count <= new_member_count:
        action = "start each added site with the file that was last pushed"
        if rekeyed_ids:
            action = f"restart each of {', '.join(sorted(rekeyed_ids))} with its new key"
        raise ConfigurationError(
            f"under manifest {manifest.serial}, only {remaining_count} of {new_member_count} "
            "members would be connected, and the walk needs a majority; push the files in the "
            f"authority's manifests directory one at a time and {action}, or start "
            "the sites that are down. After --force, the walk pauses until more sites connect"
        )
    witness_count = get_witness_quorum_size(member_count)
    if all_removed_ids and len(reachable_ids - removed_ids) < witness_count:
        raise ConfigurationError(
            f"manifest {manifest.serial} removes {', '.join(sorted(all_removed_ids))}, but "
            f"{witness_count} of the {member_count} current members must store that change, and "
            f"only {len(reachable_ids - removed_ids)} would remain; start the sites that are down, "
            "or remove those first. After --force, the walk may need `parallax recover`"
        )

    def is_quorum_lost(site_ids: set[str]) -> bool:
        remaining_acceptor_count = voting_acceptor_count - len(site_ids - nonvoting_ids)
        return remaining_acceptor_count < quorum_size <= live_acceptor_count

    # One key must be replaceable even if no acceptor can be spared, as with 3 or 4 sites.
    if len(rekeyed_ids | removed_ids) > 1 and is_quorum_lost(rekeyed_ids | removed_ids):
        raise ConfigurationError(
            f"manifest {manifest.serial} replaces the keys of {', '.join(sorted(rekeyed_ids))}, "
            f"but the acceptors can lose only {spare_count} and keep their quorum; push the files "
            "in the authority's manifests directory one at a time, and restart each site with its "
            "new key and the file that was last pushed. After --force, the walk may pause until "
            f"they have restarted{voting_advice}"
        )
    if disconnected_ids and is_quorum_lost(lost_ids):
        raise ConfigurationError(
            f"manifest {manifest.serial} also disconnects {', '.join(sorted(disconnected_ids))}, "
            f"so {len(lost_ids)} running sites become unreachable, but the acceptors can lose only "
            f"{spare_count} and keep their quorum; give the named sites another running neighbor "
            "with `parallax consortium link`, or start the sites that are down. After --force, "
            f"the walk may pause until they reconnect{voting_advice}"
        )


def _list_linked_pairs(manifest: Manifest) -> set[frozenset[str]]:
    sites = manifest.sites
    return {frozenset((sites[link.a].site_id, sites[link.b].site_id)) for link in manifest.links}


def wait_for_coverage(client: Client, manifest: Manifest, timeout_s: float) -> Coverage:
    """Return the coverage once every reachable member has `manifest`, or at the timeout."""
    poll_condition(
        lambda: not _fetch_coverage(client, manifest).pending_sites, timeout_s, POLL_INTERVAL_S
    )
    return _fetch_coverage(client, manifest)


def _fetch_coverage(client: Client, manifest: Manifest) -> Coverage:
    member_ids = {site.site_id for site in manifest.sites if not site.removed}
    members = [site for site in client.list_sites() if site.site_id in member_ids]
    outdated = [site for site in members if site.manifest_serial < manifest.serial]
    return Coverage(
        serial=manifest.serial,
        member_count=len(member_ids),
        updated_count=len(members) - len(outdated),
        pending_sites=[site.site_id for site in outdated if site.is_reachable],
        unreachable_sites=[site.site_id for site in outdated if not site.is_reachable],
    )
