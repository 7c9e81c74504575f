"""Bugs that the simulator must catch. Each is installed with monkeypatch."""

from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.engine import pauses
from parallax_walk.engine.consensus import recovery, replica
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.ledger.stored_rows import LedgerScanner
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits import turn
from parallax_walk.engine.visits.early_visit import EarlyVisit
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.protocol import (
    candidate,
    election,
    holder,
    learning,
    leases,
    reads,
    records,
    rejoin,
    resumption,
    startup,
    voting,
)
from parallax_walk.protocol.acceptor import accept_proposal
from parallax_walk.protocol.records import INITIAL_BALLOT
from parallax_walk.protocol.rejoin import Continuity
from parallax_walk.protocol.state import PendingSave, ReplicaState
from parallax_walk.testbed.simulator.disk import SimulatedDisk
from parallax_walk.walk import policies


class PlantedBug(NamedTuple):
    """`fault_kinds` are those that expose the bug. `pattern` matches the expected violation."""

    install: Callable
    fault_kinds: tuple[str, ...]
    pattern: str


def skip_fsync(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "sync", lambda disk: None)


def shrink_quorum(monkeypatch):
    for module in (candidate, records):
        monkeypatch.setattr(module, "get_quorum_size", lambda count: count // 2)


def disable_fencing(monkeypatch):
    def accept_any_ballot(state, proposal, index):
        unfenced = replace(state, promised_ballot=INITIAL_BALLOT)
        accepted = accept_proposal(unfenced, proposal, index)
        if accepted is unfenced:
            return state
        return accepted and replace(
            accepted, promised_ballot=max(state.promised_ballot, proposal.ballot)
        )

    monkeypatch.setattr(voting, "accept_proposal", accept_any_ballot)


def acknowledge_before_commit(monkeypatch):
    monkeypatch.setattr(holder, "PendingSave", lambda entry, is_committed: PendingSave(entry, True))


def ignore_accepted_records(monkeypatch):
    monkeypatch.setattr(candidate, "select_chain", lambda committed, _: committed.get_prefix(1))


def let_wiped_site_vote(monkeypatch):
    monkeypatch.setattr(voting, "may_vote", lambda state, ballot: state.is_acceptor_site)


def vote_before_write(monkeypatch):
    call_when_stored = DurableWriter.call_when_stored

    def call_at_once(writer, callback):
        call_when_stored(writer, lambda: None)
        callback()

    monkeypatch.setattr(DurableWriter, "call_when_stored", call_at_once)


def vote_without_weights(monkeypatch):
    is_verified = WeightFiles.is_verified
    monkeypatch.setattr(
        WeightFiles,
        "is_verified",
        lambda files, key: is_verified(files, key) or files.is_queued(key),
    )


def serve_unpublished_version(monkeypatch):
    monkeypatch.setattr(
        Publisher, "list_published", lambda publisher: [publisher._replica.anchor.staged]
    )


def skip_read_index(monkeypatch):
    monkeypatch.setattr(reads, "is_published_step_confirmed", lambda *args: True)


def repeat_training_data(monkeypatch):
    monkeypatch.setattr(turn, "add_steps", lambda state, site, step_count: state)


def starve_last_site(monkeypatch):
    create_site_mask = policies.create_site_mask
    monkeypatch.setattr(
        policies, "create_site_mask", lambda sites: create_site_mask(sites - {6}) or 1 << 6
    )


def never_suspect_holder(monkeypatch):
    monkeypatch.setattr(Watchdog, "update_suspicion", lambda watchdog: not watchdog.get_watched())


def misread_continuity(monkeypatch, actual, assumed):
    def renew_identity(stored, continuity, *ids):
        return rejoin.renew_identity(stored, assumed if continuity is actual else continuity, *ids)

    monkeypatch.setattr(replica, "renew_identity", renew_identity)


def keep_voter_id_after_reboot(monkeypatch):
    misread_continuity(monkeypatch, Continuity.REBOOTED, Continuity.CONTINUOUS)


def treat_restore_as_reboot(monkeypatch):
    misread_continuity(monkeypatch, Continuity.RESTORED, Continuity.REBOOTED)


def change_decisions(monkeypatch, change):
    monkeypatch.setattr(
        election, "judge_reports", lambda *args: change(resumption.judge_reports(*args))
    )


def skip_missing_sites(monkeypatch, rule):
    change_decisions(
        monkeypatch, lambda item: resumption.ResumptionDecision(rule) if item.rule is rule else item
    )


def resume_blackout_without_all_acceptors(monkeypatch):
    skip_missing_sites(monkeypatch, resumption.Rule.BLACKOUT)


def resume_blackout_without_one_member(monkeypatch):
    change_decisions(
        monkeypatch,
        lambda item: (
            item._replace(missing_sites=frozenset()) if len(item.missing_sites) == 1 else item
        ),
    )


def resume_without_witnesses(monkeypatch):
    change_decisions(
        monkeypatch,
        lambda item: (
            resumption.ResumptionDecision(resumption.Rule.BLACKOUT) if item.restored_sites else item
        ),
    )


def demand_needless_recovery(monkeypatch):
    change_decisions(
        monkeypatch,
        lambda item: item._replace(rule=None) if item.rule is resumption.Rule.BLACKOUT else item,
    )


def ignore_receivers(monkeypatch):
    monkeypatch.setattr(resumption, "list_receivers", lambda chain: [])


def read_without_lease(monkeypatch):
    monkeypatch.setattr(leases.MajorityLease, "is_valid", lambda lease, now: True)
    monkeypatch.setattr(leases.MajorityLease, "is_lapsed", lambda lease, now: False)


def recover_without_delay(monkeypatch):
    monkeypatch.setattr(recovery, "RECOVERY_DELAY_S", 0.0)


def ignore_reported_proposals(monkeypatch):
    monkeypatch.setattr(resumption, "list_obtainable_proposals", lambda committed, reports: ())


def ignore_forgotten_votes(monkeypatch):
    for module in (rejoin, learning):
        monkeypatch.setattr(
            module, "list_intact_ids", lambda site, identity, *args: identity.voter_ids
        )


def ignore_second_history(monkeypatch):
    for module in (learning, startup):
        monkeypatch.setattr(module, "record_fork", lambda ready, fork: None)


def ignore_recovery_fence(monkeypatch):
    monkeypatch.setattr(ReplicaState, "is_fenced", property(lambda state: state.fork is not None))


def conceal_loss(monkeypatch):
    monkeypatch.setattr(recovery, "explain_loss", lambda *args: None)


def name_reachable_sites(monkeypatch):
    def create_pause(context, cause, reason, *args):
        return pauses.Pause(cause, reason, (context.site,), 1)

    monkeypatch.setattr(pauses, "_create_pause", create_pause)


def repeat_rollback(monkeypatch):
    get_pending_rollback = Publisher.get_pending_rollback
    monkeypatch.setattr(
        Publisher,
        "get_pending_rollback",
        lambda publisher, parent: get_pending_rollback(
            publisher, parent.replace_fields(rollback_serial=0)
        ),
    )


def keep_abandoned_rows(monkeypatch):
    find_gaps = LedgerScanner.find_gaps
    monkeypatch.setattr(
        LedgerScanner,
        "find_gaps",
        lambda scanner, slot, manifest: find_gaps(scanner, slot, replace(manifest, recovery=None)),
    )


def keep_work_on_discarded_ancestor(monkeypatch):
    monkeypatch.setattr(EarlyVisit, "is_discarded", lambda visit, tail: False)


def keep_old_early_visit(monkeypatch):
    monkeypatch.setattr(EarlyVisit, "is_too_old", lambda visit, tail, overtaken_count: False)


PLANTED_BUGS = [
    PlantedBug(skip_fsync, ("power_loss",), "P2: .* unsynced"),
    PlantedBug(shrink_quorum, ("partition",), "P1: .* without a quorum"),
    PlantedBug(disable_fencing, ("message_faults", "pause", "partition"), "P1: .* promise|P4"),
    PlantedBug(acknowledge_before_commit, ("kill",), "P2: .* not chosen"),
    PlantedBug(ignore_accepted_records, ("kill", "crash_point"), "P4: "),
    PlantedBug(let_wiped_site_vote, ("wipe",), "P1: .* does not name its store"),
    PlantedBug(vote_before_write, ("power_loss",), "P2: .* unsynced"),
    PlantedBug(vote_without_weights, ("slow_disk",), "P2: .* without synced weights"),
    PlantedBug(serve_unpublished_version, ("kill",), "P3: .* unpublished"),
    PlantedBug(skip_read_index, ("partition",), "P3: .* served step"),
    PlantedBug(repeat_training_data, ("kill",), "P2: replaying"),
    PlantedBug(starve_last_site, ("clock_jump",), "P5: "),
    PlantedBug(never_suspect_holder, ("kill",), "liveness: no update"),
    PlantedBug(keep_voter_id_after_reboot, ("blackout",), "P1: .* kept its voter id"),
    PlantedBug(demand_needless_recovery, ("restore", "blackout"), "liveness: .*needs_recovery"),
    PlantedBug(ignore_recovery_fence, ("recover",), "P2: recover reported no loss"),
    PlantedBug(name_reachable_sites, ("permanent_loss", "blackout"), "liveness: no update"),
    PlantedBug(repeat_rollback, ("rollback",), "P2: .* repeats a rollback"),
]
