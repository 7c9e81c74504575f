# Ready sites first

## The problem

With visits of 10 to 50 s, 30 of 600 sites down and another fault every 4 s, 142 of 257 planned sites computed after the first quarter (real nodes, `d8e0f607`, depth 256, one run).
Finished visits waited 17.6 s for the token, as long as they had trained, and one holder kept it for 15.8 s. The host was 59% busy.

The mean age fixes the number of visits under way, so the sites that compute are that number times the share of a turnaround that is training. In a fixed order, the token's pace is
that of the worst-planned visit in each window. Levels are rounded up, starts are rounded to cohorts of 64, the first round knows no speed, and a returning site is always late.

## The design

The tour still plans the starts. The holder hands on to the first site of the same round that has reported a result. [The manual](../docs/walk.md#ready-sites-first) has the rules.
A round is still a permutation, so the proof of the bound on the wait is unchanged. A deferred site stays at the front of the route, where it counts in every other site's distance, and so for the depth.

| Option | Why not |
|---|---|
| Better predictions in the fixed order | They cannot cover a first visit, a return or a hang. Hindsight had gained [a quarter](small-depths.md#what-did-not-help) |
| A late site yields, and has a second turn in its round | The bound counts turns, and is tight when the tour is redrawn |
| Rounds that overlap, so that a round's last sites need not pass | The token would need each site's previous turn to keep the bound. A stall at the end of a round costs only in proportion to its square, since the visits go on |
| The token laps quickly, and every site without a result passes | About seven records for each update, with these visits |
| A holder with no ready successor names itself, and hands on with a second record | Up to twice the records. Keeping the finished update instead delays one visit of the depth |

Only the chosen design was built.

**Keeping the update** matters. Without it, the token goes to the tour's next site whenever none is ready, and that site often passes. Simulated on 40 sites at depth 8, with visits of random length, one run each:

| Sites computing, mean age, passes | ±50% | ±10% |
|---|---|---|
| Fixed order | 6.0, 11.2, 11 | 8.3, 9.0, 0 |
| Ready sites first | 8.0, 11.1, 25 | 8.5, 8.4, 1 |
| **And the holder keeps its update** | 8.0, 9.0, 3 | 8.0, 8.9, 1 |

So like sites lose up to one visit of the depth, and below depth 8 the holder does not wait.

Wrong guesses, in the order found:

| First rule | What happened | Now |
|---|---|---|
| Every site without a result is deferred | One whose notes kept being removed took a visit's place in the depth for good: 13% fewer updates at depth 5 | It asks for its turn, and passes |
| The order changes at any depth | Among 6 sites at depth 3, a site that was last in one round was the tour's next in the following one, with a visit just begun. About one turn in eight was a pass | Below depth 8, only if a round is four turnarounds long |
| A notice takes no time that matters | It took about 0.2 s, and a fast token skipped sites that were ready. [Below](#short-visits) | It is sent earlier, and also to the tour's predecessors |
| A holder that is known to be slow passes at once | With early notices, it passed while its receipts were on the way: 111 of 3,764 slots were passes on 600 real nodes. The token then reached other sites without a result, which passed too | It awaits its receipts, and passes early only for a waiting result. On 48 real nodes, 22 and 37 passes became 2 to 10 |
| Notices are harmless where the order is fixed | With 10 ms added to every callback of 12 sites, an acceptor was replaced in 2 of 8 seeds instead of none | Only the next site writes there, to a late holder |
| The first holder of a walk waits for a successor too | The other first visits still awaited their reservations, and the start took a second longer | It does not |

## Results

All but the first quarter of each run. `benchmarks.handoff.simulate_churn` and `summarize_computing` print these figures.

| Sites computing, at a mean age of | Fixed order | Ready sites first |
|---|---|---|
| **Real: all 600 nodes** on 32 cores, from 60 to 240 s. Release 0.6.0 and `4d47fc66`, alternately | 125.8, 138.6, 119.7 at 245, 259, 245 | **230.6, 228.2, 226.0** at 262, 262, 263 |
| Simulated: 150 sites at depth 64, with those visits and a quarter of the faults. One run at `ad4a6429`, with the notices off and on | 45.0 at 69.4 | 62.9 at 66.0 |
| Simulated: all 600 sites at depth 256, from 90 to 150 s, with the first version | not run | 241 at 261 |
| Real: 48 nodes at depth 20 on four busy cores, with visits of 5 to 14 s and a fault every 12 s. Release 0.6.0 and `ad4a6429`, alternately | 14.8, 14.8, 13.4 at 20.4, 22.2, 20.7 | 18.5, 19.0, 19.1 at 21.0, 21.7, 21.0 |
| Simulated: 200 sites with 84 MB at depth 16, in their first round, with the first version | not run | 14.5 at 15.7 |

The real runs had no violation, published versions, and also contain the other changes since that release. The 600 nodes lacked the fix of needless passes.
Their mean age in the second half was 265 to 267, against 283 to 290 in release 0.6.0, which reaches the depth later. Among the 150 simulated sites, the slowest sites had 0.92 of the fastest ones' updates instead of 0.88.
A run of 14 real nodes, of which 0, 1, 9 and again 0 ran release 0.6.0, had no violation and no rejected message.

**The costs.** A handoff crosses 3.3 links instead of 1.5 with long visits, where the token has time for that. An update takes about four more small messages, and the token up to two more bits a site.
Sites of one cohort and speed now tend to follow each other. They train on the same weights, but the effect on learning was not measured.

## Short visits

With 0.5 s visits the token itself is the limit. A handoff along the tour crosses 1.1 links, and each site that is skipped and fetched later costs several.
Simulated with CPU costs on 240 sites at depth 100, from 9 to 36 s, seed 1:

| | Updates a second | Links a handoff | Longest slot, s | Passes | Updates of a site that is 8 times slower, per typical one |
|---|---|---|---|---|---|
| Fixed order | 59.7 | 1.1 | 0.3 | 35 | 0.50 |
| Ready sites first, with a notice after the quorum's receipts | 56.3 | 1.9 | 0.1 | 5 | 0.71 |
| A notice once the first relays have the diff | 61.1 | 1.8 | 0.1 | 7 | 0.74 |
| A notice when the diff is sent, also to two predecessors | 60.5 | 1.5 | 0.1 | 22 | 0.56 |

Saves arrive in rounds, which makes these rates uncertain by about 2. With seed 2, the first and last rows had 60.7 and 62.9. So the simulator shows a gain of 0 to 4%, since its tails are light.
The last row's passes led to the fix of the sites that passed before their receipts, after which it was not run again.

A model of the main scenario's tour and links, at depth 120, compared the choices of a successor. Its starts and visits have random delays with light, medium and heavy tails. Cells are updates a second, and its hop along the tour allows 72:

| | Light | Medium | Heavy |
|---|---|---|---|
| Fixed order, without passes | 67.9 | 55.1 | 48.5 |
| The first ready site; notices take 0.2 s | 62.8 | 58.8 | 55.7 |
| The same; the tour's predecessor knows at once | 65.9 | 61.5 | 57.3 |
| The same; every notice arrives at once | 69.0 | 63.5 | 59.6 |
| **The tour's successor** while fewer than 8 ready sites lie behind; predecessors know | 66.6 | 62.8 | 59.2 |
| The nearest ready site, with a bonus for waiting; predecessors know | 66.2 | 62.2 | 59.6 |

Fitted to a run on real nodes at depth 96, the model gave 42.2 for the first ready site, 43.5 for the tour's successor with any limit from 12 up, and 44.4 for the nearest site.
The successor was built, without a limit. With the nearest site, an acceptor could no longer predict the holders. Waiting for the successor instead of a detour lost 1 to 6%, and cohorts of 16 instead of 32 gained 0 to 5%.

## What stands in the way

- **With short visits, the token's path.** On 600 real nodes at depth 100, before the last two changes, holders without a result took 0.4 ms of a slot, against 7.8 on other machines before. But a handoff crossed 1.6 links and took 22.3 ms,
  on machines with much steal, so the walk made 44 updates a second. A result took 1.6 s from its ancestor, with which that depth allows 63. Every detour buys depth with the token's time, and 75 a second need both a shorter turnaround and a hop of 13 ms.
- **The end of a round** is still a barrier. [Its last sites lost a third of their updates](bugs/last-sites-of-a-tour-lost-updates.md), and the token now waits longer for them.
  That entry also has the small consortium with a few much slower sites, which [made a fifth fewer updates](bugs/last-sites-of-a-tour-lost-updates.md#the-limit-on-deferral) than release 0.6.0.
- **A site's fourth turn** keeps the token until the site has a result, to protect its quarter of the updates. A hung site looks the same, and held it for up to eight visits among ten simulated sites.
  That needs a round shorter than about three turnarounds, and is an expected failure.
  No rule on times alone can fix it. Among those ten sites the fourth turn comes seven turnarounds into the visit, so a site that has just become eight times slower needs one more to keep to three passes.
  Until then it looks like a hung one. A fix needs a sign of progress from the worker.
- **The mean age** is still up to a twentieth above the depth among 600 sites, and a fifth among those 24. Sites that need about a round count for less than they take.
