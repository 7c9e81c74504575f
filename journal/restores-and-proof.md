# Only proof resumes the walk

[restores.md](restores.md) has the design that this changes.

## Problem

Release 0.3.0 resumed after a known restore once every member had answered. On 24 machines and in the
simulator, nine sites with four acceptors and the token were cut off for 3 s and then restored. They
had acknowledged four updates in that time. All 24 answered, none had a trace, and the walk went on
without them. The simulator had an excuse for exactly this, which hid 68 of 301,499 schedules.

The same rule counted rebooted acceptors as witnesses beside a detected restore. With 21 of 24 disk
images restored and some of them detected, two saves were lost.

## Options

| Option | Result |
|---|---|
| Resume if all restored sites together are too few to have had the token | Rejected. Four acceptors can elect one of themselves, and be each other's receivers |
| Resume if the other sites saw no partition | Rejected. A cut shorter than the link timeout leaves no trace, and a timeout would decide |
| Resume if the rebooted acceptors intersect every quorum | Rejected. It is the second fault. The model check finds it at three acceptors |
| **Resume with continuous witnesses, or in a state that a plain blackout could have left** | Chosen |

The price is an operator in two cases that needed none: four acceptors restored at once, and a
blackout in which one acceptor or the last receiver lost its disk. Where a site still has the newest
record, `recover` adopts it, so nothing is lost that the old rule kept. The rule became shorter, and
the model's assertion stronger: a conflict now needs a whole quorum of undetectable restores.

The first version took any receiver with `has_lost_state` as restored. That includes a new site until
its first quorum read, so a blackout just after the start would have needed `recover`. A disk that
remembers the boot id of the named process now counts as intact.

The first start follows the same rule. A genesis acceptor that answers from a new state directory
makes it ask for `recover`, which is a nuisance but keeps one rule.

## What a pause names

The stage that asked for all members is gone, and with it the pause that named three sites and then
four more. Two other second stages remained. Without a majority or without four acceptors, nobody can
know the last receiver, so the pause now names every absent site. And an absent receiver may have
passed the token to another absent site, so the pause adds the absent sites that follow it on the
route. Both name more than is needed. The walk resumes as soon as those needed are back.

## Ordinary operations

The marker's change time moved with `tar --atime-preserve`, `chown`, `chmod` and hard links. After
the change above, each false alarm would have cost a `recover`.

| Evidence after a reboot | Result |
|---|---|
| Inode and change time (0.3.0) | Counts those four operations as restores |
| Inode alone | ext4 reuses the numbers after `rm -r` and `cp -a` |
| Inode and creation time | Right for both, but `cp -a` over existing files keeps them. To `stat`, that overwrite then equals a `chown` |
| A count in an extended attribute or a file time | Not built. Backup tools restore both |
| **Inode and creation time, and a file that is renamed at every write** | Chosen. An overwrite leaves the newer name in place, and `--delete` creates a new file |

The tests run 9 ordinary commands and 14 restores with the real tools, with and without a reboot.
Python 3.11 has no `statx`, so it is called through `ctypes`. The rename adds 30 to 55 µs to a
write of about 270 µs (two of three alternated pairs; the first was disturbed). It is not synced. If a power
loss drops it, a backup of exactly that earlier write can be copied in place unnoticed.

A matching counter used to end the check, so a run with another `RUNTIME_DIRECTORY` left a stale
counter that vouched for a backup. The markers are now always checked, and the database names its last
runtime directory, where the next run reads the counter and leaves it ahead. The reverse fault was
found by reading: a stale counter made the return to the first directory look like a restore. Only
a counter that is ahead counts now. A container cannot reach the host's counter, so a snapshot
rollback between a run in a container and one on the host stays invisible until a certificate exposes
it.

After 32 reboots in one pause, as in a container's crash loop, an acceptor had dropped the voter id
that its committee names, and counted as restored. Named ids are now kept.

## Reads across a recovery

Four old acceptors and a reader can be cut off or suspended together, and notice nothing. To them
that equals slow messages. So a read is safe only if it hears a site of the recovery's majority, or
if time is bounded.

| Option | Result |
|---|---|
| Spread the generation ahead of the manifest, in the link handshake or the advertisements | Not built. It closes the race at a heal, but suspended acceptors keep their links to each other and still answer |
| A majority of members confirms every read | Not built. It needs no clock, but at 600 sites each round is over 600 messages instead of 14, and waits for the median site |
| A random sample of members confirms every read | Not built. It is only probably right, and waits for the slowest of the sample |
| **Acceptors hold a 20 s lease from a majority, and `recover` waits 40 s** | Chosen |

This is the one rule in which time decides, and only across a recovery that missed a quorum. The
scripted test has a partition, a suspension and a restart, with a 1 MB manifest on 20 Mb/s links.
Without the lease, the first two serve step 3 after step 7. With the lease but without the wait, the
suspension still does. The first version of that test passed without any fix: the simulated authority
pushed its manifests to random sites, including the cut-off ones. It now uses one site, as the command
does, which also makes the random schedules harder.

In the simulator, on the 600 sites of `consortium.json`, renewals cost 1,210 frames and 51 kB a second
over all links: two frames per site. All other messages, at 1.7 updates a second and with a toy adapter,
were 2,500 frames and 2.1 MB. A renewal asks the nearest 60% first. Sharing one lease among the seven
acceptors would divide the cost by seven, and was not built.

## Five seeds

Each was reproduced on 0.3.0 and became a scripted test that fails without its fix.

| Seed | Cause | Fix |
|---|---|---|
| 2166197 | The read above | The lease |
| 2228738, 2385134 | Acceptors had four different tails, all with damaged weights. Each election found out about one, and they took 6, 9, 13 and 20 s | The first failure starts a survey, which rules out all tails at once and is repeated |
| 2266572 | A site restarted before it had compared two adjacent ledger rows, and a new process skipped all older rows | Every process compares the old rows too, 1,024 per scan |
| 2081090 | A voter id was advertised before it was stored | It is advertised after the write |

## Fixtures

The fixtures of 0.1.0 and 0.2.0 were checked by running their script again in checkouts of `89b8c74`
and `3d5fc98`. Schemas, format versions, manifest fields and file names match, and each release reads
exactly the expected values from its fixture. The two releases have the same formats, so nothing in
the files tells which of them wrote one.

## Runs

| Commit | Schedules | Exempt | Failed |
|---|---|---|---|
| Just before `b8b1c28`, with its changes | 12,000 | 71 | 0 |
| `77edc77` | 60,000 | 256 | 1 |
| `2c3c87a` | 8,500 | 38 | 0 |

The exempt share fell from 1.06% to 0.43%, and the share with a pause rose from 27% to 39%.

Seed 4039460 lost a saved update with only three of five disks restored from images. The fourth voter
was intact, but its copy of the weights was damaged. The resumption then left out its promise, because
the four rebooted acceptors without that record intersect every quorum. That was the same mistake in a
second place: a rebooted disk counted as a witness. Only continuous acceptors count now, so the walk
pauses for the weights. The model has no weights, and could not have found it.

On 24 machines, the results of a later repeat are in [verification.md](../docs/verification.md#restores-on-separate-machines).
The first run of the two restore cases paused correctly, but had nothing at stake. The cut-off sites
saved nothing, because the route between two of them led over the other side, and the three intact
sites had followed the newest weights. The second run slowed the links that cross the cut, and kept
the intact sites from training. One machine was lost after that run, with its log, so the counts of
lost updates can be one too low.
