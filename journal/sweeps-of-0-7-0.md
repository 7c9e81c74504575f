# Random schedules on the engine of 0.7.0

The goal was 20,000 schedules on the final engine. At 12 CPU-seconds each they need 67 core-hours, and [no change made them cheaper](poll-cost.md). The one machine also ran the other checks of the release,
and was idle for the runs of 600 nodes. So the goal is missed by far: [verification.md](../docs/verification.md#results) has the counts. Every schedule that started also finished, the slowest after 238 CPU-seconds.

| Seeds | What failed | Cause |
|---|---|---|
| 1100864, 1100972, 1101089 | An update was older than its depth allows | [A resumed visit forgot its passes](bugs/resumed-visit-forgot-its-passes.md) |
| 1300379 | A receiver deleted the diff of its save | [It had missed its token](bugs/missed-token-diff-was-deleted.md) |
| 1400474 | A vote rested on no disk | [It outlived its committee](bugs/delayed-vote-outlived-its-committee.md) |
| 1500298 | A round seemed to lack a witness | [An error of the checker](bugs/checker-forgot-a-witness-that-lost-its-state.md) |

About one schedule in 1,100 showed a new cause, and the last two sweeps still did. A sweep of 20,000 would therefore probably find more.

## Scripts that reproduce earlier bugs

| Scripts | Commit | Passed at once | The others |
|---|---|---|---|
| 66 for the bugs of 0.6.0 | `911661b7` | 65 | One needs a complete virtual environment, and passed in one |
| 138 for the bugs of earlier releases | `5c8bb9bc` | 135 | Three ran at the same time as others with the same fixed ports. Each passed with its own ports |

One of those three had reported a second budget for the same notes. By reading, it had taken the spent share from another script's node. An independent review agreed that the collision alone can produce that result; the logs were overwritten, so it is not proven.
Seven scripts ran in adapted copies, which that review accepted. Six use the topology generator of 0.6.0, whose signature has changed, and one also accepts an early visit as a site's first.

`parallax demo` passed once each from a fresh clone, a wheel and a git URL, at `5c8bb9bc`. `fleet-churn` with default settings ran on 600 nodes at `99b75228`, for 360 s and without a violation.
