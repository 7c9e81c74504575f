# Independent promise check

The simulator and the testbed's checker were written together with the engine, and share its
assumptions. This check was written from the documents, by a model that wrote none of the product.
It reuses the testbed's process control, backups and link proxies, and the product's codecs and
`replay_visit`. Its recorder, faults and checks are its own.

## Promises

| Promise | Source | Check |
|---|---|---|
| P1: one token commits | protocol | Each author is the holder that its parent names; only a regeneration raises the epoch; every certificate has five valid signatures; every closing record has one |
| P2: saved is saved, once | protocol | Each `saved` event occurs once and matches the final ledger; data positions neither repeat nor skip; retraining every visit gives every weights hash; five acceptors store the final weights |
| P3: monotonic versions | protocol | A read without `min_step` is as new as any answer that any client had before it started; the project's client never goes back across sites and instances; every answer is a published step and hash |
| P4: never forks | protocol | All ledgers, destroyed ones included, agree slot by slot and form one hash chain |
| P5: max(2N - 1, N + 16) updates | walk.md | Gaps in the ledger; a site is exempt only in episodes that target it, its neighbors or the links |
| P6: notes stay home | protocol | A marker in every note is in no decrypted frame, log, final metrics page, HTTP error or state file |
| The walk resumes by itself; restarted, wiped and restored sites catch up | recovery.md | Within 120 s of each episode every member has a new saved update, answers a quorum read and has the newest manifest, and no wiped acceptor remains |
| An answer is wholly from one version | analyst-guide.md | All chunks, the header and `model` name one step; greedy text is the same on every site |
| Pinned reads; `min_step` is served locally | analyst-guide.md | The exact step; a process never refuses a step that it has served |
| An export is the named version | analyst-guide.md | Its tensors equal the replay's, bit for bit |
| Documented errors only | api.md | Status 200, 404, 429 or 503 |
| A damaged database counts as a wipe | protocol.md | The site has a new store id, or its old slot and a readable ledger |
| Retention; private state | protocol.md | At most 32 weight files, 100 descriptors, mode 0700; every ledger is complete |
| Pause, rollback, removal | operator-guide.md | No update under a paused manifest or from a removed site; one record per rollback order |
| Planned changes cause no regeneration | operator-guide.md | In episodes with only restarts, renewals, rollbacks or additions |
| Renewal and key replacement work live | operator-guide.md | The recovery check above |
| Bad frames crash no node | network.md | `tests/engine/test_fuzzed_frames.py` |
| `push` waits until sites have stored the manifest | operator-guide.md | `tests/engine/test_manifest_coverage.py` |

Not checked here: `parallax recover`, API keys and limits, link admission and pacing, note
preparation, DP budgets, loss of unsynced writes (SIGKILL keeps the page cache), and all speed and
scale figures. Memory is only sampled at the end: at most 69 MB per node.

## Method

Twelve clients change site at random: stock HTTP, `min_step` and pinned reads, `openai` streams,
the project's client, and exports. An episode overlaps one to three of 20 fault kinds, aimed at the
token's sites and the acceptors. At most two sites per episode lose state. The seed fixes kinds,
delays and durations; the targets depend on where the token is. All runs shared 4 cores of a
heavily loaded 32 vCPU AMD EPYC machine, so recovery times (at most 25 s) say little about speed.

## Runs

| Commit | Seed | Sites | Episodes | Faults | Saves | Answers | Failed reads | Longest gap / bound | Violations |
|---|---|---|---|---|---|---|---|---|---|
| e1e57f2 | 1 | 12 | 2 | 5 | 80 | 819 | 31 | 18 / 29 | none |
| e1e57f2 | 2 | 16 | 14 | 34 | 550 | 5,157 | 341 | 30 / 35 | finding 1, three times |
| e1e57f2 | 3, file damage only | 12 | 6 | 10 | 270 | 2,708 | 100 | 22 / 28 | finding 1, at least five times |
| 11fa0dc | 3, file damage only | 12 | 6 | 10 | 366 | 2,901 | 111 | 21 / 28 | none |
| 11fa0dc | 4 | 12 | 18 | 41 | 1,047 | 4,489 | 421 | 19 / 28 | finding 7 |
| 61b863e | 2 | 16 | 14 | 34 | 617 | 4,909 | 356 | 29 / 35 | none |
| 61b863e | 5 | 24 | 10 | 24 | 497 | 4,412 | 151 | 45 / 49 | none |
| 7830bd8 | 4 | 12 | 18 | 41 | 911 | 4,087 | 537 | 21 / 28 | none |
| fc0339e | 8 | 14 | 7 | 16 | 456 | 3,297 | 106 | 27 / 31 | none |

Failed reads include those sent to dead, paused, removed and isolated sites. A first trial with
seed 1 was stopped by a 100 s limit before its checks ran.

Two bugs were planted together in a copy, to see whether the checks can fail. Skipping the quorum
read was caught (seed 6: step 69 after step 74). Acknowledging before the commit was **not** caught
in nine episodes, because every acknowledged update went on to be committed. Faults timed to a
single message need the simulator. One of these runs (seed 7) also reported that no frame
was scanned: its processes died before the first count at 1,000 frames. The count is now per 100.

## Findings

1. **Database damage was not a wipe.** SQLite drops everything after a damaged frame of its
   write-ahead log without an error. Sites came back under their old store id with forgotten votes,
   one at slot 4 instead of 164. Three such acceptors exceed what a quorum tolerates, and nobody
   would know. Damaged ledger pages and certificates also passed the start. Fixed by a checksum on
   every row, `integrity_check` at start, and a transaction count in a second file. That file needs
   no fsync, because a count that lags causes no false alarm. Opening a full ledger of 500,000 rows
   (411 MB, cached) takes 2.1 s.
2. **A hung disk was not a failed disk** (from reading, reproduced in the simulator). The site
   stayed durable, served as an acceptor and reported nothing. A write now times out after 30 s.
3. **`push` counted a manifest that was only in memory** (reading). A restart on a full disk would
   have undone a pause or a revocation there. Sites now advertise the stored serial.
4. **One advertisement with a huge sequence made polls raise for good** (fuzzing), because the
   digest overflowed msgpack. Such sequences are ignored.
5. **A ledger row with a huge slot moved the ledger's end there**, after which retention would
   delete every row (reading). Gaps are skipped only up to the site's certificate.
6. **Rows awaiting a failing disk had no limit** (reading). They are capped.
7. **A node that starts on a full disk exits** with `state directory ...: disk I/O error`. That is
   safe and stays. The reported tracebacks came from the testbed's launcher, which now prints the
   message as `parallax node` does.

## Left open

Fuzzing (60 seeds) shows three effects of a member that lies, which the fault model excludes:

- A ballot number of 2^64 - 1 blocks regeneration in its term. Any fixed limit has the same edge.
- A forged advertisement with its owner's current sequence is not corrected, so the owner can miss
  its turns until it advertises again. This was [fixed later](bugs/advertisements-of-equal-sequence.md).
- The last row of a ledger batch is not verified, so a forged one is stored until an audit reports
  it. Verifying needs a certified descendant, which scattered rows may lack. For this reason the
  fuzz test requires of forged rows only that the walk continues and the ledger's end stays valid.

## Second review

A second model, which wrote neither the product nor the check, repeated it on frozen copies with new
seeds, on 4 cores of the same shared machine. Seeds 10, 11, 13 and 14 restrict `--faults` to the
kinds listed below. Faults that were drawn but skipped at a limit are not counted.

| Commit | Seed | Sites | Episodes | Faults | Saves | Answers | Failed reads | Longest gap / bound | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 593e01f | 9 | 14 | 7 | 14 | 453 | 2,752 | 180 | 26 / 30 | none |
| 593e01f | 10 | 14 | 9 | 20 | 1,042 | 2,066 | 182 | 34 / 32 | P5, finding 8 |
| 593e01f | 11 | 12 | 4 | 7 | 406 | 2,160 | 9 | 26 / 30 | none |
| 4113d98 | 12 | 14 | 9 | 21 | 602 | 2,585 | 288 | 24 / 30 | none |
| 4113d98 | 13 | 12 | 7 | 17 | 781 | 3,520 | 174 | 20 / 29 | none |
| 7c5dbfe | 14 | 14 | 7 | 13 | 789 | 1,673 | 111 | 24 / 32 | none |

- 10: `add_site remove_site renew_certificates replace_key rolling_restart roll_back kill restore partition`
- 11: `add_site renew_certificates rolling_restart roll_back`; no regeneration occurred
- 13: `add_site remove_site renew_certificates rolling_restart partition one_way_partition restore kill`
- 14: `add_site remove_site renew_certificates rolling_restart partition wipe kill kill_candidates`

Together they hold 7 additions, 5 removals, 5 renewals, 4 key replacements and 11 rolling restarts.
Seed 14, the only run with the new link-state digest, drew no renewal.

### Findings

8. **The P5 report of seed 10 was an error in the check.** Two of s007's four neighbors had been
   removed, and the other two were down together for 0.6 s, so it was unreachable. It trained at the
   19th update after its link returned. The check took neighbors from the final manifest, where s007
   also has a site that was added later. It now uses the episode's manifest. The seed was not rerun:
   the recorded history gives a longest gap of 25 under the corrected check, which still reports
   that history with s007's updates reassigned. The correction has had no second reader.
9. **The fault model, as worded, allowed a fork.** It stopped counting a restored acceptor once any
   later record had committed, whether or not that site saw it. In the simulator, two acceptors were
   cut off and replaced, and three more of that term were restored to their side, one at a time. They
   caught up from the stale neighbors, and the five were a quorum of the old term. The fault model
   now counts a site until it stores a later certificate itself, and covers past terms.
   `tests/simulator/test_restore_limit.py` holds both sides of the limit.

   | Runs with a P3 or P4 violation | 593e01f | With the majority rule of 4113d98 |
   |---|---|---|
   | 16 sites, 2 restored | 0 of 5 | |
   | 16 sites, 3 restored that first reach the walk | 0 of 5 | |
   | 16 sites, 3 restored | 5 of 5 | 0 of 9 |
   | 16 sites, 4 restored | | 0 of 9 |
   | 16 sites, 5 restored: an island of 7 | | 3 of 9 |
   | 9 sites, 3 restored: an island of 5 | | 5 of 5 |

   The three failures with five restored came within 0.1 s of the last restart, while most of the
   island saw all 16 sites as reachable. The majority rule relies on link state, so it reduces the
   risk and is no guarantee. At 4113d98, simulator seeds 300000 to 300299 found no violation.

### Changed tests

**The simulator's damage limit (b9c0119).** The new rule admits fewer faults and weakens no check.
It does exclude a failure that the documents allowed: the loss of every copy of a ledger row, which
docs/protocol.md now states. Before and after the change, the generator is narrower than the fault
model: it admits two damaged sites in all, and the model two restored acceptors per term. That is
also why it never met finding 9. A copy with the earlier release rule and two damaged sites per
committee ran seeds 0 to 299 with restores, wipes, kills and partitions: 1,575 restore or wipe
faults, 2 paused schedules and no violation. The same commit skips the promise comparison when the
acceptor state is unchanged, which loses nothing. Up to 7c5dbfe no later commit changes the generator
or the checks. 94ada98 stops the walk in the ledger regression test before its assertion, so that
test bounds the backlog and does not show that the ledger keeps pace with a running walk.

**The retention test (f2099ff)** is as strict. It still compares exact slots, and three rows for
`ledger_retention_slots=3` is the documented rule, which the old four were not. It fails with the old
horizon, and with one row more or fewer. The added test also fails if the ledger's end is not raised.

### Promises that this check does not cover

Besides the list under [Promises](#promises):

- The default training path: every run has differential privacy off, and a private visit cannot be
  replayed. Pretrained models and CUDA.
- That a renewed certificate is presented, and that a revoked or expired one is refused. Only the
  recovery afterwards is checked.
- `link`, `unlink`, `update`, `set`, `rollback --cancel`, and the refusals of `push`.
- Ledger retention, which these runs never reach and the simulator does not model.
- `parallax audit`, `doctor`, `/readyz`, the dashboard, chat completions and the best version.
- The `route` placement, the baseline policies, consortia under 12 sites, clock errors and hung disks.
- The README's figures.

## Release check

A third model, which wrote neither the product nor the check, ran the unchanged check with new seeds
on 5 cores, after the changes to rejoining, the watchdog, weight transfers, round planning and
rollbacks. b42beff adds only the link-state resync. Each seed ran once.

| Commit | Seed | Sites | Episodes | Faults | Saves | Answers | Failed reads | Longest gap / bound | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1e9f0c1 | 21 | 14 | 12 | 27 | 1,252 | 2,982 | 189 | 25 / 31 | none |
| 1e9f0c1 | 22 | 8 | 10 | 17 | 1,128 | 3,997 | 179 | 15 / 26 | none |
| 1e9f0c1 | 23 | 16 | 10 | 22 | 1,022 | 2,288 | 111 | 30 / 32 | none |
| 1e9f0c1 | 24 | 10 | 10 | 23 | 686 | 1,946 | 178 | 17 / 27 | none |
| 1e9f0c1 | 25 | 12 | 9 | 21 | 1,096 | 3,007 | 101 | 25 / 30 | none |
| b42beff | 28 | 16 | 8 | 20 | 893 | 2,172 | 114 | 30 / 35 | none |
| b42beff | 29 | 12 | 8 | 14 | 918 | 2,162 | 93 | 25 / 30 | none |

- 22: `add_site renew_certificates replace_key rolling_restart roll_back kill kill_all restore wipe partition`
- 23: `add_site remove_site renew_certificates replace_key rolling_restart roll_back kill restore wipe partition`
- 24: `add_site remove_site roll_back kill_candidates kill_all restore wipe partition one_way_partition flapping_partition`
- 25: `add_site remove_site renew_certificates replace_key rolling_restart roll_back restore`
- 28: `add_site remove_site renew_certificates rolling_restart kill partition`
- 29: `add_site remove_site renew_certificates replace_key rolling_restart kill wipe flapping_partition`

Together they hold 10 additions, 11 removals, 13 renewals, 15 key replacements, 17 rolling restarts,
9 rollbacks, 13 restores, 16 wipes, 9 kill faults and 23 partitions. No flapping partition was drawn,
and the runs at b42beff have no restore or rollback.

One-off scripts, which reuse the check's clients and assertions and are not in the repository, covered
four more claims. None found a violation.

- **Privacy on** (1e9f0c1). Eight sites with 20,000 prepared notes each, the built-in model, their own
  workers and every default of `consortium init`. Five kill faults (one of all sites), two restores, a
  wipe and a rolling restart gave 117 saves and 24,786 answers from 7 versions. Every check but the
  replay ran. Each site was charged exactly its 48 to 68 committed steps, Opacus gave the logged
  epsilon, and no training loss was in the ledger. No charged update was discarded, and no budget was
  spent or lost, so those paths did not run.
- **Rejoining** (b42beff). Of 16 sites, two acceptors were cut off, and three more of their term were
  restored to that side one at a time. All three caught up, and none logged `rejoined` there. The
  island refused all 8 plain HTTP quorum reads, and every site recovered after the links returned.
- **A rollback's loss.** All 9 rollback records have the loss of their target version.
- **Packaging** (1e9f0c1). `parallax demo` passed its audit from a wheel and from a git URL, each in a
  new virtual environment. The wheel has the dashboard's 8 static files.

The [earlier list](#promises-that-this-check-does-not-cover) stands, except for private training and
consortia of 8 to 11 sites. Also unchecked here: a rolling upgrade from 0.1.0, the upload limit and
redirects of weight transfers, the spread of the first visits after a network-wide restart, the new
pause reasons, and the changelog's entries on commands, input formats and speed.

## Check of the protocol with unlimited restores

Everything above describes release 0.2.0. A model that wrote none of the product then extended the
check from the rewritten documents. Unchanged, it reported only its own outdated constants: a quorum
of five, and a hash over the re-encoded record.

### Added promises

| Promise | Source | Check |
|---|---|---|
| No count of restores forks the ledger or loses a save | protocol.md | P1 to P4 after blackouts with file copies and disk images: beside stale sites, of five to seven acceptors, and of all sites but three. Half of the resumptions are interrupted by reboots |
| A stall names the sites that end it | recovery.md | The operator starts only named sites, and no more than the status asks for. 40 s without a save or new advice is a violation |
| Every stall has a true reason | recovery.md | Every status is sampled each second. Violations: 20 s without a commit or a reason; one reason through five samples with rising steps; the cause `unknown` |
| No operator after a blackout, three lost acceptors, or restores among running sites | recovery.md | Advice to run `recover` is a violation there |
| Three acceptors or two regions cost at most 10 s | recovery.md | They are frozen; three saves and a quorum read must follow |
| `recover` reports a possible loss | recovery.md | Only after that warning may the older generation's saves and versions be missing |
| Two histories stop every site, and `recover` keeps the chosen one | recovery.md | `benchmarks/faults/fork_check.py` |
| No budget is exceeded or reset | privacy.md | Opacus's epsilon for the file and for the log; charges cover all released steps; the spent share never falls; a wipe refills no spent budget |
| No manifest weakens privacy | site-options.md | No update under a manifest with a higher epsilon or without privacy |
| A held or damaged version is not served | versions.md | No answer has a held step, also when pinned; exports are scored, and none is 0.6 above the best |
| Step 0 and the best version are kept | versions.md | On every site at the end |
| An early visit's ancestor is committed and recent | lookahead.md | Its hash, its age and the last rollback; the replay |
| A 0.2.0 cluster upgrades | CHANGELOG.md | Clients and saves of both releases are one history. Half of the sites start first |

A disk image is imitated by rewriting the files in place, with the budget file, while the marker and
the count file keep their inodes, and by clearing the runtime directory. The losses stay clear of the
two unrecognizable restores, except in `fork_check.py`, which needs one.

### Findings

10. **`recover` kept the wrong history.** With the URL of an intact site at slot 87, it resumed after
    slot 129 of the restored side. A second intact site had already adopted that side's certificate.
    A starting site now compares ledgers first, and a plan ignores the other history.
11. **Abandoned rows stayed after that recovery.** They were replaced one at a time, seconds apart,
    so the 12 sites had four different ledgers and `audit` failed. The first report said "for good",
    from watching for 20 s. The simulator had missed it because its timeout restarted at every row.
12. **A restored state directory closed the held-out budget.** With lookahead, the restored site
    trained early at its old data position, which moved the budget file's position back. The real
    token then looked like a restored file: committed steps were charged again, and the held-out
    budget was closed (seeds 18 and 20). Nothing leaked. The position now only rises.
13. **A restored site can call itself caught up beside a newer neighbor.** In seed 20 it stayed 300
    slots behind for 6 s, until a newer manifest arrived. The majority rule compares only the
    positions at which the others started. No answer was wrong.

Five reports were errors of the check, which was corrected:

- A removed site now refuses local reads, as it should (seeds 1 and 8).
- An added site shared the budget file of the site whose settings it copied (seed 8).
- A failover of 12.6 s was two reads at a survivor with no neighbor left. The walk resumed after
  3.0 s (seed 17).
- A version was "unpublished" after a recovery that had warned of a loss. No disk had those 11 slots
  (seed 11). The first exemption for this was too wide, and an independent review narrowed it.
- Three private runs of seed 4 waited in vain for a pause. Even at a rate of 10 the tiny model stays
  near a loss of 4.6, against 6.6 for its base, so nothing was damaged. The fault now gives up after
  25 s, and the scored exports decide.

### Planted bugs

Each was planted alone in a copy of 2bc0441, and caught in the first run.

| Bug | Report |
|---|---|
| A restored site keeps its voter id | Ledgers disagree; two sets of weights for step 48 |
| A held version is published | A held step was answered; its loss was 4.68 after 3.66 |
| Repeated charges are not added up | 25 steps released, 14 charged |
| The status has no pause | A stall without a reason; no site to start |
| A record names the wrong ancestor step | The hash is not that step's |

`fork_check.py` fails at 045dfcc, before the fixes of findings 10 and 11.

### Runs

On virtual machines with 8 vCPUs, up to three runs at a time. Each ran once; many restrict `--faults`.

| Commit | Seeds | Sites | Privacy | Faults | Saves | Answers | Findings |
|---|---|---|---|---|---|---|---|
| 5abc427 | 1, 2, 5, 7 | 5 to 24 | off | 45 | 3,332 | 19,026 | |
| 5abc427 | 3, 4, 6 (upgrade) | 8 to 12 | on | 17 | 2,708 | 19,339 | |
| 045dfcc | 9 to 12 | 5 to 24 | off | 84 | 6,696 | 27,668 | |
| 045dfcc | 4, 8 | 8, 14 | on | 29 | 3,140 | 11,502 | |
| 2482f62 | 13 (upgrade); 4 | 12; 8 | off; on | 9 | 2,223 | 10,127 | |
| 2bc0441 | 14 to 16 | 7 to 12 | on | 52 | 7,467 | 26,094 | |
| 958e95d | 17, 18 | 16, 12 | on | 27 | 2,815 | 13,855 | 12 |
| 00cbc03 | 19 (upgrade), 20, 21 | 6 to 18 | on | 68 | 4,591 | 25,837 | 12, 13 |
| 3bbe058 | 11 | 18 | off | 6 | 689 | 6,442 | |

When all sites but three were restored after a blackout, the walk paused and usually needed
`parallax recover`, which always warned of a loss. In seed 11 at 3bbe058, six recoveries dropped 10
saves. A site that is no acceptor can have a certificate 20 slots old on its disk.

### Changed tests

The tests whose expectations changed between 6391ec9 and 5abc427 were read for weaker assertions.
The simulator's liveness check had become weaker: it slowed the walk while ledgers caught up, and
restarted its timeout at every row. Its mixed-fault tests also passed on an excused conflict. All
three were reversed. Two changes remain. A stall among hung trainers may last two visit deadlines
longer for each of them, if every site reports it. A planted bug may match its pattern in any of 150
schedules, where it had to be the first violation.

### Not checked

- Pretrained models, real text and the default batch and publication interval. Private runs use
  batches of 64 short notes, and a version is due every second.
- Loss of unsynced writes, real disk images and separate machines.
- Conflicting manifests, imported adapters, pinned texts, training hours, proxies and API keys.
- Whether timing depends on a sample, and that an update really carries its noise.
- A restored budget file at a site that has not trained since the backup. From reading the source,
  its evaluation reports since then are forgotten.

## Check of release 0.4.0

A model that wrote none of the product or of the check extended it from the documents, and read the
fault tests that had changed since a761831.

### Added promises

| Promise | Source | Check |
|---|---|---|
| `recover` resumes from the newest state on the surviving sites | recovery.md | After a warning, a save may be missing only if its receiver was absent or lost its disk. Without one, the weights stay |
| No read goes back across a `recover` | protocol.md | A running minority with a quorum of acceptors is cut off, and the others recover. P3 holds on both sides |
| `recover` waits 40 s exactly if four sites are absent | recovery.md | Its duration |
| A version is published only on evidence against the best | versions.md | Every publication in the ledger has a change within the limit by two errors, against the baseline of its parent, or a distance within it |
| `best` moves at a gain of 2.5 errors | versions.md | In the ledger, in both directions |
| An update starts at most 4 depths old, and is overtaken at most 8 depths of times | lookahead.md | Each ancestor. The count of overtaking turns needs an earlier `yield` of that site |
| A turn causes at most two yields, and P5 holds in any order | walk.md | The count of yields; the unchanged bound |
| A token that is ahead of its diffs saves no wrong weight | lookahead.md | Authors are killed as they propose, with 1 MB adapters on 20 Mb/s links. Without privacy, the replay gives every linear hash |
| `auto` raises the depth as the rate falls | lookahead.md | The age limits at each step's depth |

### Findings

14. **A recovery could publish a damaged version.** If no site had the best version's weights, the
    recovery record fell back to the base model as the baseline. In the simulator, a version with a
    loss of 3.8 then followed one of 3.0, because the base model had 5.0. The published version now
    replaces a lost baseline. The first attempt left the review alone, since evaluators have that
    fallback too. It failed an existing test: they first wait for a timeout, and with the published
    version lost as well, no read succeeds meanwhile. The record therefore also forgets a lost
    verified version and the pacing.
15. **A restored site used up its operator's declaration** (seed 9, depth 16). After a disk image, it
    called itself caught up at its old slot (finding 13) and began an early visit there. That charge
    ended the declaration, so the real token showed 12 uncharged steps, and the site stopped training.
    Nothing leaked. An early visit now waits until a quorum has confirmed the site's certificate.
16. **An update was 33 steps old at depth 8** (seed 7), one more than the limit. The late sites were
    added to the age after its test.

Eight reports were errors of the check, which was corrected. These corrections have had no second reader.

- "The best version is missing or wrong" (seed 21) required the lowest printed loss. Step 935 had
  2.1002 and the best, step 924, had 2.1008. Their paired change was -0.0005 with an error of 0.003, so
  `best` rightly stayed. The first replacement allowed three unpaired errors, which is 0.07 here and
  nine times the rule's margin. The ledger check above is exact.
- Three acceptors were wiped during a blackout, and the status asked for `recover` (seed 4), as
  recovery.md says. That is now allowed if a site lost its state and, with the rebooted ones, four are affected.
- A closing record had no certificate (seed 9). A recovery had adopted it, which commits it.
- The wait for a save asked only the first site, which had refused to start on a full disk (seed 5).
- A backup met a worker that was renaming its copy of the budget (seeds 2, 8, 32 and 39). Stopping the
  node's children did not help, because workers come from the fork server. The temporary file is skipped.
- Two sites waited 28 updates, against a bound of 27 (seed 9). For 2 s they had only each other as
  neighbors, and the check knew only single isolated sites. On the recorded ledger, the corrected check
  gives a longest wait of 19, and still reports another site whose updates are reassigned.
- Updates were saved after every budget was spent (seed 8). They had been charged before, and their
  acknowledgments lagged under lookahead. The check now counts charges.
- A held step was answered (seed 34). It had been `unverified` while no site accepted the manifest, and
  was then measured and published. The first answer came 50 ms after that record, which the check now requires.

Seen and left alone: a kill during the write of the budget's copy leaves a small temporary file in the
state directory.

### Changed tests

| Change | As strict? |
|---|---|
| Cases that expected `all_members` | Yes. They now require the pause, and that `recover` loses no save. The case on real nodes no longer reboots its two intact sites, and the promise check has that variant |
| 60 s more for every scripted recovery | No: a needless wait for leases would have passed. Only the two cases with four absent sites have it now, and the others must end within 40 s. Drawn schedules keep the longer timeout, because any number of sites can be absent there |
| The simulator's rule for a justified `recover` | It follows the new rule, but believed a receiver that claimed to have lost its state. That now needs true damage too |
| The promise check allows `recover` after any restore in a blackout | It follows the new rule, since those faults restore acceptors first. But nearly every such recovery warns, which exempted every lost save. See the first row above |
| The Spin mutant `members_of_an_old_manifest` | Yes. It broke the deleted rule `all_members` |
| `ignore_recovery_fence`, `acknowledge_before_commit` | Yes. Same effect, same expected violation |
| P5 after the order by readiness | Yes. The bound in updates is unchanged, and a yield does not restart a site's wait. The bound in links grows only by the yields that happened |
| The age of an ancestor | No: the count of overtaking turns was the author's claim, under one combined limit. See the added promises |
| Records instead of seconds until a first publication | Yes. It is a precondition, the staging still has 12 s, and the publication three records. With the old wait it comes 0.16 s late, after a visit of 2 s |
| The late restore of a chosen update's voters | No: after `recover` it compared only the record, whose weights could have been dropped. It now requires them |
| Publication in `tests/simulator/test_versions.py` | Yes. It now needs two evaluators. The best version's lead is larger, because `best` needs 2.5 errors |

An older holder drops unknown fields of the walk state. That is right for fields that describe the
route, which it changes, so protocol.md now states it.

### Runs

Two at a time on virtual machines with 8 vCPUs, with 9 or 10 episodes each. Twelve earlier runs gave the
findings above. These twelve have the final engine and no violation. Those with a later commit than
ae5f140 are repeats after a correction of the check. "Slow" means 1 MB adapters on 20 Mb/s links.

| Commit | Seed | Sites | Privacy | Lookahead | Faults | Recoveries | Saves | Answers | Longest gap / bound |
|---|---|---|---|---|---|---|---|---|---|
| ae5f140 | 31 | 10 | on | off | 16 | 1 | 971 | 4,751 | 20 / 28 |
| f0f1c0e | 34 | 12 | on | off | 18 | 2 | 1,393 | 7,682 | 18 / 28 |
| ae5f140 | 35 | 7 | on | off | 11 | 3 | 581 | 3,974 | 11 / 23 |
| 37f5a83 | 39 | 9 | on | 4, slow | 10 | 4 | 663 | 2,312 | 5 / 25 |
| 37f5a83 | 9 | 10 | on | 16 | 16 | 2 | 2,467 | 6,123 | 19 / 27 |
| 37f5a83 | 8 | 12 | on | `auto` up to 13, slow | 21 | 2 | 1,184 | 5,591 | 17 / 28 |
| 37f5a83 | 32 | 10 | on | `auto` up to 18 | 18 | 2 | 2,382 | 6,381 | 21 / 27 |
| ae5f140 | 33 | 9 | on | `auto` up to 19 | 19 | 2 | 2,653 | 6,781 | 17 / 25 |
| ae5f140 | 21 | 10 | off | off | 13 | 5 | 765 | 5,920 | 18 / 26 |
| ae5f140 | 37 | 14 | off | off | 19 | 1 | 816 | 4,245 | 29 / 32 |
| ae5f140 | 36 | 10 | off | 4, slow | 18 | 0 | 839 | 3,521 | 21 / 27 |
| ae5f140 | 38 | 9 | off | 8, slow | 12 | 5 | 2,140 | 6,212 | 17 / 25 |

No recovery dropped a save in these, and the highest epsilon by Opacus was 7.27 of 8. The earlier list of
what is [not checked](#not-checked) stands, and no run began on an earlier release. Weights are replayed only
without privacy, so never under `auto`. An episode that affects every site does not test P5.

On 24 machines, ae5f140 passed the four [cases](../docs/verification.md#restores-on-separate-machines), and
37f5a83 passed the blackout again with a lookahead of 4 and 930 saves. The walk then resumed with two sites off,
which it [no longer does](bugs/blackout-resumed-past-absent-member.md). Mutation of `protocol/` at ae5f140 left 69
of 3,148 mutants, of which 25 are in code that `tests/protocol` does not enter. Read independently, none changes
a safety rule.

## Second check of release 0.4.0

Another model, which wrote none of the product, read the changes to consensus since ae5f140 and the changed
fault tests, and then ran the check with new seeds.

### Review

It found no lost save, fork or stale read in 0dfa125, 6e38502, 361aa03, 6bc86f4, 36c3175, a28664c, 92f7237,
d21c606, dadc4e0 and 9451b0e, and `tests/releases` passed. One-off simulator scripts tried two suspicions:

- **A fault while an idle holder renames its weights:** a blackout, a kill, `recover` or a resumed walk, at most
  0.1 s after the proposal, in 35 cases. No promise was violated, and each walk that stayed paused published
  its last step under a cryptographic hash. Four did not resume afterwards, because the script pushed that order to the stopped site.
- **Acceptors that get no diffs:** one to three are too slow, and three fast ones are then lost or cut off, or
  all sites lose power. All 15 cases had ten more saves within 4.8 s.

### Added promises

| Promise | Source | Check |
|---|---|---|
| A restored budget file is rebuilt with nothing to do | privacy.md | The check no longer declares the spending after a disk image. The site must train again, and each charge must give a strictly higher share than the one before |
| Renaming changes no weight, and no holder stages a linear hash | lookahead.md | The replay follows the renaming; every staged hash |
| Earlier gains reduce the limit for a publication | versions.md | Every publication, by measurement or by distance |
| A site lists the ledger's best version | versions.md | The exact step, at every site |

### Findings

17. **A saved update outran its cost** (seed 42). A site sent its spending to its neighbors, which flood it
    with their next status. Two of its four neighbors were off. A blackout came within 0.4 s of the save, and the site
    and the other two were restored from images. The receiver had the update, and no disk had its cost. The site
    refused to train, since its files lacked 1 of 51 committed steps. Nothing leaked and the walk went on, but it
    needed an operator. The author now also sends its spending to the update's acceptors and receiver, which store it
    with their next write. Putting it into the proposal would be atomic, but an entry grows by 60 bytes with each
    process, and the token would wait for those bytes. So it follows the proposal, and if it is lost the site still refuses.
    The race is too narrow for a repeated seed to prove the fix. The simulator test
    `test_cost_of_a_saved_update_is_on_the_disks_of_its_receiver_and_voters` fails without it.

The first start of seed 41 stopped at an error of the check: it turned privacy off under `auto`, which `set` refuses
as documented. It now raises epsilon there. The fix and the corrections of this section have had no second reader.

### Changed tests

| Change | As strict? |
|---|---|
| The simulator's read check (7019b73) | Stricter than before, but it accepted a version of any generation. It now needs one from the serving site's history |
| `overtaken_count` in the age check | No. The simulator and `parallax bench` believed the author's own limits. They now also require a start within 4 depths and an age within 12. 110 new schedules passed with this and the read check |
| `test_stored_rows_that_do_not_link_raise_the_alarm` | No. Its new precondition hid the spread of a wrong row, which a28664c then fixed. The precondition is removed |
| `is_best_plausible` | No. Three unpaired errors admit nearly any version. See the added promises |
| `test_site_behind_full_disks_gets_versions_and_the_ledger` | Yes. The wait is for a precondition, and is bounded by three records |
| `test_automatic_depth_rises_as_the_rate_falls` | Yes. It starts from depth 0 instead of 1, and needs 3.4 times that rate instead of 1.7 |
| `test_interrupted_diffs.py` | Yes. It shortens the chunks so that the fault can occur, and asserts that it did |
| `test_durable_writes.py` | Yes. It requires one more write before an advertisement. The traces still have the immediate one |
| `test_failing_evaluators_are_replaced...` | Yes. It waits for the site whose status it reads, and asserts the same |
| The replay in `test_faulted_cluster.py` | Yes. It computes the renamed hash from the replayed weights |
| `test_private_walk.py` after the loss of every copy | Yes. A refund would fail its comparison of epsilon |
| Three disk images in a stale majority | The test was wrong to require `recover` always. With the votes of the three withheld from all certificates, 5 of 5 runs resumed as after a blackout, and lost nothing. It now requires `recover` if the newest certificate has such a vote, and otherwise either outcome without a loss |

### Runs

Three or four at a time on 6 vCPUs of a loaded machine, with 5 to 8 episodes each. Seeds 43, 44, 45 and 51 restrict
`--faults` to restores, blackouts and a few others. Seeds 49 and 50 could draw a change of the depth.

| Commit | Seed | Sites | Privacy | Lookahead | Faults | Recoveries | Budget restores | Saves | Answers | Longest gap / bound | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 3220270 | 42 | 9 | on | off | 9 | 2 | 3 | 1,151 | 5,763 | 15 / 25 | finding 17 |
| 3220270 | 44 | 9 | on | off | 17 | 3 | 2 | 645 | 4,208 | 14 / 25 | none |
| 3220270 | 43 | 9 | on | 8 | 12 | 1 | 3 | 836 | 3,511 | 16 / 25 | none |
| 3220270 | 46 | 9 | on | 16, slow | 15 | 1 | 3 | 335 | 3,386 | 13 / 25 | none |
| 3220270 | 41 | 9 | on | `auto` up to 11 | 13 | 3 | 0 | 882 | 4,232 | 17 / 27 | none |
| 3220270 | 45 | 10 | on | `auto` up to 12 | 14 | 2 | 7 | 1,132 | 3,618 | 18 / 26 | none |
| c43f2b6 | 42 | 9 | on | off | 18 | 2 | 3 | 654 | 5,353 | 15 / 25 | none |
| c43f2b6 | 48, from 0.3.0 | 8 | on | off | 7 | 2 | 2 | 322 | 7,866 | 12 / 25 | none |
| c43f2b6 | 50 | 9 | on | 16 | 9 | 1 | 0 | 1,353 | 3,788 | 17 / 26 | none |
| c43f2b6 | 51 | 9 | on | `auto` up to 10 | 11 | 4 | 10 | 768 | 5,434 | 15 / 25 | none |
| c43f2b6 | 49 | 9 | off | off | 11 | 1 | | 466 | 3,068 | 11 / 26 | none |
| c43f2b6 | 47 | 8 | off | 4, slow | 10 | 2 | | 545 | 1,983 | 15 / 25 | none |

No recovery dropped a save, and the highest epsilon by Opacus was 7.62 of 8. The runs had 15 renamings, of which
one was replayed. The earlier list of what is [not checked](#not-checked) stands, except for the restored budget
file. For that, the check follows the training share only, so a refund of held-out reports would pass.

## Runs before release 0.5.0

These runs, before 0.5.0, were on loopback on a busy machine with 32 cores:

| Commit | Seed | Sites | Episodes | Options | Saves | Recoveries | Violations |
|---|---|---|---|---|---|---|---|
| `52a6fe9` | 9105 | 7 | 3 | `--private --lookahead-depth 2 --faults restore_all_sites` | 1,188 | 6 | 0 |
| `56a3d85` | 9201 | 8 | 10 | `--private` | 1,806 | 4 | 0 |
| `56a3d85` | 9202 | 7 | 8 | `--private --lookahead-depth 2 --omit-faults set_lookahead` | 976 | 0 | 0 |
| `56a3d85` | 9203 | 7 | 8 | `--private --upgrade-from` a checkout of 0.4.0 | 337 | 4 | 0 |
| `0c4a5ef` | 9204 | 8 | 14 | `--private` | 2,293 | 2 | 0 |
| `0c4a5ef` | 9205 | 7 | 12 | `--adapter-mb 1 --link-mbit-s 20 --lookahead-depth 2` | 2,944 | 5 | 0 |

Seed 9105 restores all sites from backups six times, and its recoveries warned of the loss of 563 saves. Its first run, at `40a6096`,
ended with [an error of the check itself](bugs/promise-check-declared-during-restore.md), which is corrected.

Seed 9301, with 10 sites, 10 episodes and `--private`, ran on the engine of `f231c7ec`. It had 2,239 saves and no violation of P1 to P6.
Five sites that had not been restored needed a privacy declaration, which the check then forbade. It now allows
that where [too few members kept their state](../docs/privacy.md#a-lost-budget-file). The seed passed at `fc45aee9`, with that allowance.
