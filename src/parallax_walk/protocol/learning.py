"""Which certificates a site adopts, what it then knows to be committed, and when it stops."""

from parallax_walk.errors import UnknownSiteError
from parallax_walk.protocol.acceptor import learn_commit
from parallax_walk.protocol.chain import Chain, create_root_chain, get_term_id
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import Fork, is_ancestry_hidden, is_conflict, is_first_history
from parallax_walk.protocol.outputs import AdvertiseVoter, Ready
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Certificate,
    Entry,
    Kind,
    LedgerRow,
    Record,
)
from parallax_walk.protocol.rejoin import Identity, list_intact_ids
from parallax_walk.protocol.state import PendingSave, ReplicaState
from parallax_walk.protocol.verification import check_chain, verify_certificate


def learn_chain(ready: Ready, environment: Environment, chain: Chain) -> bool:
    """Adopt the anchor of a peer's `chain` if it is newer. Return False if `chain` is refused."""
    ready.is_chain_refused = not _learn_anchor(ready, environment, chain)
    return not ready.is_chain_refused


def learn_unrequested_chain(ready: Ready, environment: Environment, chain: Chain) -> bool:
    """Like `learn_chain`, but an empty site that is catching up refuses its first certificate.

    The sender's anchor may predate every ledger row, and the site could then never leave it.
    """
    state = ready.state
    if not state.is_caught_up and chain.entries and is_first_history(state.anchor, chain.anchor):
        ready.is_chain_refused = True
        return False
    return learn_chain(ready, environment, chain)


def check_certificate(environment: Environment, record: Record, certificate: Certificate) -> None:
    verify_certificate(record, certificate, environment.site_keys, environment.verify_signature)


def commit_chain(ready: Ready, committed: Chain) -> None:
    """Adopt `committed`, a single entry whose certificate has been verified."""
    state, anchor = ready.state, committed.anchor
    anchor_row = LedgerRow(anchor, committed.certificate)
    if is_conflict(state.anchor, anchor):
        record_fork(ready, Fork(LedgerRow(state.anchor, state.committed.certificate), anchor_row))
        return
    if anchor.position <= state.anchor.position:
        return
    ancestors = _find_ancestors(state, anchor)
    # An audit needs the certificate of a record that closes a term. The ledger sync brings it.
    # A record that a recovery adopts may have no certificate on any site.
    is_recovery = anchor.kind is Kind.RECOVER
    ready.rows += [LedgerRow(r, None) for r in ancestors if is_recovery or not r.closes_term]
    ready.rows.append(anchor_row)
    ready.committed_records += [*ancestors, anchor]
    _check_own_vote(ready, committed)
    acceptor = learn_commit(state.acceptor, committed)
    accepted, latest = acceptor.accepted, state.latest.rebase(committed)
    descendants: dict[bytes, Entry] = {}
    for record_hash, entry in state.uncommitted.items():
        if entry.record.parent_hash == anchor.hash or entry.record.parent_hash in descendants:
            descendants[record_hash] = entry
    pending_saves = dict(state.pending_saves)
    for record in (*ancestors, anchor):
        if save := pending_saves.get(record.hash):
            pending_saves[record.hash] = PendingSave(save.entry, is_committed=True)
    ready.update_state(
        acceptor=acceptor,
        fork=state.fork if anchor.generation == state.anchor.generation else None,
        committed=committed,
        latest=latest if latest is not None and latest.rank >= accepted.rank else accepted,
        uncommitted=descendants,
        tallies={key: votes for key, votes in state.tallies.items() if key[0] in descendants},
        pending_saves=pending_saves,
        candidacy=state.candidacy if get_term_id(anchor) == get_term_id(state.anchor) else None,
    )


def install_manifest(ready: Ready, generation: int, recovery: Entry | None) -> None:
    ready.update_state(min_generation=max(ready.state.min_generation, generation))
    if recovery is not None:
        commit_chain(ready, create_root_chain(recovery))


def record_fork(ready: Ready, fork: Fork) -> None:
    """Stop for the rest of the generation, if `fork` shows two histories of it."""
    state, own = ready.state, fork.own_row.record
    if state.fork is None and own.generation == state.anchor.generation and fork.has_conflict:
        ready.update_state(fork=fork)


def receive_fork_proof(ready: Ready, environment: Environment, fork: Fork) -> None:
    """A fork that was found in rows without votes stops only the site that found it."""
    if ready.state.fork is not None:
        return
    for row in (fork.own_row, fork.other_row):
        certificate = row.signed_certificate
        if certificate is None or row.record.manifest_serial > environment.manifest_serial:
            return
        check_certificate(environment, row.record, certificate)
    record_fork(ready, fork)


def is_chain_usable(environment: Environment, chain: Chain) -> bool:
    """Return False if `chain` needs a newer manifest. Raise if it is malformed."""
    if chain.entries and chain.tail.manifest_serial > environment.manifest_serial:
        return False
    try:
        check_chain(chain, len(environment.site_keys))
    except UnknownSiteError:
        return False
    return True


def _learn_anchor(ready: Ready, environment: Environment, chain: Chain) -> bool:
    if not is_chain_usable(environment, chain):
        return False
    state, anchor = ready.state, chain.anchor
    has_conflict = is_conflict(anchor, state.anchor)
    if anchor.position <= state.anchor.position and not has_conflict:
        return True
    # Only a manifest starts a generation, and only `startup` commits a record of hidden ancestry.
    needs_manifest = anchor.kind is Kind.RECOVER or anchor.generation > state.anchor.generation
    if needs_manifest or is_ancestry_hidden(state.anchor, anchor):
        return False
    # After a fork alarm, only the same election proves the same history.
    if state.fork and anchor.election_id != state.anchor.election_id:
        return False
    check_certificate(environment, anchor, chain.certificate)
    commit_chain(ready, chain.get_prefix(1))
    return not has_conflict


def _check_own_vote(ready: Ready, committed: Chain) -> None:
    """Give up the voter ids that precede a vote which `committed` shows and the disk lacks."""
    state = ready.state
    site, position = state.holder.site, state.acceptor.accepted_position
    ids = list_intact_ids(site, state.identity, position, [committed])
    if len(ids) == len(state.identity.voter_ids):
        return
    boot_id = state.holder.boot_id
    if not ids:
        ids = [boot_id]
        ready.immediate_outputs.append(AdvertiseVoter(0))
        ready.durable_outputs.append(AdvertiseVoter(ids[0]))
    identity = Identity(ids[-1], tuple(ids[:-1]), has_lost_state=True, boot_ids=(boot_id,))
    ready.update_state(identity=identity)


def _find_ancestors(state: ReplicaState, anchor: Record) -> list[Record]:
    """Return the known uncommitted ancestors of `anchor`, oldest first."""
    ancestor_hashes = {anchor.parent_hash}
    records = []
    candidates = sorted(state.uncommitted.values(), key=lambda entry: -entry.record.slot)
    # Competing records that close a term each have children in the next initial ballot. All
    # candidates descend from the old anchor, so they share a line only if that opened the term.
    is_term_known = get_term_id(state.anchor) == (anchor.generation, anchor.term)
    is_single_line = is_term_known or anchor.ballot != INITIAL_BALLOT
    line = (anchor.generation, anchor.term, anchor.ballot) if is_single_line else None
    for entry in candidates:
        record = entry.record
        # The records of one ballot form a single line, so gaps within it do not matter.
        is_on_line = (record.generation, record.term, record.ballot) == line
        if record.hash in ancestor_hashes or (is_on_line and record.slot < anchor.slot):
            ancestor_hashes.add(record.parent_hash)
            records.append(record)
    return records[::-1]
