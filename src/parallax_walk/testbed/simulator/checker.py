"""An observer of every vote, commit, disk write, save and read, which checks P1 to P5."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from typing import Any

import msgspec

from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.chain import get_term_id
from parallax_walk.protocol.records import Ballot, Certificate, Kind, LedgerRow, Record, Voter
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.versions import Version
from parallax_walk.status import RecoveryPlan
from parallax_walk.storage.layout import ACCEPTOR_KEY, IDENTITY_KEY, WITNESS_KEY
from parallax_walk.testbed.checks.checker import check_age_limits
from parallax_walk.testbed.simulator.copies import CopyChecker, list_synced_weights
from parallax_walk.testbed.simulator.disk import CorruptedBlob, SimulatedDisk
from parallax_walk.testbed.simulator.eligibility import Eligibility, WaitingSites
from parallax_walk.testbed.simulator.event_loop import ViolationError
from parallax_walk.testbed.simulator.fault_times import FaultTimes
from parallax_walk.testbed.simulator.history import History, get_required_vote_count
from parallax_walk.testbed.simulator.host import SimulatedHost
from parallax_walk.testbed.simulator.survivors import SurvivorChecker
from parallax_walk.testbed.simulator.thresholds import (
    get_max_excluded_turns,
    get_max_wait_turns,
    list_members,
)
from parallax_walk.testbed.simulator.witnesses import WitnessChecker
from parallax_walk.testbed.simulator.world import World

MAX_REPEATED_VISIT_COUNT = 3
CHANGE_EVENTS = ("fault", "node_stopped", "regenerated")
_VOTE_DECODER = msgspec.msgpack.Decoder(tuple[str, bytes, Ballot])
_STATE_DECODER = msgspec.msgpack.Decoder(AcceptorState)


class Checker:
    """A record is chosen once a quorum has signed it, even if no site collects the votes."""

    def __init__(self, simulation: World, hosts: Mapping[int, SimulatedHost]) -> None:
        manifest, site_count = simulation.manifest, len(simulation.schedule.scenario.sites)
        self._simulation = simulation
        self._hosts = hosts
        self.history = History(manifest, simulation.initial_weights)
        self.faults = FaultTimes(simulation, hosts)
        self.eligibility = Eligibility(simulation, hosts, self.faults)
        self.survivors = SurvivorChecker(self.history)
        self.witnesses = WitnessChecker(self.history, simulation.machines, simulation.manifests)
        self.copies = CopyChecker(simulation, self.history, self.witnesses)
        # Set from a conflict after too many unnoticed rollbacks until the next recovery.
        self.is_exempt = False
        self.exemption_count = 0
        # Set by a test that corrupts updates, or an acceptor's check of them.
        self.has_faulty_machine = False
        self._forked_generations: set[int] = set()
        # The boot id of the process in which each voter first signed.
        self._first_signers: dict[Voter, int] = {}
        self.proposed = self.history.proposed
        # By site, the position of its newest witnessed update.
        self.last_update_positions = [(0, 0)] * site_count
        self.saved: dict[bytes, Record] = {}
        # The records that published the versions which readers have received.
        self.seen_publications: tuple[Record, ...] = ()
        self.max_gap_updates = 0
        # By boot id and newest record, the cost in the budget file at each early visit.
        self._spent_costs: dict[tuple[int, bytes], set[float]] = defaultdict(set)
        self._is_sweep = manifest.walk.policy == "sweep"
        self.plans: list[RecoveryPlan] = []
        self._rows: dict[tuple[bytes, Certificate | None], LedgerRow] = {}
        self._voters: dict[tuple[bytes, Ballot], set[int]] = {}
        # By boot id, accepted record and ballot, the synced files when one was found damaged.
        self._names_before_damage: dict[tuple[int, bytes, Ballot], set[str]] = {}
        self._waiting_by_record: dict[bytes, WaitingSites] = {}
        # By record and site, the turns since its wait began, for each of the `WaitingSites`.
        self._wait_counts: dict[bytes, tuple[list[int], list[int]]] = {}

    @property
    def chosen(self) -> list[Record]:
        """The newest generation's records, by slot."""
        return self.history.newest.records

    def check_event(self, host: SimulatedHost, event: str, fields: Mapping[str, Any]) -> None:
        if event in CHANGE_EVENTS:
            self.faults.record_change(fields.get("duration_s") or 0.0)
        # A process can stop between creating a record and logging it.
        if event in ("proposed", "node_stopped"):
            self._note_records(host)
        elif event == "saved":
            with self._catch_exempt_conflicts():
                self._check_save(host, fields["slot"], fields["weights_hash"])
        elif event == "weights_unreadable":
            if any(isinstance(blob, CorruptedBlob) for blob in host.store.blobs.values()):
                self._simulation.machines[host.site].record_lost_files(self._simulation.loop.now)
            names = host.store.blobs.keys() - host.store.unsynced_blob_names
            for state in host.engine.replica.writer.list_states():
                for entry in state.acceptor.chain.entries:
                    key = host.boot_id, entry.record.hash, state.acceptor.accepted_ballot
                    self._names_before_damage.setdefault(key, set()).update(names)
        elif event == "early_visit_started":
            self._check_repeated_visit(host)
        elif event == "fork_detected":
            self._check_fork(host)
        elif event == "diff_rejected" and fields["cause"].startswith("slot"):
            if self.has_faulty_machine:
                return
            raise ViolationError(f"site {host.site} refused a valid update: {fields['cause']}")
        elif event == "message_rejected":
            raise ViolationError(f"site {host.site} rejected a peer's message: {fields['cause']}")

    def check_vote(self, host: SimulatedHost, data: bytes) -> None:
        _, record_hash, ballot = _VOTE_DECODER.decode(data)
        replacement = host.engine.replica.state.replacement
        if record_hash not in self.proposed:
            self._note_records(host)
            if replacement is not None and record_hash not in self.proposed:
                # `check_commit` gets the record of a replacement next.
                return
        record, voter = self.proposed[record_hash], host.engine.context.voter
        is_inherited = self._first_signers.setdefault(voter, host.boot_id) != host.boot_id
        if is_inherited and host.continuity_at_start is not Continuity.CONTINUOUS:
            raise ViolationError(
                f"P1: site {host.site} kept its voter id after a reboot or restore"
            )
        is_resumption = record.closes_term and host.engine.replica.state.resumption is not None
        if voter not in record.acceptors and not is_resumption:
            raise ViolationError(
                f"P1: site {host.site} voted in slot {record.slot}, which does not name its store"
            )
        voters = self._voters.setdefault((record_hash, ballot), set())
        # A vote that waited for its write may be for a record that has been decided meanwhile.
        is_open = any(
            record.slot >= len(item.records) and self.history.is_ancestor(item.records[-1], record)
            for item in self.history.branches[record.generation]
        )
        if host.site not in voters and is_open:
            self._check_vote_is_durable(host, record, ballot)
        voters.add(host.site)
        if len(voters) >= get_required_vote_count(record.acceptors):
            self._choose_record(record)

    def _choose_record(self, record: Record) -> None:
        for child in self.history.choose_record(record):
            self.copies.chosen_at.setdefault(child.hash, self._simulation.loop.now)
            self._check_committee_size(child)
            self._check_age(child)
            if child in self.history.newest and not self.is_exempt:
                self.witnesses.check_memberships(child)
                self._check_waits(child)

    def check_witnessed(self, site: int, records: Sequence[Record]) -> None:
        """Check the claim of `site` that the last of `records` is witnessed, with its ancestors."""
        history, record = self.history, records[-1]
        if record.hash not in history.witnessed_hashes:
            self.witnesses.check_quorum(site, record)
            self._check_extends_witnessed(record, history.witnessed_heads[record.generation])
            self.copies.check_witnessed(site, record, self._hosts[site].engine.context.manifest)
            for item in history.witness_record(record):
                if item.kind is Kind.UPDATE:
                    self.last_update_positions[item.author] = item.position
        for item in records:
            if item.hash not in history.witnessed_hashes:
                raise ViolationError(f"P4: site {site} keeps the abandoned slot {item.slot}")

    def _check_extends_witnessed(self, record: Record, heads: Iterable[Record]) -> None:
        conflicts = [self.history.list_conflicting(head, record) for head in heads]
        if conflicts and all(conflicts):
            slot = conflicts[-1][-1].slot
            self._require_exemption(
                ViolationError(f"P4: the witnessed slot {slot} has a rival", *conflicts[-1])
            )
            self._forked_generations.add(record.generation)

    def _check_repeated_visit(self, host: SimulatedHost) -> None:
        """Each private visit spends budget, so a walk without progress must not repeat them."""
        key = host.boot_id, host.engine.replica.latest.chain.tail.hash
        settings = host.engine.context.manifest.training.privacy
        self._spent_costs[key].add(host.budget.get_spent_cost("training", settings))
        if len(self._spent_costs[key]) > MAX_REPEATED_VISIT_COUNT:
            raise ViolationError(f"site {host.site} spends budget on visits in a stalled walk")

    def _check_fork(self, host: SimulatedHost) -> None:
        fork = host.engine.replica.state.fork
        if fork is None:
            self._check_dropped_saves(host)
            return
        older, newer = sorted((fork.own_row.record, fork.other_row.record), key=lambda r: r.slot)
        is_single = newer.generation not in self._forked_generations
        if is_single or self.history.is_ancestor(older, newer):
            raise ViolationError(f"P4: site {host.site} reports a fork, and there is none")

    def _check_dropped_saves(self, host: SimulatedHost) -> None:
        """A site may keep what a recovery dropped only after its removal, or after a rollback."""
        record, simulation = host.engine.replica.state.witnessed, self._simulation
        has_cause = simulation.manifest.sites[host.site].removed or any(
            damage.is_restore for machine in simulation.machines for damage in machine.damages
        )
        if self.history.newest.has_retained(record) or not has_cause:
            raise ViolationError(
                f"P2: site {host.site} reports dropped saves in slot {record.slot}"
            )

    def check_commit(self, site: int, records: Sequence[Record]) -> None:
        last = records[-1]
        if last.is_replacement and last.hash not in self.proposed:
            self.proposed.update((record.hash, record) for record in records)
            heads = self.history.witnessed_heads[last.generation]
            self._check_extends_witnessed(last, (head for head in heads if head.rank < last.rank))
            self._choose_record(last)
        for record in records:
            if self.history.is_chosen(record):
                continue
            if record.slot >= len(self.history.lineages[record.generation].records):
                raise ViolationError(
                    f"P1: site {site} committed slot {record.slot} without a quorum"
                )
            raise ViolationError(f"P4: site {site} committed a fork in slot {record.slot}")

    def check_batch(
        self, site: int, disk: SimulatedDisk, values: Mapping[str, bytes], rows: Sequence[LedgerRow]
    ) -> list[LedgerRow]:
        """Check a write, and return its rows as objects that all disks share, to save memory."""
        for row in rows:
            slot = row.record.slot
            if not self.history.is_chosen(row.record):
                raise ViolationError(f"P4: site {site} stored an uncommitted row in slot {slot}")
        stored, written = disk.values.get(ACCEPTOR_KEY), values.get(ACCEPTOR_KEY)
        if stored is not None and written is not None and stored != written:
            self._check_promise(site, _STATE_DECODER.decode(stored), _STATE_DECODER.decode(written))
        if WITNESS_KEY in values and WITNESS_KEY in disk.values:
            self.witnesses.check_promise(site, disk.values[WITNESS_KEY], values[WITNESS_KEY])
        if IDENTITY_KEY in values:
            self.witnesses.record_identity(site, values[IDENTITY_KEY])
        return [self._rows.setdefault((row.record.hash, row.certificate), row) for row in rows]

    def _check_promise(self, site: int, old: AcceptorState, new: AcceptorState) -> None:
        if get_term_id(old.chain.anchor) != get_term_id(new.chain.anchor):
            return
        is_newly_accepted = new.chain.uncommitted_count and new.chain.tail != old.chain.tail
        if new.promised_ballot < old.promised_ballot or (
            is_newly_accepted and new.accepted_ballot < old.promised_ballot
        ):
            raise ViolationError(f"P1: site {site} broke its promise to {old.promised_ballot}")

    def check_read(
        self, site: int, version: Version, min_step: int | None, seen_publications: Sequence[Record]
    ) -> None:
        """Without `min_step`, the bound is `seen_publications` as of the start of the read."""
        anchor = self._hosts[site].engine.replica.anchor
        generation, branches = anchor.generation, self.history.list_branches(anchor)
        publication = next(filter(None, (item.published.get(version) for item in branches)), None)
        if publication is None:
            raise ViolationError(f"P3: site {site} served the unpublished step {version.step}")
        if publication.hash not in self.history.witnessed_hashes:
            raise ViolationError(f"P3: site {site} served the unwitnessed step {version.step}")
        if publication not in self.seen_publications:
            self.seen_publications += (publication,)
        if min_step is None:
            records = self._exclude_other_branches(seen_publications, anchor)
            min_step = max((record.published.step for record in records), default=0)
        if version.step < min_step:
            # Restores can revive a generation that a recovery had ended.
            recoveries = [plan.entry.record for plan in self.plans]
            with self._catch_exempt_conflicts():
                raise ViolationError(
                    f"P3: site {site} served step {version.step} after {min_step}",
                    *(record for record in recoveries if record.generation > generation),
                )

    def _exclude_other_branches(self, records: Iterable[Record], head: Record) -> list[Record]:
        """Return `records` without those that an exempt conflict has separated from `head`."""
        history = self.history
        return [
            record
            for record in records
            if record.generation not in self._forked_generations
            or all(record in item for item in history.list_branches(head, record.generation))
        ]

    def _check_committee_size(self, record: Record) -> None:
        if record.next_acceptors is not None:
            member_count = len(list_members(self.witnesses.get_manifest(record)))
            if (size := len(dict(record.next_acceptors))) < min(7, member_count):
                raise ViolationError(
                    f"P2: slot {record.slot} names {size} acceptors for {member_count} members"
                )

    def _check_age(self, record: Record) -> None:
        for violation in check_age_limits(record, self.witnesses.get_manifest(record)):
            raise ViolationError(violation)

    def check_recovery(self, plan: RecoveryPlan) -> bool:
        """Start the generation of `plan`, and return whether it loses a saved update."""
        first = plan.entry.record
        self._check_committee_size(first)
        last = self.history.witnessed
        kept = first if last.generation in self._forked_generations else last
        previous = self.history.list_branches(kept, last.generation)
        retained = [
            record
            for record in self.saved.values()
            if all(item.has_retained(record) for item in previous)
        ]
        self.survivors.check_recovery(first, plan.fenced_sites, retained)
        published_hashes = {item.published.weights_hash for item in self.proposed.values()}
        if first.published.update_count and first.published.weights_hash not in published_hashes:
            raise ViolationError("P3: recover publishes weights that no record has published")
        lineage = self.history.start_generation(plan.entry.record)
        self.plans.append(plan)
        self.is_exempt = False
        lost = [record for record in retained if not lineage.has_retained(record)]
        if lost:
            self._check_loss_was_announced(lost[0], [plan])
        self._check_steps_rise(plan)
        return bool(lost)

    def _check_steps_rise(self, plan: RecoveryPlan) -> None:
        """Compare with every step that was chosen or published, even if no reader has seen it."""
        first, history = plan.entry.record, self.history
        heads = [item.records[-1] for items in history.branches.values() for item in items]
        heads.remove(first)
        step = first.published.step
        if not plan.may_have_lost_saved_updates:
            heads = [head for items in history.witnessed_heads.values() for head in items]
            if any(
                item.published.step > step for item in self._exclude_other_branches(heads, first)
            ):
                raise ViolationError(f"P3: recover lowers the published step to {step}")
        elif any(item.step >= step for item in heads):
            raise ViolationError(f"P3: recover reuses the steps from {step} on")

    def _check_loss_was_announced(self, record: Record, plans: Sequence[RecoveryPlan]) -> None:
        if not any(plan.may_have_lost_saved_updates for plan in plans):
            raise ViolationError(
                f"P2: recover reported no loss, and the saved slot {record.slot} is lost",
                plans[0].entry.record,
            )

    @contextmanager
    def _catch_exempt_conflicts(self) -> Iterator[None]:
        try:
            yield
        except ViolationError as error:
            self._require_exemption(error)

    def _require_exemption(self, error: ViolationError) -> None:
        if not self.witnesses.is_conflict_exempt(error.conflicting_records):
            raise error
        self.exemption_count += not self.is_exempt
        self.is_exempt = True

    def _note_records(self, host: SimulatedHost) -> None:
        for record_hash, entry in host.engine.replica.state.uncommitted.items():
            if record_hash not in self.proposed:
                self.proposed[record_hash] = entry.record
                if entry.record.author == host.site:
                    view = host.engine.context.topology.get_view()
                    waiting = self.eligibility.list_waiting_sites(view, entry)
                    self._waiting_by_record[record_hash] = waiting

    def _check_vote_is_durable(self, host: SimulatedHost, record: Record, ballot: Ballot) -> None:
        stored = host.store.synced_values.get(ACCEPTOR_KEY)
        state = _STATE_DECODER.decode(stored) if stored else None
        if state is None or (state.accepted_ballot, state.chain.tail.slot) < (ballot, record.slot):
            raise ViolationError(f"P2: site {host.site} voted for the unsynced slot {record.slot}")
        # A load that finds damage removes the files, which the vote cannot have waited for.
        names = self._names_before_damage.get((host.boot_id, record.hash, ballot), set())
        if state.chain.tail.weights_hash not in list_synced_weights(host.store, names):
            raise ViolationError(
                f"P2: site {host.site} voted in slot {record.slot} without synced weights"
            )

    def _check_save(self, host: SimulatedHost, slot: int, weights_hash: str) -> None:
        lines = [item.records for items in self.history.branches.values() for item in items]
        holder = host.engine.context.holder
        records = [line[slot] for line in lines[::-1] if slot < len(line)]
        records = [record for record in records if record.next_holder == holder]
        record = next((item for item in records if item.weights_hash.hex() == weights_hash), None)
        if record is None:
            raise ViolationError(f"P2: site {host.site} saved slot {slot}, which is not chosen")
        if record.hash not in self.history.witnessed_hashes:
            raise ViolationError(f"P2: site {host.site} saved slot {slot}, which is not witnessed")
        if record.hash in self.saved:
            raise ViolationError(f"P2: slot {slot} was saved twice")
        members = host.engine.context.topology.static_view.members
        self.copies.check_save(host.site, record, len(members))
        self.saved[record.hash] = record
        later = [p for p in self.plans if p.entry.record.generation > record.generation]
        if later and not self.history.newest.has_retained(record):
            for item in self._exclude_other_branches([record], later[0].entry.record):
                self._check_loss_was_announced(item, later)

    def _check_waits(self, record: Record) -> None:
        """Check the bounds for every site that could train, and that each author could reach."""
        site_count = len(self.last_update_positions)
        waiting = self._waiting_by_record.get(record.hash, WaitingSites())
        on_route, ready = self._wait_counts.get(record.parent_hash) or 2 * ([0] * site_count,)
        bound = get_max_wait_turns(site_count)
        is_turn = record.kind in (Kind.UPDATE, Kind.SKIP, Kind.PASS)
        self.max_gap_updates = max(self.max_gap_updates, max(on_route) + is_turn)
        excluded_count = get_max_excluded_turns(site_count)
        for counts, limit in ((on_route, bound), (ready, bound + excluded_count)):
            if self._is_sweep and (wait := max(counts) + is_turn) > limit:
                site = counts.index(max(counts))
                raise ViolationError(f"P5: site {site} waited for {wait} turns")
        holder = self.chosen[record.slot - 1].next_holder
        holder_site = holder.site if holder else None

        def count_turn(counts: list[int], sites: Set[int]) -> list[int]:
            return [
                count + is_turn if site in sites and site != holder_site else 0
                for site, count in enumerate(counts)
            ]

        self._wait_counts[record.hash] = (
            count_turn(on_route, waiting.on_route),
            count_turn(ready, waiting.ready),
        )
