# Retaining, withdrawing and rolling back versions

## The problem

Three real nodes that publish every 3 s showed two faults. A step that an analyst queried twice a second was deleted at every
site after four publications, which is eight minutes by default. After `rollback 0`, `export --best` still wrote the version
that had been rolled back. There was also no way to stop serving a version.

## Retention

| Option | Result |
|---|---|
| Raise `retained_version_count` | A month's study needs 21,600 files |
| A list in the manifest | Chosen. It is signed, survives a lost disk, and the archive already fetches from its neighbors what it should have |
| A lease that a pinned read renews | Chosen too. The authority may be offline for days, so the list alone comes too late for most versions |

The list holds 16 versions and a site 8 leases: 2 GB for an adapter of 84 MB. A lease is local. Spreading it would let one
analyst fill 600 disks, and would need a rule for whose leases win. Its steps are stored, so a restart in the middle of a batch
job deletes nothing. The limit of 16 is checked when signing, not when decoding, so a reconciliation of two full lists loses neither.

## Withdrawal

It names weights, not a step, because a rollback or a lossy recovery publishes the same weights under a new step. It is
permanent, so merging two copies of the authority is a union.

The hard case is the newest version.

| Option | Result |
|---|---|
| Serve the previous version | Readers go back |
| Roll back automatically | Discards the training since the previous version, which the authority did not order |
| Publish the previous weights under the current step | A step would name two sets of weights, one in the ledger and one in the API |
| Refuse the reads that need it | Chosen. The refusal and the status name `rollback` |

Two things were missed in the first design. `export --best` requires a site that has reached the highest step that the client has seen, which
may be the withdrawn one; the list of versions therefore names the withdrawn steps. And the first test showed a site that was
down during the push serving the withdrawn version just after its start: it counted as caught up before it had heard a neighbor.
Reads now wait for a neighbor's manifest for up to 5 s after a start. They cannot wait for good, because an isolated site is
promised to answer reads with `min_step`. No rule can make such a site obey an order that cannot reach it.

A withdrawn baseline stays the baseline. It is never served, and replacing it by a worse version would loosen the limit.

## `best` after a rollback

Earlier releases kept `best` through a rollback on purpose, in case the new attempt turned out worse. But a rollback is
ordered for reasons that the loss does not show, such as notes that should not have been trained. Now `best` stays only if it
precedes the target. The discarded best is kept as a file, so a mistaken rollback can be undone by another.

Hiding the mark in the API alone was rejected: sites would disagree, and nothing would keep the replacement's file. The holder
writes the replacement into the record, and a site applies the same function to its list until then. That function also
reads the manifest's last order, so it corrects a ledger that an earlier release wrote. If that order has since been canceled, the
target is unknown, and only a withdrawal removes the mark.
