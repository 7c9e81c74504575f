# Faults at full size, after the speed work

## Questions, written before the runs

On 32 cores, 600 nodes stop near 20 updates a second, a kill keeps the page cache, and 2,000 nodes do not fit the memory. So only more machines can answer these:

1. The snapshots of the rounds, the short token and the append in transit have never met a real power loss, nor a partition at the full rate. Do 600 sites keep every promise through them?
   The estimated need is 12 machines of 8 cores and a small one for the readers, for one run of 9 minutes, and the same again after any fix.
2. What causes the fetch timeouts, the dips and the held requests of [2,000 sites](full-size-runs.md#2000-sites-at-depth-384)? The estimated need is 24 machines, for a traced run of 5 minutes, and three after the fixes, alternated with the code before them.
3. Why do reads take seconds while a version of 84 MB spreads? On 32 cores, the evaluations of that size never end. The estimated need is 6 machines, for a traced run of 5 minutes, and another after a fix.

The machines were virtual, with AMD EPYC cores, as in [the earlier runs](full-size-runs.md#method). *Steal* is the time that they waited for a physical core. All runs together took 216 core-hours, and none had a violation.

## Power losses and partitions

`consortium-private.json` at depth 100, with 50 sites on each machine. A power loss drops unsynced writes, and a machine needed 35 to 70 s to run all of its nodes again. Each column is **one run, on its own set of machines**.

| Longest wait for a save, s | `6f1faf74` | `992ac60e` |
|---|---|---|
| Power loss of one machine | 3.3 | 3.5 |
| Three machines cut off for 20 s | 4.4 | 3.2 |
| Power loss of two machines, their return, and 30 s of another's disk at 300 operations a second | **14.9** | 5.4 |
| Two machines cannot send for 15 s | 1.9 | 3.0 |
| Power loss of all, from 60% running | 11 | 19 |
| **Other figures** | | |
| Saved updates in about 590 s | 16,811 | 14,387 |
| Updates a second from 20 to 355 s; steal, of 96 cores | 30.0; 5.1 | 27.8; 9.6 |
| Updates that a running receiver never acknowledged | 1 | 0 |
| Reads that running sites answered | 99.7% | 99.7% |

**Every promise held.** The first run showed two bugs. [Returning sites held up the round](bugs/returning-sites-held-up-the-round.md): for 20 s the walk made at most 7 updates a second.
And [a receiver had missed its token](bugs/missed-token-was-never-saved.md). In the second run, neither showed, although the rate still fell to 4 a second for 5 s when the partition began during the first machine's return.
After the loss of all, the second run resumed later, and both stayed below half of their rate for 20 s more. That was not examined.

## 2,000 sites

[The first traced run](full-size-runs.md#why-checkpoints-were-late) gave the causes. The repairs were then compared on one set of 24 machines at depth 384, alternately, new first, and both under the tracer. The window is from 60 s to the end, at 183 to 246 s.

| | `b8a3ebff` | `b5633374` |
|---|---|---|
| Steal, of 192 cores | 12, 19, 21 | 21, 25, 28 |
| Updates a second | 41.8, 32.0, 26.6 | 33.9, **18.0, 21.1** |
| Fetch timeouts, whole run | 71, 1,054, 37 | 526, 304, 100 |
| Record to `saved`, p99, s | 3.5, 4.9, 4.1 | 5.9, **25.1**, 10.1 |
| Reads without an answer, of about 2,000 | 0, 0, 0 | 0, 11, 3 |
| Read p99, s | 1.7, 1.5, 3.1 | 1.3, 1.9, 3.4 |

**No gain is shown, and the new engine was slower in all three pairs.** It also had more steal in each. At the one equal steal, of 21 cores, it made 33.9 updates a second against 26.6, so these runs cannot separate the code from the machines.
Its second run fell to 8 updates a second for 40 s, while the machines of three acceptors lost 1.9 to 3 of their 8 cores. The repairs let acceptors that are as late as a quorum keep their seats, so they may have prolonged that.
[The repeat](#2000-sites-both-engines-at-once) ran both engines at the same time, on machines that swap.

## 84 MB

One traced run of `b2540c00` on 6 machines had 13.8 sites computing from 70 s on, and answered every read, with a p99 of 6.9 s. [The cause](read-latency.md) is a saturated inference thread at one site, and not the version's spread. No fix was made, so the run was not repeated.

## Questions for the release, written before the runs

1. Did the repairs of overload slow 2,000 sites? They do not fit one machine, and the alternated runs above could not separate the code from the steal. So `b8a3ebff` and `65edad75` run at the same time,
   without the tracer, on two sets of 24 machines that swap after each run. The estimated need is four runs of 5 minutes.
2. What rate does the release have with the defaults at 600 sites when cores do not limit it, beside 0.6.0? Does it keep every promise through real power losses? One machine shows neither.
   The estimated need is two sets of 12 machines for three runs of 7 minutes, and one set for a run with faults.
   This was not run: the engine has changed little since the runs above, and the release's figures come from one machine.

## 2,000 sites, both engines at once

Two sets of 24 machines ran at the same time, without the tracer. The window is from 60 s to the end, at 247 to 277 s. Set B lost more time to other tenants in every run, mostly on the machines of two acceptors. No run had a violation.

| Run | Engine | Set | Steal, of 192 cores | Updates a second | Record to `saved`, p99, s | Fetch timeouts | Read p99, s |
|---|---|---|---|---|---|---|---|
| 1 | `65edad75` | A | 6.7 | 48.9 | 3.2 | 122 | 1.1 |
| | `b8a3ebff` | B | 12.9 | 41.8 | 3.8 | 260 | 1.2 |
| 2 | `65edad75` | B | 9.4 | **31.2** | **18.5** | 276 | 1.4 |
| | `b8a3ebff` | A | 6.9 | 43.6 | 6.2 | 1,110 | 1.0 |
| 3 | `65edad75` | A | 4.2 | 50.2 | 3.5 | 250 | 1.3 |
| | `b8a3ebff` | B | 13.8 | 37.7 | 8.1 | 458 | 1.6 |

The set decided more than the engine: A was faster in every run. On A the repairs gave 49 and 50 against 44. On B they gave 31 against 42 and 38, and in that run saves were 5 to 20 s late for 100 s.
The older engine had a shorter episode of that kind on B, and changed its acceptors more often. So I suspected that slow acceptors now keep their seats too long, and built the candidate remedy:
`65edad75` with the old limits of a lag, no backoff of yields, and a queue counted as a suspension. Twelve busy loops ran on the machines of three first acceptors for 130 s of each run.

| Run | Engine | Set | Steal | Updates a second | Record to `saved`, p99, s | Reads refused, of about 2,600 |
|---|---|---|---|---|---|---|
| 4 | `65edad75` | B | 8.2 | 38.2 | 8.9 | 0 |
| | The old limits | A | 8.0 | 47.4 | 2.9 | 0 |
| 5 | `65edad75` | A | 9.4 | 46.4 | 3.6 | 0 |
| | The old limits | B | 10.8 | 35.4 | **22.8** | **64** |

**The guess was wrong, as far as one run on each set shows.** The old limits gained nothing on A, and on B they fell to 13 updates a second for 20 s and refused reads. The repairs stay.
The busy loops had little effect on A, so these runs add less pressure than planned. What remains is that an acceptor needs most of a core at this rate, and a machine that loses two to four of its eight cores makes saves late under either rule.
The target of 55 updates a second is missed: the best window of 200 s had 50. These five runs took 210 core-hours.
