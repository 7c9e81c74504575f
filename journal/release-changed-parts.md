# Checking the parts that changed last in 0.6.0

A model that wrote none of the code read the changes to `src/` after `d79f1dc8`, and tried the riskiest on real node processes with checkers of its own.
All runs used the built-in tiny model on loopback, on three cores of a saturated machine, so their times mean little.
They ran at `28fd5558`, or at `392e7b6a` where marked †. The two differ by one fix in the log of diffs.

## Found: eight disks can lose a saved update

The documents said that nine or ten disks hold a saved update above 16 members. Each routine rotation makes the learner an acceptor, and the next learner
is named 8 records later. After faults, the log had none for up to 25 records. An update whose author or receiver is an acceptor then has seven disks in the log and one backup.

24 nodes† ran at depth 6 without a fault. All were killed just after such an update was logged as saved, and the seven acceptors and one backup were wiped.

| Run | Disks with the update | Result |
|---|---|---|
| Just after a rotation, `visit_deadline_s` 10 | 8 | Paused with `no_weights`. `recover` announced a loss, and resumed before saved step 261 |
| The same at the default of 30 | 8 | The same, before saved step 173 |
| Just after a rotation, two backups | 9 | Resumed by itself |
| Control, with a learner | 9 | Resumed by itself |

The rule that every saved update has a backup outside the log held, and the loss was never silent. [The protocol](../docs/protocol.md#the-log-of-diffs) now states eight to ten disks.
The simulated test of the bound ends before the first rotation.

## Nothing else found

| Part | Method | Result |
|---|---|---|
| Loss of the log | 24 nodes, depth 6, 12 rounds in two runs. The first acceptor was killed, stopped, paused or left alone. Then the whole log was wiped (8 rounds), or 2 to 8 other disks with the newest saves. In some rounds every node was killed | All rounds resumed by themselves, 8 by a rebuild. All 645 saves were in the ledgers of four sampled sites per run |
| Number of disks | One run with 14 kills, stops, pauses and partitions of one to three acceptors. 56 times, all nodes were frozen and their weight files listed | The fewest disks with any saved update were 8 in 9 samples, and otherwise 9 to 12 |
| Loss beyond the bound | All nine disks of step 340 wiped | Paused with `no_weights`. `recover` announced the loss, and resumed from step 339 |
| Hashes and page joins | 400 random weights of up to 97 pages, narrow, wide and mixed, with three updates each, as a library under `d79f1dc8` and `28fd5558` | Identical hashes, encoded diffs, snapshots, checkpoints and values, and the same 28 range errors. Norms agree in the three digits compared |
| Restarted sites | 7 kills among 8 nodes at depth 3 | Each passed at most twice, dropped no visit, and had an update saved within 9 s |
| Verdicts† | 56 private nodes, two runs. One restarted six sites during every second evaluation. The other raised the rate 900 times | 11 verdicts, each after at least 48 evaluations. The 2 versions whose change was not shown to be within the limit were held, and the sites that listed a version agreed on its evidence. No version was clearly damaged |
| Imports under lookahead† | 4 imports of 6,000 notes and 2 removals | At most two dropped visits for each command, and none in between |

### The walk's clock

Eight private nodes ran at depth 3, with a version due every 10 s. A preloaded library changed one site's `CLOCK_BOOTTIME`. Each row is one phase of about 30 s.

| Fault | True time | The walk's time | Paced at 1.8 s: shortest time between updates |
|---|---|---|---|
| None | 30.0 s | 30.5 s | 2.05 s |
| Single nodes paused for 1 to 4.5 s | 33.5 s | 33.7 s | 2.08 s |
| All nodes paused for 1 to 4.5 s | 25.5 s | 25.5 s | 2.98 s |
| Single nodes cut off | 29.4 s | 29.8 s | not run |
| Single nodes killed | 31.1 s | 31.9 s | not run |
| One clock at half speed | 29.6 s | 30.4 s | not run |
| One clock at twice the speed | 30.2 s | 59.5 s | 4.42 s |
| A random clock jumps by 4 s, every 5.5 s | 33.3 s | 57.0 s | 4.60 s |
| The same by one hour | 30.2 s | 10,830 s | 2.30 s |

Pauses and outages add nothing. Fast and jumping clocks do, as [the design](walk-clock.md#limits) says, and versions were then staged up to every 4.1 s.
No update came sooner than the pace allows. The last three paced phases are weak evidence: load alone kept that run's updates 3.4 s apart.

### Patient cohorts

Two sites in each of two runs imported random exports with new patients, links, copied texts under new numbers, and rows of removed patients. Between them came removals, kills,
wiped state, lost or old budget files and restored notes. One run had no lookahead. The other† had depth 2, and started two further runs, with shares of 0.5 and 1.
A hook in the workers logged each note read and each charge. The checker identified patients by a tag in the text, and recomputed the Rényi costs itself.

In 15 cohorts, 581 charges and 31,055 reads, none of the 126 removed patients was read after the removal, no patient was read in two cohorts, and the highest `epsilon` was 7.9999 of 8.
20 patients were read in both splits. Each had two record numbers that were never linked, which [the guarantee](../docs/privacy.md#the-guarantee) excludes.

## The checkers' own mistakes

- The first count of disks ignored segment files, and reported as few as two. The first run's four rounds chose their disks with it.
- The first cohort checker attributed each read to the next charge. A survey is charged before it reads, and a prepared sample can be discarded, so it reported
  patients in two cohorts and an `epsilon` of 8.09. Attributed to the cohort at the time of the read, both disappeared.

## Not covered

Power losses, links with real bandwidth limits, and a damaged version among more than 50 sites. The cached results of a poll were only read, and exercised by the runs above.
A third cohort run was abandoned, because its fork server must be restarted for a new run.
