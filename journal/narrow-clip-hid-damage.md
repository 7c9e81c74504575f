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
The change takes more of a report's weight, so the absolute loss of small sites has up to 1.8 times the noise. Sites whose clip was about 2 now
see a rise of 2 less well: in 15% of the notes of three sites of 200 held-out patients, it was served in 18 runs of a nearly final build, and in none before.
Records have three appended fields.

**What remains is noise.** Three sites of 90 training patients spend a sixtieth of their budget on a report, which is a noise of 6 patients a site.
The limit of 0.2 is a rise of 5 for 3.6 patients a site, or 1.05 standard errors over all three. Telling that from no change, with two standard errors on each side,
would take 15 times the cost: a quarter of the lifetime training budget for one version. So such a consortium either misses this damage at times, or publishes
only gains of about 0.3 or more. Its case in `test_lasting_damage_is_not_served` is an expected failure.

**Failed attempt.** Also requiring the full estimate to be within the limit served the 10% case of three small sites in 17 runs, and the 6% case in 85.
But seven healthy sites then had a recent version after 30 days in only 69% of the runs, against 96%.

Tests: `test_lasting_damage_is_not_served` and `test_blanking_a_unit_moves_the_means_by_at_most_the_charged_sensitivity`.
