"""Bugs that the simulator must catch. Each is installed with monkeypatch."""

import inspect
import textwrap
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from parallax_walk.engine import pauses, site
from parallax_walk.engine.consensus import recovery, replica
from parallax_walk.engine.consensus.replacer import Replacer
from parallax_walk.engine.consensus.watchdog import Watchdog
from parallax_walk.engine.consensus.writer import DurableWriter
from parallax_walk.engine.ledger.stored_rows import LedgerScanner
from parallax_walk.engine.versions.publisher import Publisher
from parallax_walk.engine.visits import lookahead, turn
from parallax_walk.engine.visits.early_visit import EarlyVisit
from parallax_walk.engine.weights.files import WeightFiles
from parallax_walk.protocol import (
    candidate,
    holder,
    learning,
    leases,
    quorums,
    reads,
    records,
    rejoin,
    replacement,
    saves,
    startup,
    voting,
    witnessing,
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


def mutate_function(monkeypatch, function, original, mutated):
    """Replace the text `original` in the source of `function`, wherever it was imported."""
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(original) == 1
    namespace = dict(function.__globals__)
    exec(source.replace(original, mutated), namespace)
    monkeypatch.setattr(function, "__code__", namespace[function.__name__].__code__)


def acknowledge_before_commit(monkeypatch):
    monkeypatch.setattr(holder, "PendingSave", lambda entry, is_committed: PendingSave(entry, True))
    acknowledge_before_witness_round(monkeypatch)


def acknowledge_before_witness_round(monkeypatch):
    mutate_function(monkeypatch, saves.acknowledge_saves, "record.slot <= witnessed.slot", "True")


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


def shrink_witness_quorum(monkeypatch):
    mutate_function(monkeypatch, quorums.has_witness_quorum, "len(item & sites)", "1 + len(sites)")


def shrink_replacement_quorum(monkeypatch):
    monkeypatch.setattr(quorums, "MIN_SHARED_COUNT", 3)


def wait_for_every_member(monkeypatch):
    monkeypatch.setattr(quorums, "REPLACEMENT_PERCENT", 100)


def count_witnesses_that_lost_state(monkeypatch):
    mutate_function(monkeypatch, witnessing.receive_request, "state.identity.has_lost_state", "0")


def acknowledge_round_before_write(monkeypatch):
    mutate_function(monkeypatch, witnessing.receive_request, "durable_outputs", "immediate_outputs")


def rejoin_without_round(monkeypatch):
    monkeypatch.setattr(startup, "can_committee_admit", lambda *arguments: True)


def ignore_reported_proposals(monkeypatch):
    monkeypatch.setattr(replacement, "select_chain", lambda committed, proposals: committed)


def start_again_without_one_member(monkeypatch):
    mutate_function(monkeypatch, replacement._may_extend, "return has_all_answers and", "return")
    mutate_function(monkeypatch, Replacer._get_delay_s, "members <= view.reachable", "True")


def drop_old_members_at_once(monkeypatch):
    mutate_function(
        monkeypatch, quorums.plan_memberships, "(*lists, manifest_list)", "(manifest_list,)"
    )


def serve_unwitnessed_version(monkeypatch):
    monkeypatch.setattr(site, "create_witnessed_view", lambda view: view)


def read_without_lease(monkeypatch):
    monkeypatch.setattr(reads, "get_remaining_lease_s", lambda *arguments: 1.0)


def publish_without_delay(monkeypatch):
    monkeypatch.setattr(leases, "may_publish", lambda *arguments: True)


def recover_without_delay(monkeypatch):
    monkeypatch.setattr(recovery, "RECOVERY_DELAY_S", 0.0)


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
    def create_pause(context, shortfall):
        return pauses.Pause(shortfall.cause, shortfall.reason, (context.site,), 1)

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
    monkeypatch.setattr(EarlyVisit, "is_discarded", lambda visit, tail, is_holder: False)


def keep_old_early_visit(monkeypatch):
    monkeypatch.setattr(lookahead, "get_max_delay_updates", lambda member_count: 10**9)


PLANTED_BUGS = [
    PlantedBug(skip_fsync, ("power_loss",), "P2: .* unsynced"),
    PlantedBug(shrink_quorum, ("partition",), "P1: .* without a quorum"),
    PlantedBug(disable_fencing, ("message_faults", "pause", "partition"), "P1: .* promise|P4"),
    PlantedBug(acknowledge_before_commit, ("kill",), "P2: .* not chosen"),
    PlantedBug(acknowledge_before_witness_round, ("kill",), "P2: .* not witnessed"),
    PlantedBug(shrink_witness_quorum, ("permanent_loss", "kill"), "P2: .* as witnessed by"),
    PlantedBug(acknowledge_round_before_write, ("slow_disk",), "P2: .* as witnessed by"),
    PlantedBug(drop_old_members_at_once, ("add_site",), "P2: .* drops a list"),
    PlantedBug(serve_unwitnessed_version, ("slow_disk",), "P3: .* unwitnessed"),
    PlantedBug(ignore_accepted_records, ("kill", "crash_point"), "P4: "),
    PlantedBug(vote_before_write, ("power_loss",), "P2: .* unsynced"),
    PlantedBug(vote_without_weights, ("slow_disk",), "P2: .* without synced weights"),
    PlantedBug(serve_unpublished_version, ("kill",), "P3: .* unpublished"),
    PlantedBug(repeat_training_data, ("kill",), "P2: replaying"),
    PlantedBug(starve_last_site, ("clock_jump",), "P5: "),
    PlantedBug(never_suspect_holder, ("kill",), "liveness: no update"),
    PlantedBug(keep_voter_id_after_reboot, ("blackout",), "P1: .* kept its voter id"),
    PlantedBug(wait_for_every_member, ("wipe", "blackout"), "liveness: .*needs_recovery"),
    PlantedBug(wait_for_every_member, ("absence", "blackout"), "liveness: .*no_evidence"),
    PlantedBug(ignore_recovery_fence, ("recover",), "P2: recover reported no loss"),
    PlantedBug(name_reachable_sites, ("permanent_loss", "blackout"), "liveness: no update"),
    PlantedBug(repeat_rollback, ("rollback",), "P2: .* repeats a rollback"),
]
