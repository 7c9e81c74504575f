"""Which certificates a site adopts, which of them it knows as witnessed, and when it stops."""

from msgspec.structs import replace

from parallax_walk.errors import UnknownSiteError
from parallax_walk.protocol.acceptor import learn_commit
from parallax_walk.protocol.chain import Chain, create_root_chain, get_term_id, select_newest
from parallax_walk.protocol.environment import Environment
from parallax_walk.protocol.forks import (
    Fork,
    find_common_slot,
    is_ancestor,
    is_ancestry_hidden,
    is_conflict,
    is_first_history,
    is_on_line,
)
from parallax_walk.protocol.outputs import AdvertiseVoter, Ready
from parallax_walk.protocol.records import (
    Certificate,
    Entry,
    Kind,
    LedgerRow,
    Record,
)
from parallax_walk.protocol.rejoin import Identity, list_intact_ids
from parallax_walk.protocol.state import ReplicaState, WitnessState
from parallax_walk.protocol.verification import check_chain, verify_certificate

MAX_RECENT_COUNT = 32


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
    if fork := _find_fork(state, committed):
        record_fork(ready, fork)
        return
    if anchor.rank <= state.anchor.rank:
        return
    if anchor.generation != state.anchor.generation:
        # A recovery can abandon any record, and use its slot and epoch again.
        witness = WitnessState(committed, committed)
        ready.update_state(witness=witness, unwitnessed=(), pending_saves={}, backups={})
    elif anchor.configuration != state.anchor.configuration:
        _abandon_records(ready, anchor)
    if anchor.rank[:2] != state.anchor.rank[:2]:
        ready.update_state(rounds={}, replacement=None, rejoin_rank=None)
    ancestors = _find_ancestors(state, anchor)
    # An audit needs the certificate of a record that closes a term. The ledger sync brings it.
    # A record that a recovery or a replacement adopts may have no certificate on any site.
    is_adopted = anchor.kind is Kind.RECOVER or anchor.is_replacement
    ready.rows += [LedgerRow(r, None) for r in ancestors if is_adopted or not r.closes_term]
    ready.rows.append(get_row(committed))
    ready.committed_records += [*ancestors, anchor]
    _check_own_vote(ready, committed)
    acceptor = learn_commit(state.acceptor, committed)
    accepted, latest = acceptor.accepted, state.latest.rebase(committed)
    descendants: dict[bytes, Entry] = {}
    for entry in sorted(state.uncommitted.values(), key=lambda item: item.record.slot):
        record = entry.record
        is_linked = record.parent_hash == anchor.hash or record.parent_hash in descendants
        if is_linked or (record.slot > anchor.slot and is_on_line(anchor, record)):
            descendants[record.hash] = entry
    pending_saves = dict(ready.state.pending_saves)
    for record in (*ancestors, anchor):
        if save := pending_saves.get(record.hash):
            pending_saves[record.hash] = save._replace(is_committed=True)
    ready.update_state(
        acceptor=acceptor,
        fork=state.fork if anchor.generation == state.anchor.generation else None,
        committed=committed,
        recent_certificates=tuple(
            item
            for item in (*state.recent_certificates, state.committed)[-MAX_RECENT_COUNT:]
            if item.anchor.rank > state.witnessed.rank
        ),
        latest=latest if latest is not None and latest.rank >= accepted.rank else accepted,
        uncommitted=descendants,
        tallies={key: votes for key, votes in state.tallies.items() if key[0] in descendants},
        pending_saves=pending_saves,
        candidacy=state.candidacy if get_term_id(anchor) == get_term_id(state.anchor) else None,
    )


def learn_witnessed(ready: Ready, environment: Environment, chain: Chain) -> None:
    """Adopt the anchor of `chain`, which a peer knows to be witnessed."""
    if not learn_unrequested_chain(ready, environment, chain):
        return
    state, record = ready.state, chain.anchor
    conflicts = [
        own for own in (state.witness.witnessed, state.committed) if is_conflict(own.anchor, record)
    ]
    if record == state.anchor:
        set_witnessed(ready, state.committed)
    elif conflicts or record.rank > state.witnessed.rank:
        if record.kind is not Kind.RECOVER:
            check_certificate(environment, record, chain.certificate)
        if conflicts:
            record_fork(ready, Fork(get_row(conflicts[0]), get_row(chain)))
        else:
            set_witnessed(ready, chain.get_prefix(1))


def set_witnessed(ready: Ready, committed: Chain) -> None:
    """Record that a witness quorum has stored `committed`, if the anchor is shown to extend it."""
    state, record = ready.state, committed.anchor
    if record.rank > state.witnessed.rank and is_ancestor(record, state.anchor):
        acknowledged = select_newest([state.witness.acknowledged, committed])
        ready.update_state(
            witness=replace(state.witness, witnessed=committed, acknowledged=acknowledged),
            unwitnessed=tuple(item for item in state.unwitnessed if item.anchor.rank > record.rank),
        )


def is_descent_hidden(state: ReplicaState, record: Record) -> bool:
    """Return whether `record` is newer than the anchor, and may not extend what is witnessed."""
    return (
        record.rank > state.anchor.rank
        and is_ancestry_hidden(state.witnessed, record)
        and find_common_slot(state.anchor, record) < state.witnessed.slot
    )


def get_row(chain: Chain) -> LedgerRow:
    return LedgerRow(chain.anchor, chain.certificate)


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
    """Return False if `chain` needs a newer manifest or release. Raise if it is malformed."""
    if chain.entries and chain.tail.protocol_level > environment.max_protocol_level:
        return False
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
    has_conflict = _find_fork(state, chain) is not None
    if anchor.rank <= state.anchor.rank and not has_conflict:
        return True
    # Only a manifest starts a generation, and only `startup` commits a record of hidden ancestry.
    needs_manifest = anchor.kind is Kind.RECOVER or anchor.generation > state.anchor.generation
    if needs_manifest or is_descent_hidden(state, anchor):
        return False
    # After a fork alarm, only the same election proves the same history.
    if state.fork and anchor.election_id != state.anchor.election_id:
        return False
    check_certificate(environment, anchor, chain.certificate)
    commit_chain(ready, chain.get_prefix(1))
    return not has_conflict


def _find_fork(state: ReplicaState, chain: Chain) -> Fork | None:
    """A configuration certifies one line, which extends all that any earlier one had witnessed."""
    record = chain.anchor
    if record.configuration >= state.witnessed.configuration:
        if is_conflict(state.witnessed, record):
            return Fork(get_row(state.witness.witnessed), get_row(chain))
        if record.configuration == state.anchor.configuration and is_conflict(state.anchor, record):
            return Fork(get_row(state.committed), get_row(chain))
    return None


def _abandon_records(ready: Ready, successor: Record) -> None:
    """Drop the certified records that `successor`, of a later configuration, may not extend."""
    state = ready.state
    last_slot = max(state.witnessed.slot, find_common_slot(state.anchor, successor))
    if last_slot < state.anchor.slot:
        ready.first_abandoned_slot = min(last_slot + 1, ready.first_abandoned_slot or last_slot + 1)
        ready.rows = [row for row in ready.rows if row.record.slot <= last_slot]
    # The keepers of the remaining saves were acceptors of the committee that has been replaced.
    saves = {
        key: save._replace(kept_slot=None)
        for key, save in state.pending_saves.items()
        if last_slot >= min(save.entry.record.slot, state.anchor.slot)
    }
    ready.update_state(pending_saves=saves)


def _check_own_vote(ready: Ready, committed: Chain) -> None:
    """Give up the voter ids that precede a vote which `committed` shows and the disk lacks."""
    state = ready.state
    site, position = state.holder.site, state.acceptor.accepted_position
    ids = list_intact_ids(site, state.identity, position, [committed])
    if len(ids) == len(state.identity.voter_ids):
        return
    if not ids:
        ids = [state.holder.boot_id]
        ready.immediate_outputs.append(AdvertiseVoter(0))
        ready.durable_outputs.append(AdvertiseVoter(ids[0]))
    identity = Identity(ids[-1], tuple(ids[:-1]), has_lost_state=True, is_restored=True)
    ready.update_state(identity=identity)


def _find_ancestors(state: ReplicaState, anchor: Record) -> list[Record]:
    """Return the known uncommitted ancestors of `anchor`, oldest first."""
    ancestor_hashes = {anchor.parent_hash}
    records = []
    candidates = sorted(state.uncommitted.values(), key=lambda entry: -entry.record.slot)
    for record in (entry.record for entry in candidates if entry.record.slot < anchor.slot):
        # The records of one election form a single line, so gaps within it do not matter.
        if record.hash in ancestor_hashes or is_on_line(record, anchor):
            ancestor_hashes.add(record.parent_hash)
            records.append(record)
    return records[::-1]
