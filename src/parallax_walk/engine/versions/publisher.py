"""When the holder stages a version, and when it publishes or holds it.

A staged version spreads from neighbor to neighbor, and a few sites evaluate it. A later record
carries the verdict, so most sites already have a version when readers may first ask for it.
"""

from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.config.manifest import Rollback
from parallax_walk.engine import events
from parallax_walk.engine.context import Context
from parallax_walk.engine.replica_view import ReplicaView
from parallax_walk.engine.routing.neighbors import Neighbors
from parallax_walk.engine.versions.archive import Archive
from parallax_walk.engine.versions.evaluations import Evaluations
from parallax_walk.engine.versions.explanations import (
    LEASE_WAIT_NOTICE,
    explain_damage_pause,
    explain_hold,
    explain_missing_retained,
    explain_publication,
    explain_withdrawal,
)
from parallax_walk.engine.versions.governance import is_withdrawn, replace_excluded_best
from parallax_walk.engine.versions.review import (
    count_updates_at,
    get_current_hold,
    get_review,
    has_unpooled_report,
    is_damage_lasting,
    is_evidence_missing,
    is_run_pending,
    is_same_source,
    is_verdict_pending,
    is_walk_paused,
)
from parallax_walk.engine.versions.runs import RunStarter
from parallax_walk.engine.versions.status import describe_versions
from parallax_walk.engine.versions.verdict import hold_withdrawn_version, judge_version
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.versions import (
    AbstentionCause,
    Review,
    RunStart,
    Version,
    record_rollback,
    start_review,
)
from parallax_walk.status import VersionStatus

SPREAD_BASE_S = 0.5
# The time to spread a version, in transfers over the slowest link.
SPREAD_TRANSFER_COUNT = 6
# A holder that lacks the staged version leaves this much time for a neighbor's verdict on it.
VERDICT_TIMEOUT_S = 1800.0
# After a held version the next one is due sooner, so that lasting damage costs little budget.
HELD_INTERVAL_SHARE = 0.25
# An idle walk may have made its last version, which is measured up to this much earlier than due.
IDLE_STEP_FACTOR = 1.25
# Operators can end these abstentions, so an idle walk evaluates again, with exponential backoff.
RETRIED_CAUSES = (
    AbstentionCause.UNREADABLE,
    AbstentionCause.NO_CONSENT,
    AbstentionCause.NO_ENROLMENT,
    AbstentionCause.SPENDING_UNKNOWN,
    AbstentionCause.FAILED,
    AbstentionCause.NO_REPORT,
)
MAX_RETRY_DELAY_S = 600.0
# A site that is left behind has no links. After a start, its reads wait this long for a manifest.
MANIFEST_TIMEOUT_S = 5.0


class VersionFields(NamedTuple):
    staged: Version
    published: Version
    review: Review


class Publisher:
    def __init__(
        self,
        context: Context,
        replica: ReplicaView,
        weights: WeightStore,
        neighbors: Neighbors,
        retained_count: int,
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._neighbors = neighbors
        self._started_at = context.get_time()
        self.archive = Archive(context, replica, weights, neighbors, retained_count)
        self.evaluations = Evaluations(context, replica, weights, neighbors)
        self.runs = RunStarter(context)
        self._announced = get_version_fields(replica.anchor)
        # When this site learned that the staged version is committed, which starts its spread.
        self._staged_at = float("-inf")
        replica.add_commit_listener(self._log_decisions)

    def list_published(self) -> list[Version]:
        return self.archive.list_published()

    def may_lack_withdrawals(self) -> bool:
        """Return whether reads must wait for a manifest, which could withdraw a version."""
        serial = self._context.manifest.serial
        if serial < self._replica.anchor.manifest_serial:
            return True
        if serials := [item.manifests[0].serial for _, item in self._neighbors.list_statuses()]:
            return serial < max(serials)
        return self._context.get_time() < self._started_at + MANIFEST_TIMEOUT_S

    def describe_versions(self) -> list[VersionStatus]:
        """An excluded version is not `best` even before a record names its replacement."""
        anchor = self._replica.anchor
        review = self._replace_best(anchor, get_version_fields(anchor)).review
        return describe_versions(
            self.archive.get_manifest(), review, self.list_published(), anchor.run
        )

    def get_notice(self) -> str | None:
        manifest, anchor = self.archive.get_manifest(), self._replica.anchor
        parts = [
            explain_withdrawal(manifest, anchor.published),
            explain_missing_retained(manifest, self.list_published()),
            explain_publication(manifest, anchor),
            None if self._replica.may_publish(anchor) else LEASE_WAIT_NOTICE,
        ]
        return "; ".join(filter(None, parts)) or None

    def explain_damage(self, record: Record) -> str:
        return explain_damage_pause(self.archive.get_manifest(), record)

    def get_pending_rollback(self, parent: Record) -> Rollback | None:
        """Return the order that the child of `parent` must carry out.

        An order for a version that is gone does not stop the walk. An import waits for its upload.
        An order for withdrawn weights is void.
        """
        if is_run_pending(self._context.manifest, parent):
            fields = self._advance_versions(parent, parent.create_version(parent.walk_time_ms))
            is_finished = fields.staged == parent.staged and not is_verdict_pending(parent)
            order = self.runs.get_due_order(parent, is_finished)
        elif (order := self._context.manifest.rollback) is None or not (
            order.serial > parent.rollback_serial and self._is_within_run(order, parent.run)
        ):
            return None
        if order is None or not self._replica.may_publish(parent):
            return None
        if is_withdrawn(self.archive.get_manifest(), order.version):
            return None
        return order if order.is_import or self.archive.is_available(order.version) else None

    def _is_within_run(self, order: Rollback, run: RunStart) -> bool:
        """Weights of another run must never meet this run's base model."""
        if order.version.run.run_id != run.run_id:
            return False
        target = order.version.weights_hash
        run_ids = {v.run.run_id for v in self.archive.list_known() if v.weights_hash == target}
        return order.is_import or not self._context.manifest.earlier_runs or run.run_id in run_ids

    def is_walk_idle(self, parent: Record) -> bool:
        """Return whether no visit may follow `parent`. The holder then keeps the token."""
        context = self._context
        return is_walk_paused(context.manifest, parent) or not context.topology.get_view().trainable

    def choose_versions(self, parent: Record, current: Version) -> VersionFields:
        """Return the fields of the child of `parent` that has the `current` weights."""
        return self._replace_best(parent, self._advance_versions(parent, current))

    def _replace_best(self, parent: Record, fields: VersionFields) -> VersionFields:
        versions = [*self.archive.versions, fields.published]
        review = replace_excluded_best(self.archive.get_manifest(), parent, fields.review, versions)
        return fields._replace(review=review)

    def _advance_versions(self, parent: Record, current: Version) -> VersionFields:
        manifest, fields = self.archive.get_manifest(), get_version_fields(parent)
        age_s = (current.walk_time_ms - parent.staged.walk_time_ms) / 1000
        interval_s, review = manifest.walk.publish_interval_s, get_review(manifest, parent)
        source = parent.review.loss_source
        if source != review.loss_source and is_same_source(source, review.loss_source or ""):
            # Record the window length of release 0.4.0's losses before a manifest can change it.
            fields = fields._replace(review=review)
        trainable_count = len(self._context.topology.get_ready_view().trainable)
        if is_verdict_pending(parent):
            if is_withdrawn(manifest, parent.staged):
                return fields._replace(review=hold_withdrawn_version(review, parent.staged))
            transfer_s = self._context.snapshot_size / self._context.network.slowest_bytes_per_s
            spread_s = SPREAD_BASE_S + SPREAD_TRANSFER_COUNT * transfer_s
            if self._weights.has_snapshot(parent.staged.weights_hash):
                reports = self.evaluations.get_decisive_reports(parent, spread_s)
                min_age_s = min(spread_s + self.archive.get_stagger_s(), interval_s / 2)
                if reports is None or age_s < min_age_s or not self._replica.may_publish(parent):
                    return fields
                review, published = judge_version(
                    manifest,
                    parent,
                    reports,
                    trainable_count,
                    self.evaluations.list_missing_sites(),
                )
                return VersionFields(parent.staged, published or parent.published, review)
            # Every copy of the staged version may have been lost before it spread.
            spreading_s = min(age_s, self._context.get_time() - self._staged_at)
            is_committed = parent.staged == self._replica.anchor.staged
            is_due = is_committed and spreading_s >= interval_s + 8 * spread_s
            if self.archive.is_available(parent.staged) or self.evaluations.has_reachable_copy(
                parent
            ):
                # Only this site is behind, and a new version would cancel the others' evaluation.
                is_due = age_s >= interval_s + 8 * spread_s + VERDICT_TIMEOUT_S
        elif is_damage_lasting(manifest, parent):
            is_due = False
        elif current.step == parent.staged.step and is_evidence_missing(parent):
            if source == review.loss_source and not self._is_retry_due(parent, current):
                return fields
            # The last version of an idle walk gets another verdict.
            return fields._replace(review=_reopen_verdict(review))
        else:
            is_idle = is_walk_paused(manifest, parent) or not trainable_count
            due_count = count_updates_at(parent.published, review.next_measurement_step)
            if is_idle and current.update_count * IDLE_STEP_FACTOR >= due_count:
                review = replace(review, next_measurement_step=0)
            share = HELD_INTERVAL_SHARE if review.consecutive_held_count else 1
            held = get_current_hold(parent)
            may_be_close = review.is_plain_text and (held is None or held.is_close)
            is_due = (age_s >= share * interval_s or is_idle) and (
                may_be_close or current.step >= review.next_measurement_step
            )
            if not is_due and has_unpooled_report(parent):
                # The pacing protects the site that has paid. The others can still join its report.
                is_retry_due = age_s >= (review.retry_count + 2) * interval_s
                if self._is_retry_due(parent, current) if is_idle else is_retry_due:
                    return fields._replace(review=_reopen_verdict(review))
        if is_due and current.step > parent.staged.step:
            return VersionFields(current, parent.published, replace(review, retry_count=0))
        return fields

    def choose_order_versions(
        self, parent: Record, current: Version, order: Rollback
    ) -> VersionFields:
        """Later versions are compared with the restored one, not with those that it replaces."""
        manifest = self._context.manifest
        if (run_id := order.version.run.run_id) != parent.run.run_id:
            initial = replace(current, run=RunStart(run_id, current.total_update_count))
            return VersionFields(initial, initial, start_review(parent.review, current.step))
        review = replace(get_review(manifest, parent), retry_count=0)
        if current.weights_hash == manifest.create_initial_version(parent.run).weights_hash:
            source = review.initial or manifest.genesis.published
        else:
            # A version that was never evaluated, imported or from 0.2.0, is evaluated first.
            versions = (
                v for v in self.archive.list_known() if v.loss_source and v.run.run_id == run_id
            )
            known = next((v for v in versions if v.weights_hash == current.weights_hash), None)
            if known is None:
                review = replace(record_rollback(review, current.step, None), best=None)
                return VersionFields(current, parent.published, review)
            source = known
        published = replace(
            source,
            step=current.step,
            weights_hash=current.weights_hash,
            walk_time_ms=current.walk_time_ms,
            step_offset=current.step_offset,
            run=current.run,
        )
        review = record_rollback(
            review, current.step, published if source.step else None, source.step
        )
        return VersionFields(current, published, review)

    def send_state_to_neighbor(self, neighbor: int) -> None:
        self.archive.broadcast.send_to_new_neighbor(neighbor)
        self.evaluations.broadcast.send_to_new_neighbor(neighbor)

    def poll(self) -> None:
        self.runs.poll(self._replica.anchor)
        self.archive.poll()
        self.evaluations.poll()

    def _is_retry_due(self, parent: Record, current: Version) -> bool:
        """The delay doubles with each retry, unless a site that sent no report has returned."""
        review, delay_s = parent.review, self._context.manifest.walk.publish_interval_s
        retried = [item for item in review.abstentions if item.cause in RETRIED_CAUSES]
        if review.held[-1].error is not None or not retried:
            return False
        missing_sites = {item.site for item in retried if item.cause == AbstentionCause.NO_REPORT}
        if missing_sites.isdisjoint(self._context.topology.get_view().durable):
            backoff_s = delay_s * min(2**review.retry_count, MAX_RETRY_DELAY_S / delay_s)
            delay_s = max(delay_s, backoff_s)
        return (current.walk_time_ms - parent.walk_time_ms) / 1000 >= delay_s

    def _log_decisions(self, records: list[Record]) -> None:
        context = self._context
        for record in records:
            previous, self._announced = self._announced, get_version_fields(record)
            if previous == self._announced:
                continue
            if record.run != previous.published.run:
                number = context.manifest.get_run_number(record.run)
                context.log_event(events.RunStarted(run=number, step=record.step))
            if record.staged != previous.staged:
                self._staged_at = context.get_time()
            review, is_author = record.review, record.author == context.site
            if is_author and record.staged.step > previous.staged.step:
                context.log_event(events.VersionStaged(step=record.staged.step))
            if is_author and record.published.step > previous.published.step:
                context.log_event(events.VersionPublished(step=record.published.step))
            if review.held and review.held[-1] not in previous.review.held:
                held = review.held[-1]
                cause = explain_hold(context.manifest, held)
                context.log_event(events.VersionHeld(step=held.step, cause=cause))
                if is_damage_lasting(context.manifest, record):
                    context.log_event(events.WalkPausedByDamage(cause=self.explain_damage(record)))


def _reopen_verdict(review: Review) -> Review:
    return replace(review, held=review.held[:-1], retry_count=review.retry_count + 1)


def get_version_fields(record: Record) -> VersionFields:
    return VersionFields(record.staged, record.published, record.review)
