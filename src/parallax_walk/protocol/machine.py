"""The one entry point of consensus: a state and an input give a `Ready`."""

from typing import assert_never

from parallax_walk.protocol import (
    backups,
    election,
    holder,
    inputs,
    learning,
    messages,
    reads,
    replacement,
    saves,
    startup,
    surveys,
    voting,
    witnessing,
)
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.records import Holder
from parallax_walk.protocol.state import Backup, ReplicaState


def apply_input(state: ReplicaState, event: inputs.Input, environment: Environment) -> Ready:
    """Return the next state, and what to store and send.

    Raises InvalidMessageError for a peer's malformed message, and ValueError for an input that
    the engine must not give. `state` is then still current.
    """
    ready = Ready(state)
    match event:
        case inputs.Receive(origin, message):
            _receive_message(ready, environment, origin, message)
        case inputs.ReceiveProposal(origin, proposal, is_repeat):
            voting.receive_proposal(ready, environment, origin, proposal, is_repeat)
        case inputs.AcceptLatest(collector, is_batching):
            voting.accept_latest(ready, environment, collector, is_batching)
        case inputs.RepeatVotes(collector):
            voting.repeat_votes(ready, environment, collector)
        case inputs.TakeToken(expects_save):
            holder.take_token(ready, expects_save)
        case inputs.ProposeChild(child):
            holder.propose_child(ready, child)
        case inputs.DropToken():
            ready.update_state(held_token=None)
        case inputs.AcknowledgeSaves(fetched):
            saves.acknowledge_saves(ready, environment, fetched)
        case inputs.LearnChain(chain):
            learning.learn_chain(ready, environment, chain)
        case inputs.LearnWitnessed(chain):
            learning.learn_witnessed(ready, environment, chain)
        case inputs.StartWitnessRound(call_id, committed, keeper_count, rows, kept_step):
            witnessing.start_round(
                ready, environment, call_id, committed, keeper_count, rows, kept_step
            )
        case inputs.RecordBackup(step, weights_hash, backup):
            backups.record_backup(ready, step, weights_hash, backup)
        case inputs.InstallManifest(generation, recovery):
            learning.install_manifest(ready, generation, recovery)
        case inputs.ReportFork(fork):
            learning.record_fork(ready, fork)
        case inputs.StartReadRound(round_id):
            reads.start_round(ready, round_id)
        case inputs.FinishReads():
            ready.update_state(read_round_id=0, read_replies={})
        case inputs.OpenBallot(seen_ballots):
            election.open_ballot(ready, environment, seen_ballots)
        case inputs.RequestPromises():
            election.request_promises(ready)
        case inputs.ProposeElected(child, unobtainable_hashes):
            election.propose_elected(ready, environment, child, unobtainable_hashes)
        case inputs.RequestReplacement(call_id, phase):
            replacement.request_replacement(ready, environment, call_id, phase)
        case inputs.ProposeReplacement(child, signature):
            replacement.propose_replacement(ready, environment, child, signature)
        case inputs.OpenSurvey(survey_id, min_generation):
            surveys.open_survey(ready, survey_id, min_generation)
        case inputs.RequestReports(survey_id):
            surveys.request_reports(ready, environment, survey_id)
        case inputs.CloseSurvey(survey_id):
            surveys.close_survey(ready, survey_id)
        case inputs.Start(stored_identity):
            startup.start_process(ready, stored_identity)
        case inputs.CheckAncestry(anchors):
            startup.check_ancestry(ready, anchors)
        case inputs.CatchUp():
            ready.update_state(is_caught_up=True)
        case inputs.FinishRejoin():
            startup.finish_rejoin(ready, environment)
        case _:
            assert_never(event)
    return ready


def _receive_message(
    ready: Ready,
    environment: Environment,
    origin: int,
    message: messages.ProtocolMessage | messages.MemberRequest | messages.MemberReply,
) -> None:
    match message:
        case messages.Votes():
            saves.receive_votes(ready, environment, origin, message)
        case messages.MissedToken():
            saves.receive_missed_token(ready, environment, message)
        case messages.Commit():
            learning.learn_unrequested_chain(ready, environment, message.committed)
        case messages.WitnessRequest():
            witnessing.receive_request(ready, environment, origin, message)
        case messages.WitnessReply():
            witnessing.receive_reply(ready, environment, message)
        case messages.Witnessed():
            witnessing.receive_result(ready, message)
        case messages.ConfirmationRequest():
            witnessing.receive_confirmation_request(ready, origin, message)
        case messages.Confirmation():
            witnessing.receive_confirmation(ready, environment, message)
        case messages.BackupSummary(step, weights_hash, holders):
            backups.record_backup(ready, step, weights_hash, Backup(None, holders))
        case messages.BackupsRevoked(boot_id):
            backups.revoke_backups(ready, Holder(origin, boot_id))
        case messages.ReplacementRequest():
            replacement.receive_request(ready, environment, origin, message)
        case messages.ReplacementReply():
            replacement.receive_reply(ready, environment, message)
        case messages.ReadIndexRequest():
            reads.receive_request(ready, environment, origin, message)
        case messages.ReadIndexReply():
            reads.receive_reply(ready, environment, origin, message)
        case messages.PromiseRequest():
            voting.receive_promise_request(ready, environment, origin, message)
        case messages.Promise():
            election.receive_promise(ready, environment, origin, message)
        case messages.Reject():
            election.receive_rejection(ready, message)
        case messages.SurveyRequest():
            surveys.receive_request(ready, environment, origin, message)
        case messages.SurveyReply():
            surveys.receive_reply(ready, environment, origin, message)
        case messages.ForkProof():
            learning.receive_fork_proof(ready, environment, message.fork)
        case messages.AncestryReply():
            startup.receive_ancestry(ready, environment, message)
        case messages.RowsSeen():
            startup.receive_rows_seen(ready, message)
        case _:
            assert_never(message)
