# Small sites' narrow clip hid damage to a few notes

**Found** by an independent review of the evaluation tests. Sites that could not afford a clip of 5 clipped a change at 1. A rise of 5 in a tenth of their
notes then read as 0.1 with a small error, and was served in every run.

**Fix.** Every site releases the change *c* clipped at 5. It also releases *c* clipped to the root of 1 - (*c*/5)², which is about 1. Scaled by their radii, the two
lie in the unit circle, so the second costs no privacy. The narrow one decides only while the two agree, and their disagreement adds up over
held versions. `versions` shows the full change with its true error. This replaced the shifted clip and the scaling of means near a clip.

Runs of 100 that served any of 20 damaged versions, before and after, from the model of `benchmarks/learning/publication_rates.py`:

| Sites, held-out patients each | +5 in 10% of the notes | +5 in 6% |
|---|---|---|
| 3, 200 | 0, 0 | 100, 6 |
| 10, 10 | 100, 2 | 100, 56 |
| 3, 50 | 99, 14 | 100, 55 |
| 3, 10 | 100, 35 | 100, 86 |

**Cost.** Together with the symmetric clip and the slower pacing, ten sites of 2,000 held-out patients measure 158 versions of a healthy day instead of 464, and publish the others by distance.
The change takes more of a report's weight, so the absolute loss of small sites has up to 1.8 times the noise.
Records have three appended fields.

**A regression, partly removed.** Sites whose clip was about 2 now read a rise of 2 as half of that. So a higher full change also decides if the narrow one is over half
of the limit, provided that its error is under 45% of the limit. Shares of 200 runs that served +2 in 15% of the notes:

| Sites, held-out patients each | Earlier clip | Narrow change | With this rule |
|---|---|---|---|
| 3, 200 | 0% | 17.5% | 1% |
| 7, 100 | 0% | 28% | 13.5% |
| 3, 200, half of the budget spent | 0.5% | 38.5% | 38.5% |
| 3, 100 | 66% | 52.5% | 52.5% |

Seven healthy sites have a recent version after 30 days in 92.5% of 400 runs, against 93.5% without the rule. The third row is the expected failure
`test_rise_of_twice_the_narrow_clip_is_not_served_with_half_of_the_budget`. Three attempts each lost something else:

- Without the bound on the error, the 30-day share fell to 89.5%, below its limit of 90%.
- A narrow clip of up to 2, where the noise allows it, served +3 in 10% of the notes in 11% of the runs instead of 3.5%.
- A narrow clip from -0.5 to 1.5 lowered the third row to 6.5%, but served +5 in 10% at three sites of 50 in 23% instead of 19%, and clips gains.

**What remains is noise.** Three sites of 90 training patients spend a sixtieth of their budget on a report, which is a noise of 6 patients a site.
The limit of 0.2 is a rise of 5 for 3.6 patients a site, or 1.05 standard errors over all three. Telling that from no change, with two standard errors on each side,
would take 15 times the cost: a quarter of the lifetime training budget for one version. So such a consortium either misses this damage at times, or publishes
only gains of about 0.3 or more. Its case in `test_lasting_damage_is_not_served` is an expected failure.

**Failed attempt.** Also requiring the full estimate to be within the limit served the 10% case of three small sites in 17 runs, and the 6% case in 85.
But seven healthy sites then had a recent version after 30 days in only 69% of the runs, against 96%.

Tests: `test_lasting_damage_is_not_served` and `test_blanking_a_unit_moves_the_means_by_at_most_the_charged_sensitivity`.
