"""What a starting process must establish before it takes part.

A certificate cannot show its ancestry beyond its newest election. A site that adopted one from
another history would lose its own, before the copying of the ledger revealed the fork. So it first
compares its anchor with the ledgers of the neighbors that are ahead.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import Fork, is_conflict
from parallax_walk.protocol.learning import awaits_ancestry_check, check_certificate, record_fork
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
    """Ask the neighbors that are ahead, until all have said that they lack the rows.

    A neighbor that is silent is waited for as long as its link is up.
    """
    state, slot = ready.state, ready.state.anchor.slot
    ahead = [site for site, anchor in anchors.items() if awaits_ancestry_check(state, anchor)]
    if unanswered := [site for site in ahead if (site, slot) not in state.ancestry_gaps]:
        ready.immediate_outputs.append(RequestAncestry(unanswered, slot))
    elif ahead:
        ready.update_state(has_checked_ancestry=True)


def receive_ancestry(
    ready: Ready, environment: Environment, origin: int, reply: AncestryReply
) -> None:
    state, anchor = ready.state, ready.state.anchor
    if state.is_caught_up or reply.slot != anchor.slot:
        return
    ready.update_state(ancestry_gaps=state.ancestry_gaps | {(origin, reply.slot)})
    # Only a row with a certificate proves the fork to other sites, so those come first.
    for row in sorted(reply.rows, key=lambda row: row.certificate is None):
        if anchor.hash in (row.record.hash, row.record.parent_hash):
            ready.update_state(has_checked_ancestry=True)
        elif is_conflict(anchor, row.record):
            if row.certificate is not None:
                check_certificate(environment, row.record, row.certificate)
            record_fork(ready, Fork(LedgerRow(anchor, state.committed.certificate), row))


def finish_rejoin(ready: Ready, arrival_id: int) -> None:
    """Record that a quorum of continuous acceptors confirmed the anchor after this start."""
    identity = ready.state.identity
    if is_read_confirmed(ready.state, arrival_id):
        if identity.has_lost_state:
            identity = replace(identity, has_lost_state=False, boot_ids=())
        ready.update_state(identity=identity, has_rejoined=True)
