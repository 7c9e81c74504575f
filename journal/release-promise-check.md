# Independent promise check of release 0.6.0

The [earlier check](promise-check.md) grew with the product, and never ran more than 24 sites. In 0.6.0, a consortium of
over 16 members keeps a log of diffs on eight disks, and hundreds of sites train at once. A model that wrote none of the
product therefore listed the promises again from the requirements and the documents, and wrote a new recorder and checker,
`benchmarks/faults/release_check`. The recorder uses the testbed's process control, link proxies and image restore. The checker
imports nothing from the product, and reads only the recorded history.

**No run showed a lost save, a fork, a stale or wrong answer, or a refunded budget.** One wait exceeded the bound of P5 on an
overloaded machine, and its cause is [not proven](#findings).

    python -m benchmarks.faults.release_check --seed 13 --sites 24 --depth auto --train-ms 1500 --duration-s 420 --output run
    python -m benchmarks.faults.release_check.planted_errors run/history.json

## Promises

| Promise | Source | Check |
|---|---|---|
| P1: one token commits | protocol.md | The author of each turn is the holder that its parent names. Only a regeneration raises the epoch |
| P2: no saved update is lost | protocol.md | Every `saved` event has its slot, author, epoch, step and weights hash in the final ledger |
| P2: none is applied twice | protocol.md, lookahead.md | No step is saved twice, no diff hash repeats, and each site's data positions neither repeat nor skip |
| An early visit trains on committed weights | lookahead.md | Its ancestor's hash is that of the ledger's step |
| P3: no reader goes back | protocol.md | A completion, stream or export without `min_step` is as new as every answer that any client had before it was sent. Published steps never fall |
| `min_step` and pinned steps | api.md | At least, or exactly, the requested step |
| An answer is wholly from one published version | api.md | The header, `model`, `step` and `weights_hash` of every chunk name one version of the ledger |
| Equal hashes give equal answers | analyst-guide.md | A prompt's log-probabilities agree within 1e-5 for a step, at all sites and times. Its exports have identical tensors |
| P4: no fork | protocol.md | One hash chain. Every row and status that a site showed during the faults, and every disk at the end, agrees with it. No fork alarm. `parallax audit` passes at one site |
| The walk resumes and sites rejoin without an operator | recovery.md | After each episode, every site knows a new update and answers a quorum read within 120 s (60 s with 200 sites). At the end, every site saves another update |
| Gaps in a site's ledger are filled | protocol.md | Every disk has each save that is 30 s older than the end of the run |
| The loss of all eight log disks loses nothing | protocol.md | The checks above, with the fault `lose_log` |
| P5: a turn within max(2N - 1, N + 16) | walk.md | Each wait, unless a fault affected the site, all but one of its neighbors, or a third of the sites, or its status said that it is off the route or has a slow disk |
| P6: notes stay home | protocol.md | A marker in every note is in no log, status, answer, error, metrics page or file of a site |
| No restart, restore or new disk refunds budget | privacy.md | Each charge gives a higher share than the site's previous one, and epsilon stays within 8. No site has more updates than charges. The final shares of both splits are the highest seen |
| A private visit reports no loss | privacy.md | Every update's record |
| A rollback is committed at most once | versions.md | No more rollback records than orders |
| Documented errors only | api.md | Status 200, 429 or 503, and 404 for a pinned step. No traceback, and no node exits by itself |

Not checked here:

- `parallax recover`, changes of membership, withdrawals, runs, cohorts, imports of notes, keys, upgrades, and all speed figures.
- The loss of unsynced writes: SIGKILL keeps the page cache.
- The marker in peer traffic, since the nodes run unchanged and their links are encrypted.
- That the weights are the sum of the updates, since private visits cannot be replayed. An answer that is equally wrong at every site would pass.
  So would one from the previous version where the two differ by less than 1e-5, which some do, mostly at a fixed depth.

## Method

Every site is a real node process with privacy on, the tiny model, a 50 kB adapter, and about five links of 100 Mb/s and 2 or 30 ms.
"Defaults" means the depth `auto` and the testbed's private settings, which have a batch of one note. Versions are staged every 4 s instead of 120 s,
or every 10 to 60 s in runs with `lose_log`. Runs with pinned texts publish more of them.

Clients send 10 requests a second (20 with 200 sites) in an open loop, half of them to sites that a fault affects. An episode overlaps one to three
of these faults, aimed at the token's sites, the acceptors and the learner, or a quarter of all sites:

| Kind | Faults |
|---|---|
| Killed | SIGKILL, SIGTERM, and four kills in a row |
| Paused | SIGSTOP for up to 26 s, which is longer than a read lease |
| Cut off | A partition in one or both directions, also together with a third of the sites |
| Rebooted | A clean reboot, a power loss, and a blackout of all sites |
| Restored | A wiped state directory, a new disk without the budget file, and a file copy or a disk image with an old budget file: at most three in an episode. `lose_log` gives all acceptors and the learner new disks |
| Operator | `rollback`, `pause` and `resume`, and a change of the depth to 0 and back |

The seed fixes the kinds and durations; the targets depend on where the token is. `planted_errors` makes 26 changes to a recorded history, one at a time,
such as a lost save, a stale read, another version's answer or a refund. The checker reported all 26 in each of three histories (seeds 13, 15 and 16).
No bug was planted in the product, so this does not show that the faults would provoke one.

## Runs

All figures are measured, on 4 cores (16 with 200 sites) of a 32 vCPU machine whose load average was 60 to 570. "Depth" gives the setting and the highest
depth in effect, which is below the number of members. Failed reads include those sent to stopped sites. 392e7b6a is the engine of the release.

| Engine | Seed | Sites | Depth | Options | Faults | Saves | Answers | Failed reads | Versions | Longest wait / bound | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 392e7b6a | 14 | 18 | 0 | pinned, operator | 19 | 328 | 2,690 | 597 | 26 | 32 / 35 | 29 s | none |
| 392e7b6a | 16 | 20 | 0 | | 39 | 573 | 2,380 | 583 | 21 | 28 / 39 | 9 s | none |
| 392e7b6a | 13 | 24 | `auto`, 23 | | 20 | 693 | 2,294 | 444 | 11 | **66** / 47 | 40 s | P5, finding 1 |
| 392e7b6a | 13 | 24 | `auto`, 23 | | 46 | 2,357 | 2,986 | 843 | 27 | 41 / 47 | 13 s | none |
| 392e7b6a | 15 | 24 | `auto`, 23 | pinned, operator | 25 | 2,031 | 2,678 | 405 | 69 | 39 / 47 | 8 s | none |
| 392e7b6a | 17 | 200 | 400, 199 | pinned, `lose_log`, fixed episodes | 7 | 1,193 | 2,882 | 607 | 4 | 277 / 399 | 19 s | none |
| ce6b060f | 8 | 32 | 400, 31 | `lose_log` 3 times | 15 | 1,163 | 1,504 | 353 | 3 | 42 / 63 | 18 s | none |
| ce6b060f | 9 | 12 | `auto`, 11 | pinned, 1 MB | 18 | 521 | 1,352 | 396 | 42 | 17 / 28 | 13 s | none |
| 4e56f0e5 | 5 | 200 | 400, 199 | pinned | 9 | 2,603 | 3,020 | 536 | 25 | 200 / 399 | 11 s | none |
| 4e56f0e5 | 6 | 28 | `auto`, 27 | pinned, operator, `lose_log` twice | 20 | 1,149 | 2,003 | 415 | 12 | 33 / 55 | 23 s | none |
| 4e56f0e5 | 7 | 20 | 400, 19 | pinned, operator | 27 | 1,143 | 2,021 | 361 | 60 | 38 / 39 | 15 s | none |
| bf603a44 | 3 | 24 | `auto`, 23 | pinned, operator | 39 | 2,082 | 2,864 | 574 | 67 | 43 / 47 | 10 s | finding 2 |
| bf603a44 | 4 | 18 | 0 | pinned, operator | 47 | 697 | 2,876 | 601 | 62 | 34 / 35 | 10 s | none |

To fit four minutes, seed 17 was enrolled beforehand, and a one-off script fixed its episodes: a kill with a pause; `lose_log`, after which the weights were
rebuilt; a partition of 66 sites with three disk images; and a blackout with three file copies.

Two trials of one minute (seeds 1 and 2) had no violation either.

### Incomplete runs

Before seed 17, four runs of 200 sites at a depth of 400 on 392e7b6a reached the end of their time on the shared cores before their checks. Three lost their clients' history.
What the logs and disks allowed was checked afterwards:

| Seed | Cause | Checked afterwards | Result |
|---|---|---|---|
| 11 | Load average above 500. Stopped during an episode, about 40 s after its last save | 540 saves against the merged ledgers | No loss or fork. Whether the walk would have resumed is unknown |
| 12 | The same load; the start took 120 s | Nothing | |
| 11 | Enrolment took 114 s. Stopped after the last episode | The chain, 1,379 saves, every disk's rows and the charges, after a blackout and two replacements | No violation |
| 12 | Enrolment took 159 s. Stopped in its second episode | 215 saves and 1,246 answers under a pause, a blackout and a kill; every check but the audit, the final updates and the marker in files and metrics | No violation |

## Findings

1. **A site waited 66 turns, against a bound of 47** (first run of seed 13). No fault affected it. The load average was above 400, and an evaluation there took 40 s.
   It missed two rounds in 40 s, and two other sites reported in that time that they were [off the route](../docs/walk.md#slow-sites) for delaying the token,
   which the bound excludes. That is the likely cause, but the recorder had no status of this site from that time, so the checker still reports it.
   After this run, the recorder polls every site's status in turn, and the checker exempts a wait during which the site itself reported an exclusion or a slow disk.
   The same seed then passed on a calmer machine, without any exclusion. In the first run, 20 of 24 sites reported one or the other at some time:
   on overloaded machines, the documented bound covers much less than "every site that stays reachable".
2. **Two errors of the recorder** (seeds 3 and 4). It read the final ledger while the site was still copying its newest rows, and the checker reported those gaps as a broken chain.
   It now asks again for a missing row. It also ran `consortium rollback` without `--url`, so those six orders failed to connect, and these two runs have no rollback.
