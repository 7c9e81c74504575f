"""What a starting process must establish before it takes part.

A certificate cannot show its ancestry beyond the elections that its record lists. A site that
adopted one from another history would lose its own. So a site that is further behind, after a start
or an outage, adopts only the certificate of a site whose ledger or list of elections shows that it
extends the newest witnessed record.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import Fork, is_conflict, is_same_history
from parallax_walk.protocol.learning import (
    check_certificate,
    commit_chain,
    get_row,
    is_chain_usable,
    is_descent_hidden,
    record_fork,
)
from parallax_walk.protocol.messages import AncestryReply, RowsSeen
from parallax_walk.protocol.outputs import AdvertiseVoter, Ready, RequestAncestry
from parallax_walk.protocol.quorums import can_committee_admit, list_voting_memberships
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.rejoin import Identity
from parallax_walk.protocol.state import ReplicaState


def start_process(ready: Ready, stored_identity: Identity) -> None:
    """A record may name only a voter or a holder that the disk would remember after a crash.

    Any other would look like a restore. A site becomes neither before it advertises its voter id.
    """
    identity = ready.state.identity
    outputs = ready.immediate_outputs if identity == stored_identity else ready.durable_outputs
    outputs.append(AdvertiseVoter(identity.voter_id))


def check_ancestry(ready: Ready, anchors: Mapping[int, Record]) -> None:
    """Ask the sites whose anchors hide their ancestry, and take no part meanwhile."""
    ahead = [site for site, record in anchors.items() if is_descent_hidden(ready.state, record)]
    if ahead and ready.state.fork is None:
        if ready.state.is_caught_up:
            ready.update_state(is_caught_up=False)
        ready.immediate_outputs.append(RequestAncestry(ahead, ready.state.witnessed.slot))


def is_anchor_extended(anchor: Record, reply: AncestryReply) -> bool:
    """Return whether `reply` shows that its sender's ledger contains `anchor`."""
    # The records that follow one election form a single line.
    return (reply.slot, reply.election_id) == (anchor.slot, anchor.election_id) or any(
        row.record.slot >= anchor.slot and is_same_history(anchor, row.record) for row in reply.rows
    )


def receive_ancestry(ready: Ready, environment: Environment, reply: AncestryReply) -> None:
    """Adopt the sender's certificate if it extends what is witnessed. No rows prove nothing."""
    state, witnessed, committed = ready.state, ready.state.witnessed, reply.committed
    if state.fork is not None or not is_chain_usable(environment, committed):
        return
    if not is_descent_hidden(state, committed.anchor):
        return
    rows = [row for row in reply.rows if row.record.slot >= witnessed.slot]
    own_row = get_row(state.witness.witnessed)
    if conflicts := [row for row in rows if is_conflict(witnessed, row.record)]:
        # Only a row with votes proves the fork to other sites.
        row = min(conflicts, key=lambda row: row.signed_certificate is None)
        if row.signed_certificate is not None:
            check_certificate(environment, row.record, row.signed_certificate)
        record_fork(ready, Fork(own_row, row))
    elif is_anchor_extended(witnessed, reply):
        check_certificate(environment, committed.anchor, committed.certificate)
        commit_chain(ready, committed.get_prefix(1))
    elif reply.slot == witnessed.slot and reply.election_id is not None:
        check_certificate(environment, committed.anchor, committed.certificate)
        record_fork(ready, Fork(own_row, get_row(committed), reply.election_id))
    elif reply.slot == witnessed.slot and state.unconfirmed_hash != state.anchor.hash:
        ready.update_state(unconfirmed_hash=state.anchor.hash)


def receive_rows_seen(ready: Ready, message: RowsSeen) -> None:
    """Count the disk as restored if it lacked, at this start, what an earlier process had stored.

    No generation abandons a witnessed row, and rows are stored together with their anchor.
    """
    state, (generation, slot) = ready.state, ready.state.start_position
    if message.boot_id == state.holder.boot_id:
        return
    has_gone_back = generation <= message.generation and slot < message.slot
    if has_gone_back and not (state.has_rejoined or state.identity.has_lost_state):
        identity = Identity(state.identity.voter_id, has_lost_state=True, is_restored=True)
        ready.update_state(identity=identity)


def finish_rejoin(ready: Ready, environment: Environment) -> None:
    """Record that this process knows all that preceded its start, and that its disk counts again.

    A disk that lost state may have forgotten an acknowledgment, so it needs a certificate that was
    the newest after the start. It may have forgotten a promise, so it needs proof that the
    committee was not replaced. A round gives that. So does the committee itself, if a replacement
    or a recovery would have fenced it.
    """
    state, acknowledged = ready.state, ready.state.witness.acknowledged.anchor
    if not state.has_rejoined and state.lease and was_newest(state, state.witnessed):
        ready.update_state(has_rejoined=True)
    is_unreplaced = (
        state.lease is not None
        or acknowledged.is_founding
        or can_committee_admit(
            list_voting_memberships(acknowledged, environment.member_list),
            state.identity.is_restored,
        )
    )
    if state.identity.has_lost_state and (
        ready.state.has_rejoined or (is_unreplaced and was_newest(state, acknowledged))
    ):
        ready.update_state(
            identity=replace(state.identity, has_lost_state=False, is_restored=False)
        )


def was_newest(state: ReplicaState, record: Record) -> bool:
    """Return whether no child of `record` had been certified when this process started."""
    return (
        state.rejoin_rank is not None and record.rank >= state.rejoin_rank and not state.is_fenced
    )
