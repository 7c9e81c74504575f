"""What a starting process must establish before it takes part.

A certificate cannot show its ancestry beyond the elections that its record lists. A site that
adopted one from another history would lose its own. So a site that is further behind, after a start
or an outage, adopts only the certificate of a site whose ledger or list of elections shows that it
extends the anchor.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import Fork, is_ancestry_hidden, is_conflict, is_same_history
from parallax_walk.protocol.learning import (
    check_certificate,
    commit_chain,
    is_chain_usable,
    record_fork,
)
from parallax_walk.protocol.messages import AncestryReply
from parallax_walk.protocol.outputs import AdvertiseVoter, Ready, RequestAncestry
from parallax_walk.protocol.reads import is_read_confirmed
from parallax_walk.protocol.records import LedgerRow, Record
from parallax_walk.protocol.rejoin import Identity


def start_process(ready: Ready, stored_identity: Identity) -> None:
    """A record may name only a voter or a holder that the disk would remember after a crash.

    Any other would look like a restore. A site becomes neither before it advertises its voter id.
    """
    identity = ready.state.identity
    outputs = ready.immediate_outputs if identity == stored_identity else ready.durable_outputs
    outputs.append(AdvertiseVoter(identity.voter_id))


def check_ancestry(ready: Ready, anchors: Mapping[int, Record]) -> None:
    """Ask the sites whose anchors hide their ancestry, and take no part meanwhile."""
    anchor = ready.state.anchor
    ahead = [site for site, record in anchors.items() if is_ancestry_hidden(anchor, record)]
    if ahead and ready.state.fork is None:
        if ready.state.is_caught_up:
            ready.update_state(is_caught_up=False)
        ready.immediate_outputs.append(RequestAncestry(ahead, anchor.slot))


def is_anchor_extended(anchor: Record, reply: AncestryReply) -> bool:
    """Return whether `reply` shows that its sender's ledger contains `anchor`."""
    # The records that follow one election form a single line.
    return (reply.slot, reply.election_id) == (anchor.slot, anchor.election_id) or any(
        row.record.slot >= anchor.slot and is_same_history(anchor, row.record) for row in reply.rows
    )


def receive_ancestry(ready: Ready, environment: Environment, reply: AncestryReply) -> None:
    """Adopt the sender's certificate if it extends the anchor. Missing rows prove nothing."""
    state, anchor, committed = ready.state, ready.state.anchor, reply.committed
    if state.fork is not None or not is_chain_usable(environment, committed):
        return
    if not is_ancestry_hidden(anchor, committed.anchor):
        return
    rows = [row for row in reply.rows if row.record.slot >= anchor.slot]
    anchor_row = LedgerRow(anchor, state.committed.certificate)
    if conflicts := [row for row in rows if is_conflict(anchor, row.record)]:
        # Only a row with votes proves the fork to other sites.
        row = min(conflicts, key=lambda row: row.signed_certificate is None)
        if row.signed_certificate is not None:
            check_certificate(environment, row.record, row.signed_certificate)
        record_fork(ready, Fork(anchor_row, row))
    elif is_anchor_extended(anchor, reply):
        check_certificate(environment, committed.anchor, committed.certificate)
        commit_chain(ready, committed.get_prefix(1))
    elif reply.slot == anchor.slot and reply.election_id is not None:
        check_certificate(environment, committed.anchor, committed.certificate)
        other_row = LedgerRow(committed.anchor, committed.certificate)
        record_fork(ready, Fork(anchor_row, other_row, reply.election_id))
    elif reply.slot == anchor.slot and state.unconfirmed_hash != anchor.hash:
        ready.update_state(unconfirmed_hash=anchor.hash)


def finish_rejoin(ready: Ready, arrival_id: int) -> None:
    """Record that a quorum of continuous acceptors confirmed the anchor after this start."""
    identity = ready.state.identity
    if is_read_confirmed(ready.state, arrival_id):
        if identity.has_lost_state:
            identity = replace(identity, has_lost_state=False, boot_ids=())
        ready.update_state(identity=identity, has_rejoined=True)
