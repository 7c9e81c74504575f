# The token's serial path

This continues [the token's hop](token-hop.md) and [the cost of a poll](poll-cost.md). The wait for a diff's receipts has [its own entry](diff-quorum.md).

## The problem

75 updates a second need a slot of 13.3 ms. The links took 9.2 ms, the path 7.5 more, and the holder 3.5 ms on a CPU and 2.9 waiting for one ([where the time goes](where-the-time-goes.md)).
An acceptor's event loop needed 8.8 ms an update, and the other nodes 22 cores in all.

## Where the holder's time went

I timed the turn in the simulator, from the token's frame to the first frame sent, after overwriting 48 MB to empty the caches. It took 2.9 ms, and real signatures add 0.76 ms for a certificate.
About a third of the total was spent on the certificate: verifying it, committing it and labeling files. Two thirds to four fifths of the holders had not seen it before. No other step took over 0.2 ms.
With the caches left alone, the same turn was only a third faster, so I did not build a rehearsal.

## Changes

Changes 1 to 4 apply only above 20 updates a second.

| | Change | Gain by itself |
|---|---|---|
| 1 | The collector sends each certificate to all holders that the token will reach in about 250 ms, instead of to one | With change 2, the holders that verify a certificate in their turn fell from 65, 80 and 78% to 9, 10 and 10% (180 simulated sites, three seeds alternately) |
| 2 | The new entry alone precedes the proposal. A receiver joins it to its own certificate if that is at most 0.75 s old | 1.3 kB instead of 4.9 on real nodes, which is 0.7 ms at the scenario's rates (modeled) |
| 3 | A site of the log polls at most every 12 ms, unless it has the token | 2.58, 2.45 and 2.41 polls an update became 1.29, 1.36 and 1.29. Their CPU time of 1.65, 2.14 and 1.70 ms became 1.47, 1.14 and 1.31 (the same simulation, on a busy host) |
| 4 | The token takes a detour of up to 15 ms around a site of the log | Modeled on a real trace: 2.5% of the hops had such a relay, which added 23 ms in the mean and 5 at the median. The detour adds 4.5, so a slot gains 0.4 ms |
| 5 | The turn runs before the rest of the poll. It reads neither all sites' regions and uplinks nor the log's recipients first, and adds hashes without NumPy | About 0.4 ms by the profile. Not timed by itself |
| 6 | Ledger rows are served and linked without being decoded | 152, 145 and 152 us for each row and site became 81, 96 and 93, alternately. At 75 updates a second that is 2.7 cores among 600 sites. An acceptor's replies took 0.2 ms an update on real nodes, instead of 0.8 |
| 7 | From 50 members on, a site copies ledger rows at a random time, not as a witness round reaches it | Not measured. Among 2,000 real nodes, 83 to a machine, a slot took up to 16 ms longer during the 0.4 s of a round |

Changes 1 to 4 together, on 600 simulated sites at depth 101 with simulated CPU time: 62.3, 63.0 and 64.0 committed updates a second without them, and 63.0, 66.0 and 64.8 with them.
That model charges fixed costs, so it sees the smaller token and the fewer polls, and not the signatures. On 180 sites without CPU time, two runs gave 42 and 40 without them, and 59 and 55 with them. I did not examine why that gain is so large.

On 600 real nodes with all changes but 4 and 7 (`2052525f`, depth 100, one run on other machines than the first), the holder's CPU time was 2.8 ms instead of 3.5, and an acceptor's event loop took 7.1 ms an update instead of 8.8.
The alternating timings of the turn in the simulator were too noisy to confirm the first figure: medians of 2.12, 2.29 and 1.70 ms before, and 2.19, 1.38 and 2.33 ms after, without signatures.

**Costs.** Each holder is woken once more, for its certificate. The receiver gets 1.3 kB twice, and waits for those bytes in vain if it cannot use them. Release 0.6.0 ignores them, and counts them as unknown messages.
An event at an acceptor can wait 12 ms for its poll.

## What did not work

| Option | Result |
|---|---|
| Using the entry only with a certificate as new as the sender's | 25 to 31% of the holders still verified one, because a holder that waits gets a newer one |
| A lead of 350 or 500 ms for certificates | No fewer of those |
| Polling only some components of an acceptor at each event | Not built. The profile promised no more than change 3, and the order of the components matters |
| A cache of decoded records for the ledger | Not built. It would take a few MB at every site |

**Wrong guesses.** I expected one expensive step in an idle node. `benchmarks.handoff.trace_cpu` found none in its 19 ms a second: heartbeats and the waking for them take about a quarter, and the witness round another.
Fewer of either would delay the detection of failures, or saves. The 399 frames of advertisements an update among 2,000 sites were the flood at the start.

## What stands in the way

In that run of `2052525f`, no slot waited long for a result, and the walk made 44 updates a second:

| Mean ms of a slot | All slots | Paths of machines without steal | 2,000 sites, all slots |
|---|---|---|---|
| Links | 1.60 | 1.12 | 1.27 |
| Declared delays and rates | 11.2 | 7.0 | 9.7 |
| The path beyond that | 7.1 | 2.0 | 8.4 |
| Holder on a CPU | 2.8 | 2.5 | 4.2 |
| Holder in the run queue, blocked or without a result | 1.2 | 0.8 | 4.0 |
| **Slot** | **22.3** | **12.3** | **26.2** |

A hop of one link between quiet machines fits 13.3 ms, and no other does. Each further link costs its delay and 3.7 ms, and the tenth of the hops that had four or more took over a quarter of the token's time.
So the target needs about 1.2 links a hop, and machines that wake a process at once. This run lost 18 cores to steal. The holder's remaining time is some thirty steps of Python that run once a round.
