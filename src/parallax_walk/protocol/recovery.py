"""What an operator's recovery can resume from, and whether it can lose a saved update."""

from collections.abc import Mapping, Sequence, Set

from msgspec.structs import replace

from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.candidate import get_blocking_count, select_chain
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.holder import create_child
from parallax_walk.protocol.inventory import WeightLabel, create_label, merge_labels
from parallax_walk.protocol.quorums import (
    can_committee_admit,
    has_replacement_quorum,
    has_witness_quorum,
    is_committee_always_fenced,
    list_memberships,
    list_voting_memberships,
)
from parallax_walk.protocol.records import (
    Committee,
    Entry,
    Kind,
    MemberList,
    Record,
    RecoveryDetails,
    get_quorum_size,
)
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.reports import (
    SiteReport,
    classify_acceptors,
    list_obtainable_proposals,
)
from parallax_walk.protocol.state import ReplicaState
from parallax_walk.protocol.steps import get_update_count
from parallax_walk.protocol.surviving_weights import RecoveryPoint
from parallax_walk.protocol.versions import Review, Version, record_rollback, start_review

# The details of a recovery before which no history had to be chosen.
NO_CHOICES = RecoveryDetails(0, (), None)
MAX_SAVED_STEP_COUNT = 16


def select_recovered_chain(
    state: ReplicaState,
    fenced_generation: int,
    reports: Mapping[int, SiteReport],
    members: Set[int],
) -> Chain:
    """Return the newest chain in `reports`, whose sites have stored `fenced_generation`.

    Raises ConfigurationError unless a majority of `members` has stopped voting for this recovery.
    """
    generation = state.min_generation
    if generation <= state.anchor.generation:
        raise ConfigurationError(f"generation {generation} has already started")
    report_count = len(members & reports.keys()) if fenced_generation == generation else 0
    if 2 * report_count <= len(members):
        raise ConfigurationError(
            f"{report_count} of {len(members)} sites have stored generation "
            f"{generation} and answered; a recovery needs a majority"
        )
    accepted = [report.acceptor.accepted for report in reports.values()]
    stored = list_obtainable_proposals(state.committed, reports.values())
    return select_chain(state.committed, [*accepted, *stored])


def create_recovery_entry(
    point: RecoveryPoint,
    versions: Sequence[Version],
    loss: str | None,
    sources: Mapping[bytes, int],
    acceptors: Committee,
    generation: int,
    manifest_serial: int,
    step_offset: int,
    dropped_order_serial: int = 0,
    choices: RecoveryDetails = NO_CHOICES,
    previous_lossy_generation: int = 0,
    memberships: tuple[MemberList, ...] = (),
    dropped_target_hash: bytes | None = None,
    is_founding: bool = False,
) -> Entry:
    """Return the first record of `generation`. `sources` has a site for each available hash.

    After a possible `loss`, readers may have seen any step of an earlier generation. The weights
    and the newest surviving one of `versions` then get steps from `step_offset` on.
    Unpublished weights are staged. `choices` names the histories that are kept.
    A version with `dropped_target_hash` replaces a newest one that precedes the dropped order.
    The record belongs to the run of its weights, so `versions` must have a surviving one of it.
    """
    parent, weights = point.parent.record, point.weights
    step, published, review = parent.step, parent.published, parent.review
    if loss is None:
        review = _drop_lost_versions(review, published, sources)
    else:
        versions = [item for item in versions if item.weights_hash in sources]
        labels: dict[bytes, WeightLabel] = {}
        merge_labels(labels, map(create_label, versions))
        of_run = [item for item in versions if item.run == weights.run]
        source = max(of_run, key=lambda item: (labels[item.weights_hash].step, item.step))
        if parent.run != weights.run:
            review = start_review(review, weights.step_offset + weights.run.update_offset)
        is_superseded = source.step < published.step and not _is_beyond_record(source, parent)
        if parent.rollback_serial and is_superseded and published in of_run:
            # An earlier recovery published the target of a dropped order in place of `source`.
            source = published
        review = _drop_lost_versions(review, source, sources)
        if source.total_update_count > published.total_update_count:
            # The review predates `source`, and its baseline would admit much worse versions.
            review = replace(review, baseline=source, verified=None, baseline_regret=0.0)
            review = replace(review, best=_select_best(review, versions, source.loss_source))
        targets = [item for item in of_run if item.weights_hash == dropped_target_hash]
        if targets and source not in targets and not _is_beyond_record(source, parent):
            source = max(targets, key=lambda item: item.step)
            review = record_rollback(review, step_offset, source if source.step else None)
        is_paced = review.next_measurement_step and source == published
        next_step = step_offset + get_update_count(review.next_measurement_step, parent.step_offset)
        review = replace(review, next_measurement_step=next_step if is_paced else 0)
        published = replace(
            source,
            step=step_offset + source.total_update_count,
            step_offset=step_offset,
            # The walk's time continues from `parent`, and the next publication waits for it.
            walk_time_ms=min(source.walk_time_ms, parent.walk_time_ms),
        )
        versions = [*versions, published]
        is_published = weights.weights_hash == published.weights_hash
        step = max(step_offset + weights.total_update_count, published.step + (not is_published))
        if (count := weights.total_update_count - parent.total_update_count) > 0:
            uncounted_updates = (*choices.uncounted_updates, (step_offset, count))
            choices = replace(choices, uncounted_updates=uncounted_updates)
    version = Version(
        step,
        weights.weights_hash,
        parent.walk_time_ms,
        step_offset=published.step_offset,
        run=published.run,
    )
    lossy_generation = parent.lossy_generation or previous_lossy_generation
    return create_child(
        parent,
        Kind.RECOVER,
        sources[weights.weights_hash],
        point.parent.walk_state,
        generation=generation,
        lossy_generation=lossy_generation if loss is None else generation,
        reservation_batch_id=parent.reservation_batch_id if loss is None else -step_offset,
        step=step,
        next_acceptors=acceptors,
        next_holder=None,
        weights_hash=weights.weights_hash,
        manifest_serial=manifest_serial,
        memberships=memberships,
        is_refounding=is_founding,
        staged=version if step > published.step else published,
        published=published,
        review=review,
        rollback_serial=max(dropped_order_serial, parent.rollback_serial),
        version_hashes=parent.version_hashes
        if weights.weights_hash == parent.weights_hash
        else None,
        recovery=replace(
            choices,
            source_step=weights.step,
            versions=tuple(versions),
            loss=loss,
            source_step_offset=weights.step_offset,
            dropped_order_serial=dropped_order_serial,
        ),
    )


def create_first_start_entry(entry: Entry, genesis: Record) -> Entry:
    """Return the recovery `entry` without a possible loss, for a walk that has never run.

    Raises ConfigurationError if the sites that planned it know anything later than `genesis`.
    """
    record = entry.record
    if (record.parent_hash, record.weights_hash) != (genesis.hash, genesis.weights_hash):
        raise ConfigurationError(
            "the walk has already started; run `parallax recover` without --first-start"
        )
    record = record.replace_fields(
        step=genesis.step,
        staged=genesis.staged,
        published=genesis.published,
        lossy_generation=0,
        reservation_batch_id=genesis.reservation_batch_id,
        rollback_serial=genesis.rollback_serial,
        recovery=RecoveryDetails(genesis.step, (genesis.published,), None),
    )
    return Entry(record, entry.walk_state)


def is_order_obsolete(point: RecoveryPoint, is_target_kept: bool) -> bool:
    """Return whether a lossy recovery must drop an order that its parent has not carried out.

    Lost records may have done so long ago. Repeating that would replace weights from beyond the
    surviving ledger, or bring back an abandoned version whenever some site returns with it.
    """
    parent, weights = point.parent.record, point.weights
    is_beyond_ledger = weights.weights_hash != parent.weights_hash and (
        _is_beyond_record(weights, parent) or not parent.has_walk_started
    )
    return is_beyond_ledger or not is_target_kept


def _is_beyond_record(item: Version | WeightLabel, record: Record) -> bool:
    """After a recovery from older backups, `record` has a higher step and fewer updates."""
    return item.step > record.step or item.total_update_count > record.total_update_count


def _select_best(review: Review, versions: Sequence[Version], source: str | None) -> Version | None:
    """Return `review.best`, unless it is lost or a loss on `source` is lower beyond both errors."""
    versions = [item for item in versions if item.step >= review.rollback_step]
    bounds = {
        item: item.held_out_loss + (-1 if item == review.best else 1) * (item.loss_error or 0.0)
        for item in (review.best, review.initial, *versions)
        if item and source and item.loss_source == source and item.held_out_loss is not None
    }
    if review.best is not None and review.best not in bounds:
        return review.best
    return min(bounds, key=bounds.__getitem__, default=None)


def describe_recovery(record: Record) -> str:
    """Return what the recovery `record` resumes from, and what it can lose."""
    summary = f"Resumes after slot {record.slot - 1}"
    if (details := record.recovery) is None:
        return f"{summary}."
    loss = details.loss or "No saved update is lost."
    summary += f" with the weights of step {details.source_step}. {loss}"
    if serial := details.dropped_order_serial:
        summary += (
            f" The rollback or import of manifest {serial} is dropped; order it again if you "
            "still need it. These weights may already descend from it."
        )
    return summary


def _drop_lost_versions(review: Review, published: Version, sources: Mapping[bytes, int]) -> Review:
    """If weights that `review` relies on are lost, measure the next version without delay.

    `published` replaces a lost baseline, because step 0 would admit much worse versions.
    """
    if review.best is not None and review.best.weights_hash not in sources:
        review = replace(review, best=None)
    stored = tuple(item for item in review.former_bests if item.version.weights_hash in sources)
    review = replace(review, former_bests=stored)
    versions = filter(None, (review.baseline, review.verified, published))
    if all(item.weights_hash in sources for item in versions):
        return review
    candidates = (review.baseline, published) if review.baseline else ()
    baseline = next(
        (item for item in candidates if item.step and item.weights_hash in sources), None
    )
    return replace(review, baseline=baseline, verified=None, next_measurement_step=0)


def explain_loss(
    state: ReplicaState,
    newest: Chain,
    weights: WeightLabel,
    reports: Mapping[int, SiteReport],
    manifest_list: MemberList,
) -> str | None:
    """Return why resuming from `weights` can lose a saved update, or None if it provably cannot.

    `newest` is the best chain in `reports`, which come from sites that have stopped voting.
    """
    if state.fork is not None:
        return "The ledger has two histories, and the updates of the other one are lost."
    if weights.weights_hash != newest.tail.weights_hash:
        if weights.total_update_count >= newest.tail.total_update_count:
            return f"The records after slot {newest.tail.slot} are on no reachable site."
        return f"The weights of step {newest.tail.step} are on no reachable site."
    memberships = list_memberships(newest.anchor, manifest_list)
    has_quorum = has_replacement_quorum(memberships, list_intact_sites(reports))
    if newest.anchor.precedes_witnessing or not has_quorum:
        if doubt := _explain_missing_acceptors(state, newest, reports):
            return doubt
        if _may_be_replaced(newest.anchor, reports, manifest_list):
            return "Too few members have their state to rule out that the committee was replaced."
    if (details := newest.tail.recovery) is not None and details.loss is not None:
        return f"Generation {newest.tail.generation} began with a possible loss: {details.loss}"
    return None


def list_intact_sites(reports: Mapping[int, SiteReport]) -> set[int]:
    return {site for site, report in reports.items() if not report.identity.has_lost_state}


def _may_be_replaced(
    anchor: Record, reports: Mapping[int, SiteReport], manifest_list: MemberList
) -> bool:
    """Return whether the absent sites can know a later configuration than that of `anchor`."""
    memberships = list_memberships(anchor, manifest_list)
    return any(
        item.promised_configuration > anchor.configuration
        for item in reports.values()
        if item.acceptor.chain.anchor.generation == anchor.generation
    ) or not (
        anchor.is_founding
        or is_committee_always_fenced(list_voting_memberships(anchor, manifest_list))
        or has_witness_quorum(memberships, list_intact_sites(reports))
    )


def _explain_missing_acceptors(
    state: ReplicaState, newest: Chain, reports: Mapping[int, SiteReport]
) -> str | None:
    for committee in (newest.anchor.child_acceptors, newest.tail.child_acceptors):
        groups = classify_acceptors(state.committed, committee, reports)
        continuous, rebooted = groups[Continuity.CONTINUOUS], groups[Continuity.REBOOTED]
        blocking_count = get_blocking_count(committee)
        if len(continuous | rebooted) < blocking_count:
            return (
                f"{len(committee) - len(continuous | rebooted)} of {len(committee)} acceptors are "
                "gone, wiped or restored, enough to have saved later updates among themselves."
            )
        if len(continuous) < blocking_count:
            return (
                f"{len(rebooted)} of {len(committee)} acceptors have rebooted. Later updates can "
                "be lost if any of them was restored from a disk image."
            )
    return None


def may_have_unfenced_quorum(
    state: ReplicaState,
    newest: Chain,
    reports: Mapping[int, SiteReport],
    manifest_list: MemberList,
    has_conflicting_recoveries: bool = False,
) -> bool:
    """Return whether the sites that are not in `reports` can still run the old generation.

    If so, the next generation must not start before their read leases have expired.
    """
    committees = (newest.anchor.child_acceptors, newest.tail.child_acceptors)
    if manifest_list.site_count - len(reports) < min(
        get_quorum_size(len(item)) for item in committees
    ):
        return False
    return (
        has_conflicting_recoveries
        or state.fork is not None
        or _may_be_replaced(newest.anchor, reports, manifest_list)
        or any(
            len(classify_acceptors(state.committed, committee, reports)[Continuity.CONTINUOUS])
            < get_blocking_count(committee)
            for committee in committees
        )
    )


def record_last_saved_step(
    choices: RecoveryDetails,
    state: ReplicaState,
    newest: Chain,
    reports: Mapping[int, SiteReport],
    manifest_list: MemberList,
) -> RecoveryDetails:
    """Return `choices` with the last step that the generation of `newest` can have saved.

    It is stated only if unnoticed disk images among `reports` could complete a witness quorum of
    the absent sites. A later save then shows that they did. See journal/ended-generations.md.
    """
    anchor = newest.anchor
    memberships = list_memberships(anchor, manifest_list)
    if (
        state.fork is not None
        or anchor.precedes_witnessing
        or not has_witness_quorum(memberships, list_intact_sites(reports))
        or has_replacement_quorum(memberships, reports.keys())
        or can_committee_admit(memberships, is_restored=True)
        or not may_have_unfenced_quorum(state, newest, reports, manifest_list)
    ):
        return choices
    steps = (*choices.last_saved_steps, (anchor.generation, anchor.step))
    return replace(choices, last_saved_steps=steps[-MAX_SAVED_STEP_COUNT:])
