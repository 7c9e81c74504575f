"""Storing what this site received with the token, and announcing commits and saves."""

import math

from parallax_walk.engine import events, timeouts
from parallax_walk.engine.consensus.missed_tokens import MissedTokens
from parallax_walk.engine.consensus.replica import Replica
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.diff_log import DiffLog
from parallax_walk.engine.log.recipients import has_full_log, has_log, list_recipient_sites
from parallax_walk.engine.log.walk_speed import is_fast_walk
from parallax_walk.engine.log.weight_target import WeightTarget
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.engine.weights.fetcher import ENCODED_BYTES_PER_S
from parallax_walk.engine.weights.server import COPY_PRIORITY
from parallax_walk.engine.weights.store import WeightStore
from parallax_walk.protocol.holder import MAX_UNCOMMITTED_COUNT
from parallax_walk.protocol.inputs import AcknowledgeSaves
from parallax_walk.protocol.inventory import create_label
from parallax_walk.protocol.messages import Commit, MissedToken
from parallax_walk.protocol.outputs import AcknowledgeSave, AnnounceCommit
from parallax_walk.protocol.records import Entry, Kind, Record
from parallax_walk.protocol.saves import get_diff_hash
from parallax_walk.protocol.state import PendingSave
from parallax_walk.walk.state import decode_walk_state

# Sites that the token cannot reach before the next commit only need to hear that their visit is
# near. They get this many certificates while they pass through the route.
FAR_COMMIT_COUNT = 4
# A certificate for a fast token goes to the sites that it will reach in this time, which verify it
# before their turns. Those that were sent the previous one are left out, up to the count.
COMMIT_LEAD_MS, MAX_LEAD_SITE_COUNT = 250, 16
# A receiver of a staged diff waits for a round with enough keepers for this long, and for two
# downloads of new acceptors. Otherwise hundreds of receivers would compete with those.
KEEPER_TIMEOUT_S = 2.5
# About this many receivers in the whole network then download weights at a time.
MAX_DOWNLOAD_COUNT = 3
# A site is behind if it has lacked received diffs for the first time, and now lacks several. It
# stays so for as long again, up to the second, so that its link also carries versions.
BACKLOG_TIMEOUT_S, MAX_REST_S = 0.4, 4.0


def _needs_own_weights(save: PendingSave) -> bool:
    """For any other save, later weights serve too. Those of a missed token may be deleted."""
    return get_diff_hash(save.entry.record) is None and not save.is_missed


class ReceiverRole:
    def __init__(
        self, context: Context, replica: Replica, weights: WeightStore, log: DiffLog
    ) -> None:
        self._context = context
        self._replica = replica
        self._weights = weights
        self._log = log
        self._target = WeightTarget(context, weights, "save", COPY_PRIORITY)
        self._committed_records: list[Record] = []
        # The slot of the last holder that this site has sent a certificate ahead of the token.
        self._lead_slot = 0
        # Since when a save has been witnessed without its diff, or without progress of the keepers.
        self._unprotected_since, self._kept_step = math.inf, 0
        self._backlog_since, self._behind_until = math.inf, -math.inf
        self._quiet_until = float("-inf")
        self._has_walk_started = replica.anchor.has_walk_started
        self._missed_tokens = MissedTokens(context, replica)
        context.network.subscribe(MissedToken, self._observe_missed_token)
        replica.add_commit_listener(self._log_elections)
        replica.subscribe(AnnounceCommit, self._announce_commit)
        replica.subscribe(AcknowledgeSave, self._log_save)

    @property
    def is_quiet(self) -> bool:
        """Whether the process was suspended so recently that its saves wait for newer messages."""
        return self._context.get_time() < self._quiet_until

    @property
    def is_behind(self) -> bool:
        """Whether the token brings diffs faster than this site's link does."""
        return self._context.get_time() < self._behind_until

    def record_suspension(self) -> None:
        self._quiet_until = self._context.get_time() + timeouts.QUIET_PERIOD_S

    def poll(self) -> None:
        replica, chain = self._replica, self._replica.latest.chain
        self._missed_tokens.poll()
        if replica.state.pending_saves and not self.is_quiet:
            fetched = self._target.committed
            replica.apply_input(AcknowledgeSaves(fetched.anchor if fetched else None))
        entries: list[Entry] = []
        if saves := replica.state.pending_saves.values():
            self._protect_staged_saves([save for save in saves if not _needs_own_weights(save)])
            entries += (save.entry for save in saves if _needs_own_weights(save))
            self._require_received_weights(entries)
        else:
            self._backlog_since = self._unprotected_since = math.inf
            self._target.committed = None
        # Without a quorum, keep the uncommitted weights: their voters may come back restored.
        if chain.uncommitted_count and not replica.get_committee_status().has_running_quorum:
            entries += chain.entries[1:]
        for entry in entries:
            if not self._weights.is_stored(entry.record.weights_hash):
                self._weights.store(entry.record.weights_hash)

    def _protect_staged_saves(self, saves: list[PendingSave]) -> None:
        """Store their diffs, and the witnessed weights if too few other disks have those."""
        weights, witnessed, now = self._weights, self._replica.witnessed, self._context.get_time()
        # In a small consortium, a site that gets no diffs needs complete weights for every save.
        is_spare = has_full_log(self._context) and not self._log.is_following
        log, records = self._log, (save.entry.record for save in saves if not save.is_missed)
        missing_count = sum(
            not log.is_logged(x) if is_spare else log.lacks_diff(x) for x in records
        )
        self._backlog_since = min(self._backlog_since, now) if missing_count else math.inf
        backlog_s = now - self._backlog_since
        if backlog_s > BACKLOG_TIMEOUT_S and (missing_count > 1 or self.is_behind):
            self._behind_until = now + min(backlog_s, MAX_REST_S)
        needs_keepers = needs_diff = False
        for save in saves:
            record = save.entry.record
            has_diff = get_diff_hash(record) is not None
            is_obtainable = has_diff and not is_spare and log.require_diff(record)
            if record.slot <= witnessed.anchor.slot:
                needs_keepers |= has_diff and save.kept_slot is None
                needs_diff |= not is_obtainable
        old_step, self._kept_step = self._kept_step, self._replica.state.kept_step
        if not (needs_keepers or needs_diff):
            self._unprotected_since, self._target.committed = math.inf, None
            return
        # Keepers that advance are only late, and a download from them would delay them further.
        if self._kept_step > old_step and not needs_diff:
            self._unprotected_since = now
        self._unprotected_since = min(self._unprotected_since, now)
        # Only a lack of keepers makes the receivers of the later updates wait too.
        waiting_count = needs_keepers * (witnessed.anchor.step - saves[0].entry.record.step)
        timeout_s = self._get_keeper_timeout_s(waiting_count)
        is_overdue = now - self._unprotected_since > timeout_s
        is_due = is_spare or (is_overdue and not self._log.is_following)
        if is_due and (fetched := self._target.require_weights(witnessed)):
            assert self._target.committed is not None
            record = self._target.committed.anchor
            self._replica.add_label(create_label(record, record))
            weights.files.save(fetched, as_snapshot=True)

    def _get_keeper_timeout_s(self, later_update_count: int) -> float:
        """The receivers of the later updates wait too, so their downloads are spread by index."""
        context, site_count = self._context, len(self._context.manifest.sites)
        download_s = context.snapshot_size / context.network.slowest_bytes_per_s
        answer_s = download_s + context.snapshot_size / ENCODED_BYTES_PER_S
        index = context.site * min(site_count, later_update_count) // site_count
        return KEEPER_TIMEOUT_S + 2 * download_s + index // MAX_DOWNLOAD_COUNT * answer_s

    def _require_received_weights(self, entries: list[Entry]) -> None:
        """The token may have left before its weights arrived, and a save still needs them."""
        chain = self._replica.latest.chain
        for record in (entry.record for entry in entries):
            if record.weights_hash != chain.tail.weights_hash or (
                chain.tail.next_holder != self._context.holder
            ):
                self._weights.require_received(record, chain)

    def _observe_missed_token(self, origin: int, message: MissedToken) -> None:
        record, parent = message.entry.record, message.parent
        if record.hash in self._replica.state.pending_saves:
            # No other message may have named the record, and only labeled diffs are kept.
            self._replica.add_label(create_label(record, record))
            if parent is not None and parent.hash == record.parent_hash:
                self._log.observe_records([parent])
            self._context.request_poll()

    def _log_elections(self, records: list[Record]) -> None:
        self._committed_records = records
        for record in records:
            if record.author == self._context.site and record.kind is Kind.REGENERATE:
                self._context.log_event(events.Regenerated(epoch=record.epoch, slot=record.slot))
            elif record.next_holder == self._context.holder and self._is_first_election(record):
                self._context.log_event(events.WalkStarted())
            self._has_walk_started = record.has_walk_started

    def _is_first_election(self, record: Record) -> bool:
        return not self._has_walk_started and record.kind is Kind.MEMBERSHIP and record.step == 0

    def _announce_commit(self, output: AnnounceCommit) -> None:
        context, entry, record = self._context, output.committed.entries[0], output.committed.anchor
        destinations = {record.author, *dict(record.acceptors), *dict(record.child_acceptors)}
        if has_log(context, self._replica.latest.chain):
            # A spare acceptor needs at once only the certificate that begins a term.
            destinations = destinations if record.closes_term else set()
            destinations.update(self._list_waiting_sites())
        else:
            route = decode_walk_state(entry.walk_state).route
            if record.slot % max(1, len(route) // FAR_COMMIT_COUNT):
                route = route[: context.manifest.walk.max_slots_in_flight + 1]
            destinations.update(route)
        context.network.multicast(destinations - {context.site}, Commit(output.committed))

    def _list_waiting_sites(self) -> list[int]:
        """The token carries a certificate on, and every member gets that of each witness round."""
        chain = self._replica.latest.chain
        sites = [
            *list_recipient_sites(self._context, chain),
            *(record.author for record in self._committed_records),
        ]
        sites += chain.tail.next_holder[:1] if chain.tail.next_holder else ()
        if chain.uncommitted_count > MAX_UNCOMMITTED_COUNT // 8 or is_fast_walk(chain.tail):
            count = COMMIT_LEAD_MS // max(1, chain.tail.typical_interval_ms)
            count = min(count, MAX_UNCOMMITTED_COUNT // 2)
            previous_slot, self._lead_slot = self._lead_slot, chain.tail.slot + count
            new_count = max(1, min(self._lead_slot - previous_slot, MAX_LEAD_SITE_COUNT))
            sites += Schedule(self._context, chain.entries[-1]).list_upcoming(count)[-new_count:]
        return sites

    def _log_save(self, output: AcknowledgeSave) -> None:
        record, visit = output.entry.record, output.entry.record.visit
        assert visit is not None
        self._context.log_event(
            events.Saved(
                slot=record.slot,
                author=self._context.get_site_id(record.author),
                epoch=record.epoch,
                step=record.step,
                weights_hash=record.weights_hash.hex(),
                hops=record.hop_count,
                train_s=visit.train_s,
                step_count=visit.step_count,
                planned_step_count=visit.planned_step_count,
                loss=visit.loss,
                round=decode_walk_state(output.entry.walk_state).round,
            )
        )
