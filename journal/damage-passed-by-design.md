# Concentrated damage passed the publication check

An independent review of the evaluation tests found two kinds of damage that the defaults served far more often than the stated 3%, and
tests that passed only by their seed.

| Cause | Fix |
|---|---|
| A private change of plain text was clipped at 1, so +5 in a tenth of the notes read as 0.1 | A rise counts up to 5, for at most 5% of a site's remaining budget a report |
| Twelve evaluators miss a tenth of the sites in 28% of the draws | 48 evaluate, and 192 after a failed check |
| Each try had the same chance to pass | The chance by noise falls with the square of the failed checks |
| A small site's +3 read as its clip of 1 | A mean near a narrow clip is scaled up |

A clip five times as wide would cost 25 times the budget. Two things cut that. In a sample only the range's width matters to
privacy, so it is -1 to 5. The further spending also goes to the change alone.

## Real nodes

`benchmarks/learning/concentrated_damage.py` imports eight damaged and eight harmless adapters into a paused private consortium. The true rise is 0.52
to 0.54. An import resets the failed checks, so this shows single draws. Every harmless adapter was served, before and after.

| Damage | Served before | Served after |
|---|---|---|
| A tenth of the notes, 3 sites of 20,000 patients | 3 | 0 |
| One of 10 sites of 5,000 patients, `evaluation.site_count=3` | 2 | 0 |

## Rates and cost

From `benchmarks/learning/publication_rates.py`, before and after. The damage columns count the runs of 200 that served any of 20 damaged
versions. The others are one healthy day of at most 720 versions, in one run.

| Sites, held-out patients each | +5 in a tenth of the notes | +3 at a tenth of the sites | Published | Of those, measured | Held | Held-out budget spent |
|---|---|---|---|---|---|---|
| 600, 2,000 | 200, 0 | 58, 2 | 720, 720 | 720, 720 | 0, 0 | 1%, 3% |
| 600, 200 | 200, 0 | 200, 1 | 685, 714 | 672, 522 | 35, 5 | 4%, 30% |
| 600, 200, no privacy | 0, 0 | 51, 1 | 720, 720 | 720, 720 | 0, 0 | |
| 600, 2,000, examples | 0, 0 | 27, 2 | 706, 702 | 706, 702 | 14, 18 | 3%, 3% |
| 10, 2,000 | 200, 0 | 81, 0 | 720, 707 | 636, 464 | 0, 7 | 27%, 33% |
| 10, 200 | 200, 0 | 200, 0 | 710, 714 | 133, 19 | 3, 4 | 35%, 59% |
| 10, 10 | 200, 200 | 200, 18 | 479, 479 | 11, 11 | 10, 10 | 0%, 0% |

The training budget spent is the same. Four times as many sites score each version of plain text, and small consortia publish more versions by
their distance, which is an empirical bound.

## What failed

- **A few small sites still miss damage to few notes.** Ten sites of 100 patients already spend all that the pacing allows on a clip of 1. A clip of 5
  would make their error about as large as the limit, so only large gains could be published. With `--spent-share 0.9`, ten sites of 200
  held-out patients also served it in 50 of 50 runs; the other rows served it in none.
- Counting every version above half of the limit as a failed check stopped a healthy, oscillating walk from publishing for good.

The clips and figures above were later replaced: see [the narrow clip](bugs/narrow-clip-hid-damage.md). Running the tests over many seeds also showed
[needless spending](bugs/noise-spent-training-budget.md) and [a rate at its limit](bugs/thirty-day-test-passed-by-seed.md).

Tests: `tests/evaluation/test_verdict_rates.py`.
