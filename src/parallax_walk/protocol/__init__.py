"""Every safety rule of the token consensus. Pure: no I/O, clock or random source.

Read in this order: records, chain, acceptor, replica, voting, holder, candidate, reads, rejoin,
resumption, forks. docs/protocol.md has the safety argument.
"""
