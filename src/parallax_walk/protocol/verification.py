"""Checks of record links and certificates, shared by nodes and audits."""

from collections.abc import Callable, Sequence
from itertools import pairwise

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from parallax_walk.errors import InvalidMessageError, UnknownSiteError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.forks import is_conflict, is_on_line
from parallax_walk.protocol.records import (
    Certificate,
    Kind,
    Record,
    Signature,
    compute_hash,
    encode_vote,
)

# Arguments: public key, signature, signed bytes.
SignatureVerifier = Callable[[bytes, bytes, bytes], bool]
# The public keys of every site, by site index.
SiteKeys = Sequence[Sequence[bytes]]


def verify_ed25519(public_key: bytes, signature: bytes, data: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, data)
    except InvalidSignature:
        return False
    return True


def keeps_weights(parent: Record, child: Record) -> bool:
    """The holder of an idle walk may replace a linear hash by the cryptographic one."""
    hashes = child.weights_hash, parent.weights_hash
    is_renamed = child.kind is Kind.MEMBERSHIP and child.version_hashes == hashes
    return is_renamed or child.weights_hash == parent.weights_hash


def check_child(parent: Record, child: Record) -> None:
    """Raise InvalidMessageError unless `child` may follow `parent`."""
    is_recovery = child.kind is Kind.RECOVER
    changes_weights = child.kind in (Kind.UPDATE, Kind.ROLLBACK)
    starts_epoch = child.kind is Kind.REGENERATE or is_recovery
    is_elected = starts_epoch or (parent.next_holder is None and child.kind is Kind.MEMBERSHIP)
    rules = {
        "parent_hash": child.parent_hash == parent.hash,
        "slot": child.slot == parent.slot + 1,
        "epoch": child.epoch == parent.epoch + starts_epoch,
        "published": parent.published.step <= child.published.step <= child.step,
    }
    if is_recovery:
        rules |= {
            "generation": child.generation > parent.generation,
            "step": child.step >= parent.step,
        }
    else:
        rules |= {
            "generation": child.generation == parent.generation,
            "step": child.step == parent.step + changes_weights,
            "weights_hash": changes_weights or keeps_weights(parent, child),
            "term": child.term == parent.child_term,
        }
    if child.is_replacement:
        rules |= {
            "kind": is_elected and child.closes_term,
            "configuration": child.configuration > parent.configuration,
            "acceptors": [voter.site for voter in child.acceptors] == [child.configuration.site],
        }
    elif not is_recovery:
        rules |= {
            "configuration": child.configuration == parent.configuration,
            "acceptors": child.acceptors == parent.child_acceptors,
            "ballot": child.ballot > parent.child_ballot
            if is_elected
            else child.ballot == parent.child_ballot,
            "author": is_elected
            or (parent.next_holder is not None and child.author == parent.next_holder.site),
        }
    for field, is_valid in rules.items():
        if not is_valid:
            raise InvalidMessageError(f"slot {child.slot}: {field} does not follow from its parent")


def check_chain(chain: Chain, site_count: int) -> None:
    """Raise InvalidMessageError unless `chain` is well formed. The certificate is not checked."""
    if not chain.entries:
        raise InvalidMessageError("a chain has no entries")
    for entry in chain.entries:
        record = entry.record
        if compute_hash(entry.walk_state) != record.walk_state_hash:
            raise InvalidMessageError(f"slot {record.slot}: the walk state does not match its hash")
        sites = [record.author, *(voter.site for voter in record.child_acceptors)]
        if record.next_holder is not None:
            sites.append(record.next_holder.site)
        if min(sites) < 0 or max(sites) >= site_count:
            raise UnknownSiteError(f"slot {record.slot} names a site outside the manifest")
    for previous, record in pairwise(entry.record for entry in chain.entries):
        is_after_gap = (
            record.parent_hash != previous.hash
            and record.configuration == previous.configuration
            and record.slot > previous.slot + 1
        )
        if not (is_after_gap and is_on_line(previous, record)) or is_conflict(previous, record):
            check_child(previous, record)


def is_valid_vote(
    record: Record, vote: Signature, data: bytes, keys: Sequence[bytes], verify: SignatureVerifier
) -> bool:
    """Return whether an acceptor of `record` signed `data` with one of its `keys`."""
    return any(voter.site == vote.site for voter in record.acceptors) and any(
        verify(key, vote.value, data) for key in reversed(keys)
    )


def verify_certificate(
    record: Record,
    certificate: Certificate,
    keys: SiteKeys,
    verify: SignatureVerifier = verify_ed25519,
) -> None:
    """Raise InvalidMessageError unless a quorum of the record's acceptors signed it."""
    data = encode_vote(record.hash, certificate.ballot)
    signers = {
        vote.site
        for vote in certificate.votes
        if 0 <= vote.site < len(keys) and is_valid_vote(record, vote, data, keys[vote.site], verify)
    }
    quorum_size = max(1, record.required_vote_count)
    if len(signers) < quorum_size:
        raise InvalidMessageError(
            f"slot {record.slot}: the certificate has {len(signers)} valid votes "
            f"and needs {quorum_size}"
        )
