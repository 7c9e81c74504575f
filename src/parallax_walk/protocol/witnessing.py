"""Witness rounds, in which a quorum of members stores a certificate and so makes it final.

Any site may coordinate a round. A round covers the certificate's ancestors too, so the number of
rounds does not depend on the number of records.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.backups import may_witness, share_evidence
from parallax_walk.protocol.chain import Chain, select_newest
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import is_on_line
from parallax_walk.protocol.learning import (
    check_certificate,
    learn_unrequested_chain,
    set_witnessed,
)
from parallax_walk.protocol.leases import LEASE_DURATION_S, Lease
from parallax_walk.protocol.messages import (
    Confirmation,
    ConfirmationRequest,
    Witnessed,
    WitnessReply,
    WitnessRequest,
    create_witness_result,
)
from parallax_walk.protocol.outputs import AnswerCall, CallMembers, Ready
from parallax_walk.protocol.quorums import count_fencing_lists, has_witness_quorum, list_memberships
from parallax_walk.protocol.records import LedgerRow
from parallax_walk.protocol.saves import record_keepers
from parallax_walk.protocol.state import PendingConfirmation, ReplicaState, WitnessRound

# Rounds overlap while a quorum needs a slow disk.
MAX_OPEN_ROUND_COUNT = 16


def can_answer_call(state: ReplicaState, environment: Environment) -> bool:
    return environment.can_write and environment.is_connected and not state.is_fenced


def merge_replies(first: WitnessReply, second: WitnessReply) -> WitnessReply:
    return WitnessReply(first.call_id, first.sites | second.sites)


def start_round(
    ready: Ready,
    environment: Environment,
    call_id: int,
    committed: Chain,
    keeper_count: int,
    rows: Sequence[LedgerRow],
    kept_step: int,
) -> None:
    if not may_witness(ready.state, environment, committed.anchor):
        return
    if not share_evidence(ready, environment, committed.anchor):
        keeper_count = kept_step = 0
    rounds = [*ready.state.rounds.items(), (call_id, WitnessRound(committed))]
    ready.update_state(last_call_id=call_id, rounds=dict(rounds[-MAX_OPEN_ROUND_COUNT:]))
    hashed_rows = tuple((row.record.hash, row) for row in rows)
    request = WitnessRequest(call_id, committed, keeper_count, hashed_rows, kept_step)
    ready.immediate_outputs.append(CallMembers(request))


def receive_request(
    ready: Ready, environment: Environment, origin: int, request: WitnessRequest
) -> None:
    """Store the certificate and acknowledge it, unless a higher configuration was promised."""
    is_learned = learn_unrequested_chain(ready, environment, request.committed)
    state, committed = ready.state, request.committed.get_prefix(1)
    if not (
        is_learned
        and can_answer_call(state, environment)
        and committed.anchor.rank[:2] == (state.anchor.generation, state.promised_configuration)
    ):
        ready.immediate_outputs.append(AnswerCall(origin, WitnessReply(request.call_id)))
        return
    if committed.anchor.rank > state.witness.acknowledged.anchor.rank:
        ready.update_state(
            witness=replace(state.witness, acknowledged=committed),
            unwitnessed=(*state.unwitnessed, committed)[-MAX_OPEN_ROUND_COUNT:],
        )
    _store_rows(ready, environment, request)
    record_keepers(ready, environment, request)
    sites = frozenset(() if state.identity.has_lost_state else [state.holder.site])
    # A round that only renews leases need not wait for the slow writes of later ones.
    is_stored = (
        not request.rows
        and committed.anchor.rank <= state.witnessed.rank
        and environment.may_skip_write(committed.anchor)
    )
    outputs = ready.immediate_outputs if is_stored else ready.durable_outputs
    outputs.append(AnswerCall(origin, WitnessReply(request.call_id, sites)))


def _store_rows(ready: Ready, environment: Environment, request: WitnessRequest) -> None:
    """No child's parent hash would show that one of these records is damaged."""
    anchor = ready.state.anchor
    for record_hash, row in request.rows:
        record = row.record
        if record.hash == record_hash and record.slot < anchor.slot and is_on_line(record, anchor):
            if row.certificate is not None:
                check_certificate(environment, record, row.certificate)
            if row.certificate is not None or not record.closes_term:
                ready.rows.append(row)


def receive_reply(ready: Ready, environment: Environment, reply: WitnessReply) -> None:
    """A quorum ends the round and the earlier ones, unless it only renews leases.

    A backup may have been lost since its start.
    """
    state, call_id = ready.state, reply.call_id
    if call_id not in state.rounds:
        return
    committed, sites = state.rounds[call_id].committed, state.rounds[call_id].sites | reply.sites
    if committed.anchor.rank[:2] < (state.anchor.generation, state.promised_configuration):
        # A replacement may rely on this site's promise to end its rounds.
        return
    memberships = list_memberships(committed.anchor, environment.member_list)
    if has_witness_quorum(memberships[: count_fencing_lists(committed.anchor)], sites):
        _send_confirmations(ready, call_id, committed)
    if not has_witness_quorum(memberships, sites):
        ready.update_state(rounds={**state.rounds, call_id: WitnessRound(committed, sites)})
        return
    is_renewal = committed.anchor.rank <= state.witnessed.rank
    ready.update_state(
        rounds={
            key: item
            for key, item in state.rounds.items()
            if key > call_id or (is_renewal and item.committed.anchor.rank > state.witnessed.rank)
        }
    )
    if may_witness(state, environment, committed.anchor):
        set_witnessed(ready, committed)
    if ready.state.witness is not state.witness:
        others = environment.get_membership().reachable - {state.holder.site}
        anchor = committed.anchor
        ready.send_now(others, create_witness_result(anchor.election_id, anchor.rank))


def _send_confirmations(ready: Ready, call_id: int, committed: Chain) -> None:
    remaining = {}
    for site, pending in ready.state.confirmations.items():
        if pending.last_call_id < call_id:
            ready.send_now([site], Confirmation(pending.request, *committed.anchor.rank[:2]))
        else:
            remaining[site] = pending
    ready.update_state(confirmations=remaining)


def receive_result(ready: Ready, result: Witnessed) -> None:
    expected = create_witness_result(result.election_id, result.rank)
    if result.checksum not in (None, expected.checksum):
        raise InvalidMessageError("a Witnessed message does not match its checksum")
    state = ready.state
    known = (
        state.committed,
        state.witness.acknowledged,
        *state.unwitnessed,
        *state.recent_certificates,
    )
    if chains := [
        chain
        for chain in known
        if (record := chain.anchor).election_id == result.election_id
        and record.rank[:2] == result.rank[:2]
        and record.rank <= result.rank
    ]:
        set_witnessed(ready, select_newest(chains))


def receive_confirmation_request(ready: Ready, origin: int, request: ConfirmationRequest) -> None:
    """A repeat does not replace a request for which a round is under way."""
    state = ready.state
    known = state.confirmations.get(origin)
    is_repeat = known is not None and known.request.boot_id == request.boot_id
    if not (known and is_repeat and known.last_call_id < state.last_call_id):
        pending = PendingConfirmation(request, state.last_call_id)
        ready.update_state(confirmations={**state.confirmations, origin: pending})


def receive_confirmation(ready: Ready, environment: Environment, message: Confirmation) -> None:
    """A confirmation counts only for the process that asked, and the configuration it is in."""
    state, request = ready.state, message.request
    lease = Lease(
        message.generation, message.configuration, request.requested_at + LEASE_DURATION_S
    )
    is_own = request.boot_id == state.holder.boot_id and request.requested_at <= environment.time
    if is_own and lease[:2] == state.anchor.rank[:2]:
        ready.update_state(lease=max(lease, state.lease or lease))
