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
| The first holder of a walk waits for a successor too | The other first visits still awaited their reservations, and the start took a second longer | It does not |

## Short visits

With 0.5 s visits the token itself is the limit. A handoff along the tour crosses 1.1 links, and each site that is skipped and fetched later costs several.
Simulated with CPU costs on 240 sites at depth 100, from 9 to 36 s, seed 1:

| | Updates a second | Links a handoff | Longest slot, s | Passes | Updates of a site that is 8 times slower, per typical one |
|---|---|---|---|---|---|
| Fixed order | 59.7 | 1.1 | 0.3 | 35 | 0.50 |
| Ready sites first, with a notice after the quorum's receipts | 56.3 | 1.9 | 0.1 | 5 | 0.71 |
| A notice once the first relays have the diff | 61.1 | 1.8 | 0.1 | 7 | 0.74 |
@ROW@

A model of the main scenario's tour and links, at depth 120, compared the choices of a successor. Its starts and visits have random delays with light, medium and heavy tails. Cells are updates a second, and its hop along the tour allows 72:

| | Light | Medium | Heavy |
|---|---|---|---|
| Fixed order, without passes | 67.9 | 55.1 | 48.5 |
| The first ready site; notices take 0.2 s | 62.8 | 58.8 | 55.7 |
| The same; the tour's predecessor knows at once | 65.9 | 61.5 | 57.3 |
| The same; every notice arrives at once | 69.0 | 63.5 | 59.6 |
| The tour's successor while fewer than 8 ready sites lie behind; predecessors know | 66.6 | 62.8 | 59.2 |
| The nearest ready site, with a bonus for waiting; predecessors know | 66.2 | 62.2 | 59.6 |

The cleverer choices gain 1 to 4%, and an acceptor could no longer predict the holders. They were not built.
