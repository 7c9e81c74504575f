# Any number of restores

The rule for all members and the change-time marker were later replaced: see
[restores-and-proof.md](restores-and-proof.md).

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

## On separate machines

`scenarios/separate-machines.json` at `774698a`: 24 sites on 24 virtual machines, with readers on
another. Two consortia ran side by side, once each. One kept its state on a disk that drops unsynced
writes, and was restored with `cp -a`. The other ran on an ext4 image, which was copied without a
sync at each power loss and replaced by an older copy for a restore. A reboot was imitated by
deleting the volatile counter.

| Case | File copies | Disk images |
|---|---|---|
| Ten sites stop, the rest lose power, three are restored and start with the ten | Paused, named the other 11, resumed when they came | The same |
| A blackout; the last receiver's region stays off; six or seven acceptors are restored | Paused, named the region's 4 sites, resumed when they came | Paused and named them; then needed `recover` |
| A plain blackout | Resumed | Resumed |
| Saved updates and violations up to here | 1,522 and 0 | 1,540 and 0 |
| 21 sites are restored while three are off | Paused and named the three; then `recover`, which said that the newest weights were gone | Not run: this looks like a blackout |

The recovery in the second case was needed. The last receiver had just sent the token to a restored
acceptor, which could have saved it with votes that were all forgotten. It had not, so nothing was
lost, but no disk could show that. With file copies, exactly the nine restored sites of the first
two cases logged `restore_detected`, and no power loss was taken for a restore. With images,
certificates exposed 7 of 10.

## Cost and gain

`loopback-1mb.json` on 8 cores, just before and after the change, alternately: a median handoff
overhead of 12.6, 14.1 and 14.4 ms against 13.3, 14.8 and 13.9 ms, and 93.9 to 94.8% of the ceiling
against 93.7 to 94.1%. The author's extra write is the likely cost; the difference is near the noise.

`benchmarks/faults/simulate_losses.py` at 600 sites, in simulated seconds until a stock read and a new save:

| Loss | Runs | Read | Save |
|---|---|---|---|
| Each pair of regions, silently and for good | 15 | 0.1 | 0.5 to 4.5 |
| Three acceptors, silently and for good | 6 | 0.1 to 0.6 | 0.5 to 3.2 |
| A reboot of all sites | 3 | 1.2 to 1.8 | 2.0 to 2.8 |

## Mistakes

- The first rules let a resumption go on without an acceptor that could not write. The model check
  found that it can vote in an earlier ballot once its disk heals. It also found a fork through a
  spare participant under the witness rule. The first 200 simulator schedules had shown neither.
- The first sketch let the closing record name a holder. Without a site that can train, as with
  spent budgets, reads would then never have resumed after a blackout.
- An acceptor that had never been heard was named with voter id 0, and later counted as restored.
- An author kept its update only in memory. If all its voters and its receiver came back restored
  some seconds later, the resumption dropped a committed record. Sites now store uncommitted weights
  while no quorum is present. The first test of this passed without the fix.
- Moving a state directory away, running on an empty one and moving it back passed as continuous.
- After a recovery from a fork, sites of the other history kept serving their own older versions.
  Dropping all versions everywhere would have fixed it and destroyed every checkpoint. Only sites
  that may hold the other history drop theirs, and refill from their neighbors.

## Two histories

Sites adopt certificates across gaps all the time, so they cannot wait for the ancestors. A second
history always starts with an election, so each record carries the slot and a 32-bit digest of its
newest one, about 8 bytes. Two certificates then prove a fork at any distance, unless the longer
history had another election beyond the end of the shorter. The ledger copy finds those.

That was thought to be rare, but any restart of the longer side makes such an election. The
independent check then saw an intact site adopt the other history before its alarm, and `recover`
keep the longer history instead of the chosen one. A starting site now asks its neighbors for the row
of its own newest slot first, and after an alarm it adopts only records of its own election.
