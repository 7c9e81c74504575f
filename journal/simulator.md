# The deterministic simulator

## Problem

Faults on real processes cost seconds each and cannot be replayed, and the Spin model checks the
rules but not the code. The bugs that matter need several rare events to coincide.

## Design

The shipped engine runs against a simulated `Host`. Choices, and what they replaced:

- **Invariants at the source, not only at the end.** A missing fsync shows in the final ledger only if
  five acceptors lose power at once. The checker instead sees every signature and asks whether the
  signer's synced disk backs it, and it counts a record as chosen when a quorum has signed, even if
  nobody collects the votes. The 13 planted bugs then take seconds to catch.
- **Faults follow events.** The first generator drew times and targets uniformly: 6 faults and 1.2
  regenerations per schedule, and one finding in 640 schedules. Faults now also fire, repeatedly, just
  after a proposal, a term-closing proposal or a regeneration, and can target the next sites on the
  route. That found two more bugs within 1,200 schedules.
- **Liveness is judged from the true state.** After the transient faults end, the walk must visit every
  connected healthy site, unless the permanent faults left no majority or no quorum. Those schedules,
  mostly of 7 sites, count as paused.
- **Link liveness uses timers**, not heartbeats, which would be most of the events.

A schedule costs 0.9 CPU-seconds, and 1.1 on an overloaded machine. The profile is flat,
with over 80% inside the engine, so only shorter schedules would help. A 600-site schedule costs about
2 to 3 CPU-minutes; it needed 2.8 GB until the disks shared their ledger rows.

## Bugs found

Each has a test in `tests/simulator/test_engine_regressions.py` that fails without the fix.

| symptom | rate | cause | fix |
|---|---|---|---|
| P4: a site committed records of a losing branch | 2 in 2,160 | Two competing records that close a term both have speculative children in the next term's initial ballot, so term and ballot do not identify one line. Code review and a run on separate machines found it too. | Uncommitted records that do not descend from the anchor are dropped, and the shortcut applies to an initial ballot only if the previous anchor opened that term. |
| P3: a site served a version that was never published | 2 in 2,160 | A staged version that is slow to spread is replaced by a later one. Its step then falls below the published step, which was the only test. | A site drops a staged version that it sees replaced and never saw published. |
| A healthy site's versions and ledger stopped | 2 in 2,800 | Both spread only between neighbors, and all of its neighbors had full disks. | Such a site asks the acceptors. |
| The ledger fell behind without limit under `route` placement | the first 600-site schedule | Neighbors pass on only a gapless prefix, which had to travel to each committee in turn: 3 slots a second against 24 committed, at 100 sites. Retention counts from that prefix. | A former acceptor collects rows directly from one committee after the other. The prefix now keeps pace. |
| An acceptor's ledger stopped | 4 in 100,000 | All of its live neighbors had full disks. Only former acceptors asked for rows, and in a small consortium an acceptor never leaves the committee. | A current acceptor asks too, once its ledger has stalled for 10 s. |
| P5: a healthy site got no visit | 1 in about 230,000 | The link-state digest was a sum of sequence numbers. Two sides that had each missed one advertisement had equal sums, and never resynchronized. | The digest is the XOR of a hash of each advertisement. |
| P5: a healthy site got no visit | 1 in 100,000 | Its advertisement was lost. Databases were resynchronized only after 5 s without any change, and another site crashed every 3.5 s. | A neighbor whose digest has differed for 10 s gets the database in any case. |

The first bug is not among the planted ones: 75 schedules aimed at it did not reproduce it, so it needs
the long run.

## One finding was the schedule's fault

Five restores within five seconds, in a consortium of five, erased every copy of one ledger row. The
generator had counted a restored site as caught up once it had any newer row. It now waits until the
site's ledger is complete again. The weights and the chain were unaffected. The limit remains that a
row which no disk holds stops every site's gapless prefix, and with it retention, until a recovery.

## Two findings that release 0.2.0 left open

In seed 287763 two of seven acceptors are wiped, and a third has the only copy of a record that it
accepted, on top of a corrupt weight file. The one remaining quorum must continue that record, because
with two restored acceptors it could have been committed. So the walk waits for `parallax recover`, as
with three lost acceptors. The generator had stopped counting the corrupt site as damaged.

At commit 5eb72e7, seed 156313 saves no update for 60 s. It uses the `simple` policy, and five neighboring sites of 14
have trainers that hang at every visit. Each offers itself again once its worker has restarted, so the
random walk moves among them and loses a visit deadline at each step. It leaves them, and saves its
first update, at 109 s. The sweep gives each such site one turn per round. Excluding a site for
longer after a hang would also lengthen its wait after a single transient one, so neither the engine
nor the checker was changed.

## Runs for release 0.2.0

At most two sites at a time had lost data. The runs took 51 CPU-hours on AMD EPYC virtual machines.

| Commit | Sites | Seeds | Paused | Faults | Updates | Regenerations | Violations of P1 to P4 | Of P5 | Liveness timeouts |
|---|---|---|---|---|---|---|---|---|---|
| `b42beff` | 7 to 40 | 200000 to 249999 | 954 | 501,174 | 2,842,261 | 81,322 | 0 | 0 | 0 |
| `1e9f0c1` | 7 to 40 | 200000 to 299999 | 1,842 | 1,002,599 | 5,648,726 | 162,524 | 0 | 1 | 1 |
| `1e9f0c1` | 600 | 1000 to 1099 | 0 | 1,206 | 115,475 | 173 | 0 | 0 | 0 |

The only source change between the two commits fixes that P5 violation. The timeout is seed 287763.

## Any number of restores

The generator used to admit at most two damaged sites, so it could never show the forks that three
restores caused. Without that limit a schedule may rightly end in a pause, or in a conflict that no
protocol could prevent. The checker needed to tell those from bugs.

| Question | Rejected | Chosen |
|---|---|---|
| Is a stall right? | Count it as paused if no quorum is left. An engine that always pauses would pass, and so would a wrong list of sites | Each cause has a predicate on the true state. A simulated operator repairs only what the pause names, and the walk must then resume |
| Is a fork excusable? | Trust the rule that the engine logged. A bug in that rule would excuse itself | A predicate on the machines' damage and on what the reachable sites held when the resumption began. The run then continues, and must end in the fork alarm |
| Do random faults find the forks? | Independent restores. They rarely line up with a stale majority | The `outage` fault scripts the whole shape: some sites stop, the rest walk on and fail, and stale and restored sites start first |
| How is a planted bug caught? | Drawn schedules alone. Of 14 new bugs, five were caught by none of 60 schedules aimed at them, and two only after seed 40 | A bug that is rare fails a scripted case instead |

A planted bug that lets the holder take a token twice was dropped: once a holder has proposed, its
child is the tail, so the rule is never reached. The Spin mutant with two children covers it.

A schedule cost 1.4 CPU-seconds after these changes: 0.6 with 7 sites and 3 with over 31. Slowing the
trainers during the final ledger check gained nothing measurable and weakened it, so that was undone. Drawing fewer large networks
did, and made room for five and six sites, which have a resumption rule of their own.

| Finding | Rate | Fix |
|---|---|---|
| A state directory that was moved away, replaced and moved back passed as continuous | 2 in 3,000 | A new store ends the counters of earlier ones at its path |
| The first committee named unheard sites with voter id 0, which later counted as restores | 6 in 10,000 | Such a site keeps its old id |
| `recover` failed for good when only older versions had survived | 1 in 3,000 | It falls back to any retained version |
| The only copy of the newest weights was corrupt, and was served and rejected forever, with no true pause | 1 in 4,000 | The source verifies its file after a rejection |
| A record that named an added site was rejected as invalid by sites with the older manifest | 1 in 200 | They wait for the manifest |
| A chosen record was dropped although its online author had the weights in memory | a scripted case | Reports list weights in memory |

The checker was wrong more often than the engine. It counted a rollback as an update that a site had
waited for, confused equal saves of two generations, and treated the restore of a disk's newest state
as damage.

The two open findings are closed. With a quorum of four, two wiped acceptors and one with a damaged
file leave a quorum. For the hung trainers, the earlier worry was a longer wait after one transient
hang, so a site now stays out only from its second failure in a row, for as long as those failures took.
With 5 of 14 neighbors hung under the `simple` policy, the longest time without a save in five runs of
300 s fell from 49-91 s to 25-31 s.

The liveness check allows 60 s without an update. It now allows two visit deadlines more for each hung
trainer, but only while every site reports skipped visits. The old generator failed at most two acceptors
for good. The new one can hang just under half of all sites, and a sweep must try each once: 19 sites
with a deadline of 6 s take 114 s, whatever the engine does.

Later runs, of about 110,000 schedules in all, found these:

| Finding | Rate | Fix |
|---|---|---|
| The status said that no site had the newest weights, although one that was no acceptor did | 3 in 40,000 | The candidate asks every site |
| A pause asked for `recover` on the strength of reports that had gone stale | 3 in 40,000 | All reports are refreshed |
| A resumption ignored a site with a newer certificate that connected during the survey | 1 in 44,000 | It waits for every reachable site |
| A site kept rows of another history without an alarm, because the row after them had no certificate | 1 in 44,000 | A stored descendant confirms that row |
| The audit failed on a recovery record that only a gap separated from a later, signed one | 2 in 44,000 | Such rows count as before a gap |

The last run for release 0.3.0 follows, and [restores-and-proof.md](restores-and-proof.md) has the fixes.

At commit `85af53d`, 301,499 schedules with seeds from 2,000,000 up took 86 CPU-hours on virtual
machines. They had 2.7 million faults, 14.5 million updates, 502,000 regenerations and 25 million reads.

| Outcome | Count |
|---|---|
| Forks or lost saved updates without an excuse | 0 |
| Schedules excused as `indistinguishable_from_blackout` | 3,130 |
| Schedules excused as `no_trace_at_any_member` | 68 |
| Schedules with a true pause | 81,804 |
| Of those, with every published version destroyed, so that `recover` was impossible | 17 |
| Recoveries that reported no loss, and lost nothing | 33,541 |
| Recoveries that warned of a loss, and how many of them lost a saved update | 67,766 and 8,016 |
| Failed schedules | 10 |

The faults are aimed at restores, so these shares say nothing about a real network. Five failures were
errors of the checks, and pass since those were corrected. The other five are open:

| Seed | Defect |
|---|---|
| 2166197 | `recover` ran while four acceptors were cut off but running. When the partition healed, they answered a stock read with an older version before they had the new manifest |
| 2228738, 2385134 | The weights of several uncommitted records were corrupt on all disks. The walk stalled for over 60 s without a `pause_reason` |
| 2266572 | After an excused conflict, one site kept a row of the other history and raised no alarm. Its audit fails |
| 2081090 | An acceptor was killed before its very slow disk had stored its new voter id, and counted as restored. With three wiped acceptors, the walk then asked for a needless `recover` |
Its five false alarms were seeds 2060876, 2072443, 2108117, 2122073 and 2285987. Each passes on that
engine with the corrected checks. Likely fixes for the open ones, none of them tried:

- A site could stay inactive while a reachable site advertises a newer manifest.
- A candidate gives up one unobtainable record per attempt, with a growing timeout. The survey for weights
  could rule out all of them at once.
- A site could advertise that it can write only after its first write.

## The sweep of release 0.4.0

The sweep was to have 300,000 schedules. It was stopped at 101,600, at `ae5f140`, because eight had failed and the
engine had to change. The 9,000 before it, a few commits earlier, had shown nothing. The seeds replay at that commit.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 24401908, 25402944 | A vote for a record that was not on disk | The vote waited for its write while `recover` reset the acceptor. The writer stores only the newest state, so the next write released it | Fixed: a change of generation drops waiting votes |
| 24401271, 25200846, 26102612, 26301033 | No update for 60 s, while the status asks for `recover` | Three: a site restarted before it had rejoined, took the token and lost power, and its boot id was never stored, so it counted as restored. One: noticing a forgotten vote also erased voter ids that were taken after the restore | Fixed. The second fix hid a restore, and was replaced; see below |
| 24703431 | Sites keep abandoned rows | Restores and corruption destroyed every row of generation 1. Pruning stops at that gap, and a manifest names only the newest recovery, so two abandoned rows of generation 0 spread again | Fixed: the manifest signs the position of every recovery |
| 24901554 | A read returns step 0 after step 11 | A recovery had announced the loss of step 11. The read began before the new generation published the identical version again, and ended 2 ms after. The checker asks whether step 11 is abandoned only at the read's end | The checker was wrong, and was replaced; see below |

Two scripted tests depended on the route that their seed drew, and failed when the route changed:

- Five hung trainers passed the token among themselves for 48 s, against a limit of 45. Each had to fail twice
  before its suspension, which allows 60 s. A site is now suspended after one failure, and the longest gap is 24.5 s.
- A row planted on one disk was copied by a neighbor before its site raised the alarm. The test now gives the others the
  true row.

## What was left after that sweep

### A fix that hid a restore

To keep the ids taken after a restore, a forgotten vote ended only the id that the committee names, and older
ones. A review found the hole. After a blackout the acceptors wait under new ids, and cast the resumption's votes
under those. Six of seven disks were imaged in that pause, six updates were saved, and the images were restored in a
second blackout. The seventh site's certificate showed the forgotten votes, yet the new ids survived, and the walk
resumed without the updates. The simulator's exemption made the same mistake, and excused it.

| Rule | Result |
|---|---|
| End every former id, as before | One needless `recover` in 100,000 schedules. It also misses a participant whose disk never had the committee's id |
| End every former id if the vote may be from a resumption | Passes the case. An election that adopts a closing record looks the same, so some needless pauses return. A survey still misses a site that has not learned the certificate |
| **Each vote in a certificate names its voter id** | Chosen, for 36 bytes a certificate. That id and the ids that the record names all precede the vote, so they end. The site and a survey use one function |

Votes of earlier releases have no id, and count under the ids in their record. The id is not signed, because
sites are not malicious and the signed bytes of a vote never change.

### The read of seed 24901554

P3 cannot hold for a version whose publication was on no disk that the recovery reached: nothing is left that
knows its step. A system fix would have to jump the step past an unknown number of lost ones, and would still serve
older weights. That loss is the one that `recover` announces. The read in question began
before step 11 was published again, so the engine was right. The checker compared values, and the simulated trainer
had produced the identical version twice.

Asking at the read's start as well was rejected, because the old exemption was already too wide in three ways:

| Case | Before | Now |
|---|---|---|
| The newest version seen was dropped, and an older one that was seen was kept | Any result passed | The older one binds |
| A site of the old generation serves a dropped version after a reader saw a higher step of the new one | Passed | A violation |
| A site of the old generation goes back among its own dropped versions | Passed | A violation |

The checker now remembers the record that published each version that a reader got. It binds every later stock
read, unless a recovery that warned of a loss dropped that record, in a generation up to the serving site's.

### Smaller findings

| Finding | Decision |
|---|---|
| A process that had not rejoined could get the token before its boot id was stored | It advertises its voter id only once its identity is on disk. A site that has rejoined needs no write |
| A site that missed two recoveries kept the versions that the first had abandoned, if a later election hid the other history | Found while reading for seed 24703431. It now keeps its list only across a single recovery |
| A site copied a row without a certificate or a stored child | Refusing it for good would leave a row whose child is lost with one copy. It is refused until the oldest gap has lasted 8 s. Behind a permanent gap, such rows are therefore copied at once |
| The walk state dropped unknown fields | They are passed on as raw bytes. Its nested values grow through a new field at the top level |
| The version of a stopped walk had a linear hash | The idle holder renames the weights in a `membership` record with a diff of zeros. Giving only the version another hash was rejected: every check relies on a version being the step and hash of a record |

Under lookahead, some committed updates get no `saved` event. In 80 drawn schedules with lookahead, 131 of 5,468
did not. In the 24 with more than one regeneration per 25 updates it was 45 of 624, and 14 of 46 in one of them.

| Cause | Updates |
|---|---|
| The receiver's process ended before the weights and the certificate were on its disk | 48 |
| The receiver never took that token | 34 |
| It had just been suspended, and reports no save then | 24 |
| A newer epoch was committed first, which fences the receiver | 22 |
| It was still waiting when the run ended | 3 |

No promise is touched. P2 covers acknowledged updates, and these are in the ledger once, like any other. Only a count
of `saved` events is too low. Killing the holder every 2.5 s cost 0.2% to 1.3% of the events, at depths 12, 4 and 0.

### Slow links and depths

None of 120 drawn schedules had a site too slow to follow the diffs: with 16 parameters, that takes a link of a few
kilobytes a second, on which no manifest arrives. A fifth of the schedules with lookahead and 9 to 20 sites now have
60,000 parameters, and two to four uplinks that need 1.1 to 3 periods for a diff, but are no slower than 1 Mb/s.
That is 2.8% of all schedules. Sixty of them cost 2.44 CPU-seconds each, against 2.24 without, which adds 0.6% to the mean.
Every depth was drawn already, each fixed one in 0.6% of the schedules, which a small sample misses.

One of the first 300 such schedules, seed 35006460, found a defect. An acceptor got every diff whatever its link.
The walk needs only a quorum, so the diffs for a slow one piled up, 5.7 MB in a minute. Priority is strict, so that site
got no ledger rows and no versions any more. In 4 of 121 schedules aimed at this, such a frame waited over 10 s.

| Option | Result |
|---|---|
| A minimum share for low priorities, in the link layer | Not built. The queue would still grow, and every prefetch on a slow link would pay for it |
| Pace the walk to the slowest acceptor | Not built. One region of slow sites would slow down all 600 |
| Send those diffs at the lowest priority | The longest wait fell from 60 s to 5.8 s. But the acceptor then fetched each new tail, and in a scripted case the replies piled up instead |
| **Treat it like any slow site while a quorum of faster acceptors is up** | Chosen. The longest wait in 251 schedules was 3.9 s. Seven sites, one at 1.2 Mb/s, made 376 updates in 24 s instead of 300, and published step 361 instead of 77 |

A limit remains. At 0.7 Mb/s in that case, a round is shorter than one transfer of complete weights. The fetches for the
site's own saves then pile up, and its versions fall behind.

## The second sweep

At `c43f2b6`, 62,000 schedules had no failure, of the 300,000 that are the goal. The sweep ran out of machine time: a
schedule costs 1.2 CPU-seconds. Its seeds start at 40,000,000, 41,000,000 and so on up to 45,000,000, with at most
14,000 from each. They replay with Python 3.14, whose sums of floats differ from those of 3.11.

| Attempt at a cheaper schedule | Gain |
|---|---|
| An optimized build of Python 3.14, instead of an unoptimized 3.11 | 23% |
| Its JIT compiler | 14% slower |
| Freezing the imported modules, for the collection after each schedule | 5% |
| No collections during a schedule, or another allocator | none |

The profile is flat. Polls take about half of the time, in twenty components of which none has more than 8%.

Seed 44002475 looked like a livelock, and its batch was stopped and run again in parts. It passes after 508 CPU-seconds.
A clock jumped during a visit that then failed, so the visit seemed to have taken minutes, and the site was suspended
for the maximum of 600 s while the others made 24,000 updates. A machine that is suspended during a visit would do the
same. Limiting the counted duration by the visit's deadline would mend that. It breaks no promise, and was left alone so
that the sweep stays one of the shipped engine.

## Counts of the later sweeps

The second sweep lacked the final restores of all sites and the check of
surviving weights, and an exempt conflict ended its other checks.
Its 62,000 schedules took 20 CPU-hours on virtual machines, with Python 3.14. They had 520,000 faults,
3.1 million updates, 95,000 regenerations and 5.5 million reads. Each fixed lookahead depth was in 570 or more of them,
`auto` in 7,637, a large manifest in 17,443, and a link too slow for the diffs in 1,056.

| Outcome | Count |
|---|---|
| Failed schedules | 0 |
| Exempt schedules | 274 |
| Schedules with a true pause | 24,559 |
| Of those, with every published version destroyed, so that `recover` was impossible | 1 |
| Recoveries that reported no loss, and lost nothing | 6,169 |
| Recoveries that warned of a loss, and how many of them lost a saved update | 23,582 and 1,693 |

The next sweeps ran on commits that lead to 0.5.0. About 500 of the first row's seeds had also served to develop its fixes.

| Commit | Schedules | Failed | Exempt | With missed weights |
|---|---|---|---|---|
| `0f83be8` | 1,213 | 0 | 4 | 3 |
| `ed32df8` | 1,009 | 2: seeds 46042409 and 46042228, both since fixed | 3 | 2 |
| `d18595a` | 1,172 | 0 | 4 | 1 |

The last column counts [recoveries from older weights](bugs/weights-copied-after-the-database.md), which the checker then allowed.

Without that allowance, 5,000 schedules from seed 46,224,000 at `4824bf5`, `b2d0733` and `931b3bf` had no failure, and 23 were exempt.
Of over 17,000 from 46,284,000, on the commits before `9b32c63`, seed 46296664 failed, which `3244b5e` fixed.

The last sweeps of 0.5.0:

| Commit | First seed | Schedules | Failed | Exempt |
|---|---|---|---|---|
| `9b32c63` to `eed4f4f` | 46,320,000 | 34,000 | 1, by [an error of the checker](bugs/checker-ignored-a-site-added-and-removed.md) | 148 |
| `7020fee` to `54419bd` | 46,354,000, with gaps | 52,000 | 1, by [a bug of `recover`](bugs/lagging-site-abandoned-its-own-history.md) that is fixed | 199 |
| `4f67af7`, the engine of 0.5.0 | 46,420,000 and 46,540,000 | 2,000 | 0 | 6 |
