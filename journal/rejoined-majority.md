# Replacing the acceptors with a rejoined majority

## Problem

The log has eight disks. With 17 to 21 members, their loss leaves 9 to 13 with their state, and a [replacement](witness-rounds.md) needs 12 to 14. The backups held every save, but the walk waited for `parallax recover`.

The replacement quorum exceeds a majority only so that three unnoticed rollbacks lose nothing. Among 17, a round can consist of the eight lost disks and one survivor. If that one is a disk image, no disk knows the save.

## Options

| Rule | Result |
|---|---|
| Any majority with its state, if the others answer that they were wiped | One disk image loses a save. The model shows it |
| Each round needs four members outside the log, and the replacement all of those | Safe, but a majority would no longer be enough to save. Six absent sites of 17 could stop the walk |
| A smaller log below 22 members | Fewer copies of every save, for a rare fault. At 17 members it would have five disks |
| A majority of processes that have rejoined, beside absent members | The absent sites may only be cut off. They and one later disk image then witness a second history |
| **The same, once every member has promised** | Chosen |

A restore starts a new process, and a process that has rejoined knows all that was witnessed before its start. So none of them has forgotten a save, and one of them is in every witness quorum.
The promises of all members, the wiped ones too, leave the old acceptors no quorum, even with three later rollbacks.

**A wrong guess:** that promises of 60% would do for that. A round that began before the wipes can still have the replies of the lost disks. One survivor that promises, is rolled back and then gets the delayed request completes it.
Every member must therefore promise, and a promise ends the open rounds of its site. `models/witnesses.pml` has the rule, and each of these three conditions has a mutant that loses a save. It was checked without changes of membership.

## What no rule can do

- **A survivor has rebooted, and too few others remain.** It reads the same bytes as a disk image that forgot a round with the lost disks. Resuming would lose a save with one rollback, and 0.6.0 promises three.
- **The eight sites stay absent.** The nine others see the same in a partition. If they resumed, one later image among them would give the cut-off side a majority.

Both still need `parallax recover`. So does a plain restart of too many survivors during the pause, although that could be proved harmless: the proof would have to be stored, and no format was to change.

The rule applies above 16 members. In smaller consortia every member keeps the log, and their behavior was left alone.

## Cost

Two sets of sites in each reply of a replacement. Release 0.6.0 drops them, so one member of that release leaves only the earlier rule. The first version counted such a member's promise,
and a review found that it does not end that member's rounds. While members are absent, the status asks for them first, and names `recover` only if they are gone for good.

## On real nodes

Twenty tries with this change, with the default settings on four cores of a loaded machine. In each, a site outside the log was wiped, restored from a copy or removed.
After 20 to 28 s, all log sites were killed, and a second later started with empty disks.

| Members | Tries | Until the next save, s |
|---|---|---|
| 17 | 4 | 7 to 11 |
| 18 to 20 | 8 | 4 to 8 |
| 26 | 3 | 2 |
| 38 and 39 | 3 | 2 |
| 59 | 2 | 3 and 10 |

No try needed an operator, and a survivor's ledger had the weights' hash of every earlier `saved` event. The first site had the only backup of the newest save in just two tries, because each round adds a snapshot. One log had no learner.
Every wiped node reported the current step within 120 s, so the [one that once did not](round-snapshots.md#on-real-nodes) did not recur in 159 wipes of log sites.
