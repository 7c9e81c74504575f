"""The sites that may have the weights of a chain."""

from parallax_walk.protocol.chain import Chain


def get_acceptor_sites(chain: Chain) -> list[int]:
    """Return the acceptors that hold, or are about to hold, weights of `chain`."""
    return [voter.site for voter in (*chain.anchor.acceptors, *chain.get_voters())]


def get_recent_holder_sites(chain: Chain) -> list[int]:
    records = [entry.record for entry in chain.entries[-3:]]
    receivers = [record.next_holder.site for record in records if record.next_holder]
    return [*(record.author for record in records), *receivers]
