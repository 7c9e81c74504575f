"""Compares each promise in the timelines with what the disks would have kept at its time."""

from collections import ChainMap, Counter
from collections.abc import Callable, Iterable
from typing import Any

from benchmarks.faults.fsyncs.timeline import Output, StoredState, Timeline
from parallax_walk.config.manifest import Manifest
from parallax_walk.engine.log.messages import BackupStored, StagedChunk
from parallax_walk.engine.messages import DiffChunk, Propose, TreeReply, TreeRequest, WeightsKept
from parallax_walk.engine.reservations.messages import BatchProposal, BatchStored
from parallax_walk.protocol.chain import get_term_id
from parallax_walk.protocol.messages import (
    MemberRequest,
    Promise,
    ReplacementPhase,
    Votes,
    Witnessed,
    WitnessRequest,
)
from parallax_walk.protocol.records import Ballot, Record
from parallax_walk.protocol.reservation_table import Batch
from parallax_walk.protocol.reservations import compute_bound
from parallax_walk.testbed.simulator.thresholds import get_witness_count
from parallax_walk.training.privacy.accountant import create_filter

# The voters of a record. A fifth disk is usual, and not promised.
MIN_WEIGHT_COPY_COUNT = 4
# Logged shares are rounded.
SHARE_TOLERANCE = 1e-6


class PromiseChecker:
    """The run must have one generation and one list of members, and no rollback."""

    def __init__(self, manifest: Manifest, timelines: list[Timeline]) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: list[dict[str, Any]] = []
        self._manifest, self._timelines = manifest, timelines
        self._records: dict[bytes, Record] = {}
        self._batches: dict[int, Batch] = {}
        self._requests: dict[tuple[int, int], MemberRequest] = {}
        for timeline in timelines:
            self._index_timeline(timeline)
        self._steps = {record.weights_hash: record.step for record in self._records.values()}
        for site, timeline in enumerate(timelines):
            for output in timeline.outputs:
                self._check_output(site, output)
            if manifest.training.privacy.enabled:
                self._check_releases(site)

    def _index_timeline(self, timeline: Timeline) -> None:
        chains = [state.acceptor.chain for _, state in timeline.states]
        for _, _, content in timeline.outputs:
            match content:
                case Propose(proposal):
                    chains.append(proposal.chain)
                case BatchProposal(batch):
                    self._batches[batch.batch_id] = batch
                case TreeRequest(caller, _, request):
                    self._requests[caller, request.call_id] = request
        self._records |= {x.record.hash: x.record for chain in chains for x in chain.entries}

    def _record_check(self, rule: str, site: int, time: float, is_kept: object) -> None:
        self.check_counts[rule] += 1
        if not is_kept:
            site_id = self._manifest.sites[site].site_id
            self.violations.append({"rule": rule, "site": site_id, "time": time})

    def _check_output(self, site: int, output: Output) -> None:
        timeline, time = self._timelines[site], output.time
        state = timeline.get_state(time)

        def check_rule(rule: str, is_kept: object) -> None:
            self._record_check(rule, site, time, is_kept)

        match output.content:
            case Votes(ballot, signatures):
                for record in (self._records[record_hash] for record_hash, _ in signatures):
                    check_rule("vote: record", state and _has_accepted(state, record, ballot))
                    check_rule("vote: weights", self._has_update(timeline, record.step, time))
            case Promise(_, promised):
                expected = get_term_id(promised.chain.anchor), promised.promised_ballot
                check_rule("promise", state and _get_promise(state) >= expected)
            case TreeReply(caller, _, reply) if site in reply.sites:
                request = self._requests[caller, reply.call_id]
                if isinstance(request, WitnessRequest):
                    rank = request.committed.anchor.rank
                    check_rule("witness reply", state and _get_witnessed_rank(state) >= rank)
                elif request.phase is not ReplacementPhase.PRE_VOTE:
                    is_kept = state and state.witness.promised >= request.ballot
                    check_rule("replacement promise", is_kept)
            case Witnessed(_, rank):
                is_kept = self._has_quorum(time, lambda x: _get_witnessed_rank(x) >= rank)
                check_rule("witnessed: quorum", is_kept)
            case WeightsKept(weights_hash):
                check_rule("weights receipt", timeline.has_weights(weights_hash, time))
            case BackupStored(_, weights_hash, base_hash):
                has_backup = timeline.has_file if base_hash else timeline.has_weights
                check_rule("backup receipt", has_backup(weights_hash, time))
            case BatchStored(batch_id):
                check_rule("reservation receipt", state and batch_id in state.batch_ids)
            case {"event": "saved", "slot": slot, "step": step, "weights_hash": weights_hash}:
                check_rule(
                    "saved: certificate", state and state.witness.witnessed.anchor.slot >= slot
                )
                has_diff = timeline.has_file(bytes.fromhex(weights_hash), time)
                check_rule("saved: own copy", has_diff or self._has_update(timeline, step, time))
                is_kept = self._has_quorum(
                    time, lambda x: x.witness.acknowledged.anchor.slot >= slot
                )
                check_rule("saved: quorum", is_kept)
                count = sum(self._has_update(item, step, time) for item in self._timelines)
                check_rule("saved: weights", count >= MIN_WEIGHT_COPY_COUNT)

    def _check_releases(self, site: int) -> None:
        """The nth update that a process sends has cost at least the total of its nth charge.

        A pushed diff gets a new id when it is repeated, so its base identifies the update.
        """
        records = self._records
        own_bases = {
            records[item.parent_hash].weights_hash
            for item in records.values()
            if item.author == site and item.visit and item.parent_hash in records
        }
        release_times: dict[int, dict[bytes, float]] = {}
        shares: dict[int, list[float]] = {}
        for time, process_index, content in self._timelines[site].outputs:
            match content:
                case DiffChunk(_, base_hash) if base_hash in own_bases:
                    release_times.setdefault(process_index, {}).setdefault(base_hash, time)
                case StagedChunk(diff_hash, needs_receipt=True):
                    release_times.setdefault(process_index, {}).setdefault(diff_hash, time)
                case {"event": "privacy_charged", "spent_share": share}:
                    shares.setdefault(process_index, []).append(share)
                case {"event": "early_visit_resumed"}:
                    # The result is that of the last charge of an earlier process.
                    last_share = shares[max(shares)][-1]
                    shares.setdefault(process_index, []).append(last_share)
        self._check_charges(site, release_times.values())
        for index, times in release_times.items():
            for time, share in zip(times.values(), shares.get(index, ()), strict=False):
                is_kept = self._has_quorum(
                    time, lambda state, share=share: self._get_reserved_share(site, state) >= share
                )
                self._record_check("private update: reservation", site, time, is_kept)

    def _check_charges(self, site: int, release_times: Iterable[dict[bytes, float]]) -> None:
        """When an update first leaves, the budget file has its data position and a new cost."""
        timeline, privacy = self._timelines[site], self._manifest.training.privacy
        accountant = create_filter(privacy.epsilon, privacy.delta)
        starts = [
            (time, content["data_position"])
            for time, _, content in timeline.outputs
            if isinstance(content, dict) and content.get("event") == "training_started"
        ]
        # A later process can send an update again.
        for time in ChainMap(*release_times).values():
            started_at, position = max(start for start in starts if start[0] < time)
            before, after = map(timeline.budget.get_history, (started_at, time))
            costs = [history.compute_cost("training", accountant) for history in (before, after)]
            is_kept = after.charged_position > position and costs[1] > costs[0]
            self._record_check("private update: charge", site, time, is_kept)

    def _get_reserved_share(self, site: int, state: StoredState) -> float:
        """Return the share of the budget of `site` that the certificate in `state` reserves."""
        privacy = self._manifest.training.privacy
        budget = create_filter(privacy.epsilon, privacy.delta)
        batch_id = state.witness.acknowledged.anchor.reservation_batch_id
        while batch := self._batches.get(batch_id):
            entry = batch.entries.get(self._manifest.sites[site].site_id)
            if entry and entry.reservation:
                cost = compute_bound(entry.reservation.costs["training"], budget.order)
                return cost / budget.limit + SHARE_TOLERANCE
            batch_id = batch.parent_id
        return 0.0

    def _has_quorum(self, time: float, predicate: Callable[[StoredState], bool]) -> bool:
        states = filter(None, (timeline.get_state(time) for timeline in self._timelines))
        return sum(map(predicate, states)) >= get_witness_count(len(self._timelines))

    def _has_update(self, timeline: Timeline, step: int, time: float) -> bool:
        """Return whether the disk could rebuild the weights of `step`, or of a later one."""
        return any(
            stored_at <= time and self._steps.get(weights_hash, 0) >= step
            for weights_hash, stored_at in timeline.weights_times.items()
        )


def _has_accepted(state: StoredState, record: Record, ballot: Ballot) -> bool:
    """One write can store a later state in place of the one that voted."""
    acceptor = state.acceptor
    if acceptor.chain.anchor.rank >= record.rank or acceptor.accepted_ballot > ballot:
        return True
    return acceptor.accepted_ballot == ballot and record in (
        entry.record for entry in acceptor.chain.entries
    )


def _get_promise(state: StoredState) -> tuple[object, Ballot]:
    return get_term_id(state.acceptor.chain.anchor), state.acceptor.promised_ballot


def _get_witnessed_rank(state: StoredState) -> tuple:
    return state.witness.acknowledged.anchor.rank
