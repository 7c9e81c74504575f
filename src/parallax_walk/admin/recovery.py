"""Drives a recovery from losses beyond the fault model through one node's API.

A recovery takes two signatures. The first manifest raises `generation`, which fences the old
acceptors. Once a majority of members has stored it, the node plans the first record of the new
generation, and the second manifest signs that record. An interrupted recovery continues from
the signed manifests.
"""

import time
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.changes import start_generation
from parallax_walk.admin.distribution import (
    POLL_INTERVAL_S,
    fetch_manifest,
    has_newer_weights,
    is_plan_outdated,
    is_recovery_pending,
    wait_for_coverage,
)
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ConfigurationError, ParallaxError
from parallax_walk.protocol.leases import find_unfenced_majority
from parallax_walk.protocol.quorums import get_witness_quorum_size
from parallax_walk.protocol.records import Kind
from parallax_walk.protocol.recovery import create_first_start_entry, describe_recovery
from parallax_walk.serving.client import Client
from parallax_walk.status import PauseCause, RecoveryPlan
from parallax_walk.waiting import poll_condition

# The walk has its token in these pauses, so a recovery would not end them.
OPERATOR_PAUSE_CAUSES = (
    PauseCause.AWAITS_IMPORT,
    PauseCause.AWAITS_RUN,
    PauseCause.DAMAGED_VERSIONS,
    PauseCause.ORDERED,
)
IDLE_CAUSES = (*OPERATOR_PAUSE_CAUSES, PauseCause.NO_TRAINER)
# Nothing commits in these pauses, so a higher slot was learned from another site's disk.
STOPPED_CAUSES = (
    PauseCause.NEEDS_RECOVERY,
    PauseCause.NO_EVIDENCE,
    PauseCause.NO_QUORUM,
    PauseCause.NO_WEIGHTS,
)
# The time that trainers get to load their model, before an unstarted walk is reported as idle.
TRAINER_TIMEOUT_S = 60.0
# A longer first visit is reported as unfinished.
FIRST_UPDATE_TIMEOUT_S = 15.0


class RecoveryError(ParallaxError):
    """A recovery was refused, or one of its phases timed out."""


class RecoveryRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the authority signs next: the fence of `generation`, or its `plan` if that is set."""

    genesis_hash: bytes
    generation: int
    plan: RecoveryPlan | None = None
    # For the fence: the sites that it will reach, and the serial in the newest committed record.
    reachable_sites: tuple[int, ...] = ()
    committed_manifest_serial: int = 0


def check_walk_stopped(client: Client, observation_s: float) -> None:
    """Raise RecoveryError unless the walk reports a fault and commits nothing for a period."""
    manifest = fetch_manifest(client)
    if manifest.walk.paused:
        raise RecoveryError(
            "the manifest pauses the walk; run `parallax consortium resume` and push it first"
        )
    slot = client.get_status().slot

    def is_progressing() -> bool:
        nonlocal slot
        status = client.get_status()
        if status.pause_cause in STOPPED_CAUSES:
            slot = status.slot
        return status.pause_reason is None or status.slot != slot

    if poll_condition(is_progressing, observation_s, POLL_INTERVAL_S):
        message = (
            f"the walk can make progress (slot {client.get_status().slot}), so it needs no "
            "recovery; --force overrides this check"
        )
        if plan := get_signed_plan(manifest):
            message += f". The plan of generation {manifest.generation} was: {plan.explanation}"
        raise RecoveryError(message)


def check_first_start(client: Client) -> None:
    """Raise RecoveryError on any sign that the walk has run."""
    status = client.get_status()
    objection = f"the walk is at step {status.step}" if status.step else None
    if objection := objection or status.first_start_objection:
        raise RecoveryError(
            f"--first-start does not apply: {objection}; start the absent sites, which may hold "
            "saved updates, and follow `parallax status`"
        )


def get_signed_plan(manifest: Manifest) -> RecoveryPlan | None:
    """Return the plan of the newest generation that `manifest` has started."""
    if manifest.recovery is None:
        return None
    record = manifest.recovery.record
    may_have_lost = record.recovery is None or record.recovery.loss is not None
    return RecoveryPlan(manifest.recovery, may_have_lost, describe_recovery(record))


def is_recovery_unfinished(client: Client, manifest: Manifest, was_interrupted: bool) -> bool:
    """Return whether the plan in `manifest` only has to be delivered, awaited or reported."""
    if manifest.recovery is None or is_recovery_pending(manifest):
        return False
    current, status = fetch_manifest(client), client.get_status()
    if current.recovery != manifest.recovery:
        is_awaited = current.generation == manifest.generation
        return is_awaited and not is_plan_outdated(client, current, manifest)
    has_resumed = (status.generation, status.slot) > manifest.recovery.record.position
    return status.pause_cause in (None, *IDLE_CAUSES) and (was_interrupted or not has_resumed)


def list_unfenced_sites(
    committed: Manifest, newest: Manifest, fenced_sites: Iterable[int]
) -> list[int]:
    """Return the sites that can go on as a majority under a manifest from `committed` on."""
    members = {index for index, site in enumerate(committed.sites) if not site.removed}
    added_sites = range(len(committed.sites), len(newest.sites))
    return find_unfenced_majority(members, added_sites, set(fenced_sites))


def check_memberships_fenced(authority: Authority, request: RecoveryRequest) -> None:
    """Raise RecoveryError if the sites that `request` misses can continue the old generation."""
    newest = authority.load_manifest()
    committed = authority.load_earlier_manifest((request.plan or request).committed_manifest_serial)
    fenced_sites = request.plan.fenced_sites if request.plan else request.reachable_sites
    if sites := list_unfenced_sites(committed, newest, fenced_sites):
        raise RecoveryError(
            f"{', '.join(newest.sites[site].site_id for site in sites)} do not take part, and "
            f"were a majority of the members before the changes since manifest {committed.serial}, "
            "so they may still be training and serving; reconnect them and run the command "
            "again, or make sure that their nodes are stopped and pass --absent-sites-stopped"
        )


def check_majority_reachable(client: Client) -> None:
    status = client.get_status()
    # With fewer, the new generation could save nothing.
    required_count = get_witness_quorum_size(status.member_count)
    if status.reachable_count < required_count:
        raise RecoveryError(
            f"{status.site_id} reaches {status.reachable_count} of {status.member_count} members, "
            f"and a recovery needs {required_count}, a majority and a quorum; restart more nodes, "
            "with empty state directories if necessary, "
            "or use a node on the larger side of the partition"
        )


def create_fence_request(client: Client, manifest: Manifest) -> RecoveryRequest:
    """Return the request for the fence that `manifest` has pending, or else for the next one."""
    reachable_ids = {site.site_id for site in client.list_sites() if site.is_reachable}
    return RecoveryRequest(
        manifest.genesis.hash,
        manifest.generation + (not is_recovery_pending(manifest)),
        reachable_sites=tuple(
            index for index, site in enumerate(manifest.sites) if site.site_id in reachable_ids
        ),
        committed_manifest_serial=client.get_status().committed_manifest_serial,
    )


def create_request(
    client: Client, timeout_s: float, is_first_start: bool = False
) -> RecoveryRequest:
    """Return the request for the phase that follows the node's manifest."""
    manifest = fetch_manifest(client)
    if not is_recovery_pending(manifest):
        return create_fence_request(client, manifest)
    return create_plan_request(client, timeout_s, is_first_start)


def create_plan_request(
    client: Client, timeout_s: float, is_first_start: bool = False
) -> RecoveryRequest:
    """Return the request for the plan of the generation that the node's manifest has pending."""
    manifest = fetch_manifest(client)
    if not is_recovery_pending(manifest):
        raise RecoveryError(
            f"the node's manifest {manifest.serial} awaits no recovery plan; another command may "
            "have completed the recovery, so check `parallax status`"
        )
    # Every reachable site may hold the newest state, so the plan waits for all of them.
    coverage = wait_for_coverage(client, manifest, timeout_s)
    if coverage.updated_count * 2 <= coverage.member_count:
        raise RecoveryError(
            f"{coverage.updated_count} of {coverage.member_count} members have stored manifest "
            f"{manifest.serial}, and a recovery needs a majority; start more nodes and run "
            "`parallax recover` again"
        )
    plan = client.plan_recovery()
    if is_first_start:
        check_first_start(client)
        plan = replace(
            plan,
            entry=create_first_start_entry(plan.entry, manifest.genesis),
            may_have_lost_saved_updates=False,
            explanation="Starts from the initial weights. You state that the walk has never run.",
        )
    return RecoveryRequest(manifest.genesis.hash, manifest.generation, plan)


def has_same_outcome(first: RecoveryRequest, second: RecoveryRequest) -> bool:
    """Return whether two plans keep and lose the same. Their step offsets follow the clock."""

    def get_outcome(request: RecoveryRequest) -> tuple[object, ...]:
        assert request.plan is not None
        record = request.plan.entry.record
        versions = record.recovery.versions if record.recovery else ()
        return (
            request.generation,
            request.plan.explanation,
            record.parent_hash,
            record.next_acceptors,
            record.weights_hash,
            record.published.weights_hash,
            {version.weights_hash for version in versions},
        )

    return get_outcome(first) == get_outcome(second)


def check_signed_plan_current(client: Client, manifest: Manifest) -> None:
    """Raise RecoveryError if the unpushed plan in `manifest` would abandon newer weights."""
    if is_plan_outdated(client, fetch_manifest(client), manifest):
        raise RecoveryError(
            f"sites now have newer weights than the plan in manifest {manifest.serial}, so it was "
            "not pushed; run `parallax recover` again to replace it"
        )


def replace_outdated_plan(request: RecoveryRequest, manifest: Manifest) -> RecoveryRequest:
    """Return `request`, or the next fence if `manifest` has signed a plan that keeps less.

    Some site may already have the signed plan, so only another generation can replace it.
    """
    if (plan := request.plan) is None or not has_newer_weights(plan, manifest):
        return request
    return RecoveryRequest(
        request.genesis_hash,
        request.generation + 1,
        reachable_sites=plan.fenced_sites,
        committed_manifest_serial=plan.committed_manifest_serial,
    )


def sign_request(authority: Authority, request: RecoveryRequest) -> Manifest:
    """Return the manifest that fulfils `request`, signing it unless it is already signed."""
    manifest = authority.load_manifest()
    if request.genesis_hash != manifest.genesis.hash:
        raise ConfigurationError("the recovery request comes from another consortium")
    is_pending = is_recovery_pending(manifest)
    if request.plan is None:
        if request.generation == manifest.generation + 1 and not is_pending:
            return authority.sign_successor(replace(manifest, generation=request.generation))
        if request.generation == manifest.generation and is_pending:
            return manifest
    elif request.generation == manifest.generation:
        record = request.plan.entry.record
        if record.kind is not Kind.RECOVER or record.generation != manifest.generation:
            raise ConfigurationError(
                f"the plan is not a recovery record of generation {manifest.generation}"
            )
        if is_pending:
            return authority.sign_successor(start_generation(manifest, request.plan.entry))
        if manifest.recovery == request.plan.entry:
            return manifest
    raise ConfigurationError(
        f"the recovery request for generation {request.generation} does not follow manifest "
        f"{manifest.serial}, at generation {manifest.generation}; push that manifest, then run "
        "`parallax recover` again"
    )


def wait_for_resumption(client: Client, manifest: Manifest, timeout_s: float) -> str | None:
    """Wait until the new generation has committed a record after its recovery record.

    A walk that has never started commits nothing without trainers. Then return its pause reason.
    """
    if manifest.recovery is None:
        raise ValueError("the manifest has no recovery record")
    record = manifest.recovery.record
    pause_reason: str | None = None
    trainer_deadline = time.monotonic() + min(TRAINER_TIMEOUT_S, timeout_s / 2)

    def has_resumed() -> bool:
        nonlocal pause_reason
        status = client.get_status()
        position = (status.generation, status.slot)
        is_unstarted = position == record.position and not record.has_walk_started
        lacks_trainers = is_unstarted and status.pause_cause == PauseCause.NO_TRAINER
        if lacks_trainers and time.monotonic() >= trainer_deadline:
            pause_reason = status.pause_reason
        return position > record.position or pause_reason is not None

    if not poll_condition(has_resumed, timeout_s, POLL_INTERVAL_S):
        raise RecoveryError(
            f"generation {manifest.generation} is signed and pushed, but committed nothing in "
            f"{timeout_s:g} s; `parallax status` shows why"
        )
    return pause_reason


def wait_for_first_update(client: Client, manifest: Manifest, timeout_s: float) -> bool:
    """Return whether the new generation has an update. It commits records without trainers too."""
    assert manifest.recovery is not None
    recovered_step = manifest.recovery.record.step

    def is_decided() -> bool:
        status = client.get_status()
        return status.step > recovered_step or status.pause_cause in OPERATOR_PAUSE_CAUSES

    poll_condition(is_decided, min(FIRST_UPDATE_TIMEOUT_S, timeout_s), POLL_INTERVAL_S)
    return client.get_status().step > recovered_step
