# Any number of restores

## Problem

Five of seven votes tolerated two restored acceptors. Hospitals restore backups without asking each
other, and a third restore forked the ledger silently: in a test on 24 machines, 90 saved updates
were lost and 414 reads went back. The same quorum made the loss of three acceptors, or of 5 of the
15 pairs of regions, a case for the operator. [rejoin.md](rejoin.md) has the earlier design.

## Options

| Option | Result |
|---|---|
| A larger committee, such as six of nine | Not built. It tolerates one more restore, still assumes a count, and sends each diff to two more sites |
| A restarted acceptor recovers its state and votes again (crash vectors) | Not built. A promise or vote of its earlier process can still be in flight, so every message needs the vectors, and every count must check them |
| Every restart is a new voter (as in CCF) | Not built alone. Four killed processes would already need the rules for a blackout |
| **A restart keeps its voter id only with proof; all else is a new voter** | Chosen |

With the last, voters only stop. Ordinary operation is Paxos with a majority, whatever is restored,
and the rejoin step before voting disappeared. All the difficulty moves into one ballot, the
resumption, which may only close the term.

The proof is a counter in memory-backed storage. The earlier design rejected inode and change time
because disk images keep them and `chown -R` would need a recovery. Both objections remain true, but
matter less: the marker is consulted only after a reboot, and a false alarm only makes the walk hear
more sites. The marker alone was not enough. `rsync` skips an unchanged file, so the check also
covers the inode and times of the file that every write modifies.

## The quorum

A plain majority is three of five. Three sites restored by file copy could then be a whole quorum,
and the walk could never resume by itself. The quorum is therefore four wherever there are four
sites: unchanged up to five sites, and one less than before at six and seven.

Four of seven survives any two regions only if one region holds two acceptors and the others one.
Placement rebalanced only above two in a region, so after a regional outage it stayed at two pairs.

## What a blackout must hear

| Option | Result |
|---|---|
| All members | Rejected. At 600 sites some are always down |
| All acceptors and their neighbors | Rejected. That is dozens of sites, and a neighbor relays votes without storing them, so after a blackout it knows no more than any other site |
| All acceptors, a majority, and the sites that last got the token | Chosen |

Intact sites store a certificate every 5 s. That is too old to hold the last save, but new enough
to expose an acceptor whose backup is older: its signature is on a slot that its disk lacks. A
certificate has only four signatures, so only some restores are exposed. Any exposed restore
therefore voids the assumption that the other reboots were plain, and all members must answer.

To know who last got the token, an author stores its proposal just after sending it. Storing it
first would be a proof, and would put an fsync on the critical path.

If a whole quorum is known to be restored, no rule can prove that nothing was lost. Pausing for the
operator is safe, but then restoring the acceptors while all other sites run would need one. The
walk resumes if the intact majority was running throughout, or includes the last receivers. The
remaining hole is in [protocol.md](../docs/protocol.md#what-cannot-be-recognized).

## Mistakes

- The first rules let a resumption go on without an acceptor that could not write. The model check
  found that it can vote in an earlier ballot once its disk heals. It also found a fork through a
  spare participant under the witness rule. The first 200 simulator schedules had shown neither.
- The first sketch let the closing record name a holder. Without a site that can train, as with
  spent budgets, reads would then never have resumed after a blackout.
- Moving a state directory away, running on an empty one and moving it back passed as continuous.
- After a recovery from a fork, sites of the other history kept serving their own older versions.
  Dropping all versions everywhere would have fixed it and destroyed every checkpoint. Only sites
  that may hold the other history drop theirs, and refill from their neighbors.

## Two histories

Sites adopt certificates across gaps all the time, so they cannot wait for the ancestors. A second
history always starts with an election, so each record carries the slot and a 32-bit digest of its
newest one, about 8 bytes. Two certificates then prove a fork at any distance, unless the longer
history had another election beyond the end of the shorter. The ledger copy finds those.
