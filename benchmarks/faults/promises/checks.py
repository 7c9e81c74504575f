"""Holds the recorded history and the final disks against each promise."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from benchmarks.faults.promises.clients import digest_tensors
from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import COMMITTEE_SIZE, QUORUM_SIZE, History, Read
from benchmarks.faults.promises.lookahead_checks import check_lookahead
from benchmarks.faults.promises.privacy_checks import check_budgets, check_marker, check_refunds
from benchmarks.faults.promises.recovery_checks import check_recovery, check_repeated_rollbacks
from benchmarks.faults.promises.resource_checks import check_disks, check_processes
from benchmarks.faults.promises.status_checks import check_statuses
from benchmarks.faults.promises.version_checks import (
    check_damage_pauses,
    check_exported_losses,
    check_publications,
    score_exports,
)
from benchmarks.faults.promises.visit_checks import check_visit_gaps, get_proposal_times
from parallax_walk.adapter.weights import create_initial_weights, split_tensors
from parallax_walk.admin.authority import Authority
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ParallaxError
from parallax_walk.protocol.records import LedgerRow, Record, encode_vote
from parallax_walk.storage.ledger_reader import read_ledger

# Of the records that releases 0.1.0 and 0.2.0 wrote.
FORMAT_1_QUORUM_SIZE = 5
QUORUM_CLIENTS = ("http_read", "openai_stream", "http_export")


def get_quorum_size(record: Record) -> int:
    return min(
        len(record.acceptors), FORMAT_1_QUORUM_SIZE if record.format_version == 1 else QUORUM_SIZE
    )


def check_committees(
    history: History, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> None:
    """P2: every committee has seven distinct sites, or all members."""
    for record in records:
        if record.next_acceptors is not None and record.kind != "genesis":
            member_count = sum(not site.removed for site in manifests[record.manifest_serial].sites)
            size = len(dict(record.next_acceptors))
            message = f"{record} names {size} acceptors for {member_count} members"
            history.check_condition(size >= min(COMMITTEE_SIZE, member_count), "P2", message)


class Checks:
    def __init__(self, cluster: CheckedCluster, history: History) -> None:
        self.cluster, self.history, self.check = cluster, history, history.check_condition
        authority = Authority(cluster.authority_directory)
        paths = sorted((authority.directory / "manifests").iterdir())
        manifests = [authority.verify_manifest(path.read_bytes()) for path in paths]
        self.manifests = {manifest.serial: manifest for manifest in manifests}
        self.manifest = manifests[-1]
        self.site_ids = [site.site_id for site in self.manifest.sites]
        self.answers = [read for read in history.reads if read.step is not None]
        self.saves = [event for event in cluster.events if event["event"] == "saved"]
        self.proposal_times = get_proposal_times(cluster.events)
        self.records: list[Record] = [self.manifest.genesis]
        # Also the records that a recovery abandoned, by generation and slot.
        self.all_records: list[Record] = []
        self.counts: dict[str, float] = {"saved_count": len(self.saves)}

    def check_ledgers(self) -> None:
        """P1, P4: all ledgers that ever existed agree, and quorums signed them."""
        rows = set(self.history.destroyed_rows)
        for site_id in self.cluster.nodes:
            try:
                rows.update(read_ledger(self.cluster.get_state_directory(site_id)))
            except ParallaxError as error:
                self.history.add_violation("damaged database", f"{site_id}: {error}")
        records = {row.record.hash: row.record for row in rows}
        records[self.manifest.genesis.hash] = self.manifest.genesis
        self.all_records = sorted(records.values(), key=lambda record: record.position)
        by_slot = {record.slot: record for record in self.all_records}
        head = self.all_records[-1]
        while len(self.records) in by_slot and len(self.records) <= head.slot:
            self.records.append(by_slot[len(self.records)])
        self.check(self.records[-1] == head, "P2", f"no ledger had slot {len(self.records)}")
        lossy_records = self._check_recoveries()
        for record in set(self.all_records) - set(self.records):
            is_abandoned = any(
                record.generation < item.generation and record.slot >= item.slot
                for item in lossy_records
            )
            self.check(is_abandoned, "P4", f"ledgers disagree on slot {record.slot}")
        certified = [row for row in rows if row.certificate]
        certified_records = {row.record for row in certified}
        for position, count in Counter(record.position for record in certified_records).items():
            self.check(count == 1, "P4", f"{count} records are certified at {position}")
        for row in certified:
            signer_count = len({vote.site for vote in self._list_valid_votes(row)})
            has_quorum = signer_count >= get_quorum_size(row.record) or row.record.kind == "recover"
            self.check(has_quorum, "P1", f"slot {row.record.slot} lacks votes")
        # A recovery or a replacement also commits the uncertified records just before it.
        is_adopted = False
        for record in self.records[:0:-1]:
            if record in certified_records:
                is_adopted = record.kind == "recover" or record.is_replacement
            elif record.next_acceptors is not None:
                self.check(is_adopted, "P1", f"closing slot {record.slot} has no certificate")
        self.counts["admitted_loss_count"] = self.counts["saved_count"] - len(self.saves)
        self.counts["slot_count"] = len(self.records) - 1
        self.counts["regeneration_count"] = self.records[-1].epoch

    def _check_recoveries(self) -> list[Record]:
        """Return the first record of each recovery that warned of a loss."""
        history, records, lossy_records = self.history, self.all_records, []
        for recovery in history.recoveries:
            self.saves = check_recovery(
                history, recovery, records, self.saves, self.cluster.members
            )
            if recovery.may_have_lost_saved_updates:
                first = next(item for item in records if item.generation == recovery.generation)
                lossy_records.append(first)
                # A site can serve a version before it has written the row that publishes it.
                step = max(r.published.step for r in records if r.generation < first.generation)
                for read in self.answers:
                    is_earlier = read.finished_at < recovery.started_at
                    if is_earlier and read.step > step and self._has_lost_publication(read):
                        read.abandoned_at = read.abandoned_at or recovery.started_at
        return lossy_records

    def _has_lost_publication(self, read: Read) -> bool:
        """Return whether a proposal that no ledger has can have published the version of `read`."""
        stored = {(item.epoch, item.slot, item.step) for item in self.all_records}
        return any(
            key not in stored and key[2] >= read.step and time < read.finished_at
            for key, time in self.proposal_times.items()
        )

    def _list_valid_votes(self, row: LedgerRow) -> list:
        votes, data = [], encode_vote(row.record.hash, row.certificate.ballot)
        for vote in row.certificate.votes:
            for key in self.manifest.sites[vote.site].public_keys:
                try:
                    Ed25519PublicKey.from_public_bytes(key).verify(vote.value, data)
                except InvalidSignature:
                    continue
                votes += [vote] if vote.site in dict(row.record.acceptors) else []
        return votes

    def check_chain(self) -> None:
        """P1 to P3: one line of holders, each visit once, and versions from that line."""
        positions: Counter[int] = Counter()
        weights_hashes = {0: self.records[0].weights_hash}
        for parent, record in pairwise(self.records):
            label, manifest = f"slot {record.slot}", self.manifests[record.manifest_serial]
            is_linked = record.parent_hash == blake3(parent.data).digest()
            self.check(is_linked, "P4", f"{label} does not name its parent")
            if record.configuration > parent.configuration:
                has_signers = [site for site, _ in record.acceptors] == [record.configuration.site]
            else:
                has_signers = record.acceptors == (parent.next_acceptors or parent.acceptors)
            self.check(has_signers and record.configuration >= parent.configuration, "P1", label)
            is_election = record.kind in ("regenerate", "recover")
            self.check(record.epoch - parent.epoch == is_election, "P1", f"epoch of {label}")
            if not is_election and parent.next_holder is not None:
                self.check(record.author == parent.next_holder.site, "P1", f"author of {label}")
            is_step = record.kind in ("update", "rollback")
            if record.recovery and record.recovery.loss:
                is_step = True
                self.check(record.published.step > parent.step, "P3", f"step of {label}")
                if any(
                    item.published.weights_hash == record.published.weights_hash
                    for item in self.all_records
                    if item.generation < record.generation
                ):
                    weights_hashes[record.published.step] = record.published.weights_hash
            else:
                is_step |= record.kind == "recover" and record.weights_hash != parent.weights_hash
                self.check(record.step - parent.step == is_step, "P2", f"step of {label}")
            hashes = record.weights_hash, parent.weights_hash
            is_renamed = record.kind == "membership" and record.version_hashes == hashes
            self.check(is_step or is_renamed or len(set(hashes)) == 1, "P2", label)
            weights_hashes[record.step] = record.weights_hash
            published = record.published
            self.check(published.step >= parent.published.step, "P3", f"publication in {label}")
            self.check(weights_hashes.get(published.step) == published.weights_hash, "P3", label)
            if record.kind == "update":
                is_next = record.visit.data_position == positions[record.author]
                self.check(is_next, "P2", f"{label} repeats or skips data of its author")
                positions[record.author] = record.visit.data_position + record.visit.step_count
                self.check(not manifest.walk.paused, "pause", f"{label} trains during a pause")
                is_member = not manifest.sites[record.author].removed
                self.check(is_member, "removal", f"{label} is from a removed site")
        if self.history.final_slot is not None:
            serials = [item.rollback_serial for item in self.records if item.kind == "rollback"]
            self.check(len(set(serials)) == len(serials), "rollback", f"repeated order: {serials}")
            orders = {
                (item.rollback_serial, item.weights_hash)
                for item in self.all_records
                if item.kind == "rollback"
            }
            rollbacks = [weights_hash for _, weights_hash in sorted(orders)]
            self.check(rollbacks == self.history.rollback_hashes, "rollback", "orders != records")

    def check_saves(self) -> None:
        """P2: every acknowledgment is in the final ledger, once."""
        for slot, count in Counter(save["slot"] for save in self.saves).items():
            self.check(count == 1, "P2", f"slot {slot} was acknowledged {count} times")
        for save in self.saves:
            if save["slot"] >= len(self.records):
                # After a liveness violation, the ledgers have not converged.
                self.check(self.history.final_slot is None, "P2", f"lost: {save}")
                continue
            record = self.records[save["slot"]]
            actual = [save[name] for name in ("epoch", "step", "weights_hash", "author", "site")]
            receiver = record.next_holder and self.site_ids[record.next_holder.site]
            sites = [self.site_ids[record.author], receiver]
            expected = [record.epoch, record.step, record.weights_hash.hex(), *sites]
            self.check(actual == expected, "P2", f"the ledger has {expected} for {save}")

    def check_replay(self) -> None:
        """P2: training each committed visit once gives the ledger's weights and the exports."""
        import torch

        from parallax_walk.training.replay import replay_record

        torch.set_num_threads(1)
        model, training = self.manifest.model, self.manifests[min(self.manifests)].training
        notes = [load_node_config(self.cluster.get_config_path(s)).notes for s in self.site_ids]
        weights = create_initial_weights(model, training).match_hash(self.records[0].weights_hash)
        by_hash, by_step = {weights.weights_hash: weights}, {0: weights}
        by_record = {self.records[0].hash: weights}
        for record in self.all_records[1:]:
            weights = by_record.get(record.parent_hash, weights)
            if record.kind == "update":
                settings = self.manifests[record.manifest_serial].training
                inputs = (model, settings, notes[record.author])
                weights = replay_record(record, weights, by_hash, *inputs)
            elif record.kind in ("rollback", "recover"):
                weights = by_hash[record.weights_hash]
            elif record.kind == "membership" and record.weights_hash != weights.weights_hash:
                weights = weights.name_cryptographically()
            if weights.weights_hash != record.weights_hash:
                self.history.add_violation("P2", f"the replay diverges at slot {record.slot}")
                return
            by_record[record.hash] = by_hash[record.weights_hash] = by_step[record.step] = weights
            by_step[record.published.step] = by_hash[record.published.weights_hash]
        self.counts["replayed_step_count"] = sum(r.kind == "update" for r in self.all_records)
        for read in self.answers:
            is_export = read.request == "export" and read.abandoned_at is None
            if is_export and (weights := by_step.get(read.step)):
                values = weights.values.astype(np.float32) * np.float32(weights.grid_step)
                tensors = {spec.name: view for spec, view in split_tensors(values, model)}
                self.check(read.content == digest_tensors(tensors), "export", str(read))

    def check_reads(self) -> None:
        """P3, and the promises of docs/analyst-guide.md."""
        versions = {(item.published.step, item.published.weights_hash) for item in self.all_records}
        published = dict(versions)
        self.check(len(published) == len(versions), "P3", "two versions have the same step")
        hold_end_times = self._find_hold_end_times()
        self.counts["held_version_count"] = len(hold_end_times)
        contents = defaultdict(set)
        for read in self.answers:
            is_held = read.finished_at < hold_end_times.get(read.step, 0)
            self.check(not is_held, "held version", str(read))
            is_known = read.step <= max(published) or self.history.final_slot is not None
            if is_known and read.abandoned_at is None:
                self.check(read.step in published, "P3", f"unpublished: {read}")
                expected_hashes = (None, published.get(read.step, b"").hex())
                self.check(read.weights_hash in expected_hashes, "P3", f"wrong hash: {read}")
            self.check(read.step >= (read.min_step or 0), "P3", f"below min_step: {read}")
            self.check(read.pinned_step in (None, read.step), "pinned read", str(read))
            if read.content is not None:
                contents[read.step, read.request].add(read.content)
        for key, texts in contents.items():
            self.check(len(texts) == 1, "one version", f"greedy answers to {key}: {texts}")
        # A quorum read is at least as new as any answer that any client got before it started.
        self._check_order(self.answers, [r for r in self.answers if r.client in QUORUM_CLIENTS])
        client_answers = [read for read in self.answers if read.client == "client_read"]
        self._check_order(client_answers, client_answers)
        for read in self.history.reads:
            self.check(read.status in (None, 200, 404, 429, 503), "API errors", str(read))
            is_refused = read.must_succeed and "version_unavailable" in read.error
            is_removed = read.site not in self.cluster.members and "was removed" in read.error
            self.check(is_removed or not is_refused, "local read", str(read))

    def _find_hold_end_times(self) -> dict[int, float]:
        """Only an unverified version can be published later, on evidence from another source."""
        causes, end_times = {}, {}
        for record in self.all_records:
            for item in record.review.held:
                causes[item.step], end_times[item.step] = item.cause, math.inf
            if causes.pop(record.published.step, None) == "unverified":
                key = record.epoch, record.slot, record.step
                end_times[record.published.step] = self.proposal_times.get(key, math.inf)
        return end_times

    def _check_order(self, earlier_reads: list[Read], later_reads: list[Read]) -> None:
        earlier_reads = sorted(earlier_reads, key=lambda read: read.finished_at)
        times = [read.finished_at for read in earlier_reads]
        newest_steps = [0, *accumulate((read.step for read in earlier_reads), max)]
        for read in later_reads:
            step = newest_steps[bisect.bisect_left(times, read.started_at)]
            self.check(read.step >= step, "P3", f"step {step} was seen before {read}")


def check_history(cluster: CheckedCluster, history: History) -> dict[str, float]:
    """Add violations to `history`, and return counts of what was checked."""
    checks = Checks(cluster, history)
    checks.check_ledgers()
    checks.check_chain()
    checks.check_saves()
    checks.check_reads()
    records, manifests = checks.all_records, checks.manifests
    check_committees(history, records, manifests)
    check_damage_pauses(history, records, manifests)
    check_repeated_rollbacks(history, records, checks.records)
    check_processes(history, cluster.events)
    check_disks(cluster, checks.records[-1])
    # A private visit has secret noise, and an earlier release has another optimizer.
    if not checks.manifest.training.privacy.enabled and not cluster.options.is_enrolled:
        checks.check_replay()
    counts = checks.counts | check_marker(cluster) | check_statuses(history)
    counts |= check_lookahead(history, records, manifests)
    counts |= check_publications(history, records, manifests)
    counts |= check_visit_gaps(history, records, manifests, cluster.events)
    counts |= check_budgets(cluster, records, manifests) | check_refunds(history)
    limit = checks.manifest.evaluation.max_loss_increase
    return counts | check_exported_losses(history, score_exports(cluster), records, limit)
