# What counts as evidence for a publication

Three cases published a version that nothing vouched for, or waited for no reason.

## Small private sites

Plain text was judged by a [narrow change](bugs/narrow-clip-hid-damage.md), which counts a note only up to 1 and has a fifth of the
noise. The full change overruled it only if the two clearly differed. So the noisier a consortium, the more it trusted the estimate that
cannot see a large rise in a few notes.

The model of `benchmarks/learning/publication_rates.py` gave these figures. "3 x 10" is three sites of 10 held-out patients. The
first table counts the runs of 100 (seeds 1000 to 1099, which no test uses) that served damage, within 5 versions in the first two
columns and 20 in the others.

| Rule | 3 x 10, +5 in 10% | 3 x 200, half of the budget, +2 in 15% | 3 x 10, +5 in 6% | 3 x 50, the same | 10 x 10, the same | 3 x 200, the same |
|---|---|---|---|---|---|---|
| Before | 45 | 32 | 91 | 50 | 45 | 2 |
| **Only the full change** | 0 | 0 | 3 | 3 | 0 | 0 |
| Narrow if the full error is under 0.09 | 0 | 0 | 3 | 3 | 0 | 2 |
| Narrow if the full change passes by one error | 3 | 5 | 60 | 22 | 25 | 2 |
| Only the full change, for up to 1/6 of the budget | 0 | 0 | 3 | 3 | 0 | 0 |
| Narrow if it passes by 1.5 errors, for up to 1/6 | 2 | 0 | 36 | 9 | 16 | 2 |

The other error is to hold a healthy version. These are the published ones of a day's 720, and the mean by which the served loss exceeds
the walk's, over six seeds.

| Rule | 3 x 10 | 3 x 50 | 3 x 200 | 10 x 200 | 3 x 2,000 |
|---|---|---|---|---|---|
| Before | 392, 0.028 | 455, 0.012 | 702, 0.001 | 660, 0.001 | 716, 0 |
| **Only the full change** | 132, 0.145 | 229, 0.068 | 470, 0.008 | 694, 0 | 714, 0 |
| Narrow if the full error is under 0.09 | 132, 0.145 | 229, 0.068 | 518, 0.006 | 660, 0.001 | 716, 0 |
| Narrow if the full change passes by one error | 366, 0.031 | 440, 0.016 | 702, 0.001 | 660, 0.001 | 716, 0 |
| Only the full change, for up to 1/6 | 132, 0.145 | 360, 0.048 | 380, 0.013 | 690, 0.001 | 703, 0 |
| Narrow if it passes by 1.5 errors, for up to 1/6 | 241, 0.085 | 425, 0.028 | 487, 0.007 | 689, 0 | 716, 0 |

The margin of one error was tempting: it nearly passes both known cases at almost no cost. It serves slightly milder damage in 60% of the
runs, so it would only have fitted the tests. A limit on the error is safe, but then the narrow change decides only where the full one suffices.
So the narrow change is deleted, with its statistic and its cumulative score. Reports cost what they did.

**The cost.** Seven converged sites of 200 have a version from the last two thirds of a 30-day run in 51% of 500 runs, where a test
required 90%. Spending up to 1/6 gives 43% (100 runs), because measurements become rarer. Also using training patients gives 92%, for 5% of the
training budget. That buys nothing: the older version's true loss is on average 0.05 below the walk's, since it is the luckiest one so far. The test now accepts
an older version there if its loss is at most the walk's. And three sites of 10 now hold even a gain of 1 in a few runs of 100, until the next measurement.

A second attempt varied how the budget is spread, on 150 runs each (seeds 1000 to 1149).

| Change | Runs with a recent version | Versions published | True loss of the last one | Training budget |
|---|---|---|---|---|
| None | 43% | 17 | 2.948 | 0 |
| 2% of the remaining budget a report, instead of 5% | 17% | 16 | 2.945 | 0 |
| Twice the wait between measurements | 66% | 13 | 2.961 | 0 |
| Four times the wait | 55% | 9 | 2.962 | 0 |
| Training patients | 89% | 24 | 2.959 | 15% |
| Training patients, and up to 1/6 | 94% | 19 | 2.965 | 5% |

No spreading of the held-out budget can reach 90%. The walk is about 0.1 above its luckiest version, which leaves 0.1 of the limit, so a check needs an error near 0.05.
That costs 5% of the whole budget, and then passes about half of the time. The last two thirds of a run therefore need three or four checks. A site does not know when the run ends, so
every tripling of the step needs as many, and a run of 30 days has nine triplings: about 160% of the budget. Every variant that is more recent also serves a higher loss, so the rule stays.

## Examples that no held-out patient has

After `data prepare --held-out-fraction 0` with examples, the share of examples was still drawn from the held-out text. Versions were published by
distance, or for their loss on text.

| Option | Result |
|---|---|
| Abstain whenever many patients lack a held-out share | Also stops plain text, and damage could no longer pause the walk |
| Only end publication by distance | The measurement does not see the examples either |
| Score the new training patients | Wrong examples would vouch for what they taught |
| Release the share from all training patients, and hold if it shows examples that the comparison lacks | Chosen |

That release costs training budget once for each data command, at most 1/24 of a report on training patients for plain text. Only rounded counts, which reports already
reveal, decide whether it is made, and the flag follows from released values. One such site holds a version, because it may be the only one with the task.

## One site has paid

If only one site could report, its cost set the next measurement to twice the step, even though the others had paid nothing. A step for each site
would add 600 numbers to the record. Instead the version stays staged, with its weights and the paid report, and the others are
asked again at each interval until a new version is due. The site that paid is not asked again.
