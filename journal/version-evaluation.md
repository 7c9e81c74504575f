# Evaluating a version before it is published

## What was wrong with the first design

[The first design](#the-first-design) held a version on evidence of damage and published it otherwise.
Scored with stock PEFT, it failed in ways that no threshold could mend:

| Seen | Cause |
|---|---|
| A loss of -1.16 +-0.03 for a true 0.03 | Losses were chained from clipped differences, centered on the last estimate |
| `best` at a true 5.26 against a base of 4.54 | It took the lowest estimate and ignored the error |
| 19 versions served while the loss rose from 4.16 to 5.29 | The budget was spent by the clock, and no report meant no objection |
| A label never predicted, and served | The damaged site was winsorized away |
| A pause at 99% accuracy | Unprompted samples of a labelling model are its labels |

The burden of proof is now reversed: publication needs an upper bound on the change from a fixed
baseline. Everything else follows from making that bound affordable.

## The loss

- **Absolute, not chained.** A private loss is clipped to [0, cap], so its noise is about four times
  that of a change. A window around the last estimate would halve that, but it is what gave -1.16. The
  lower end is therefore always 0, and only the cap follows the baseline. The precise figure, the paired
  change, is shown beside the loss and is never added up.
- **One error formula.** With weights w, report errors e and a variance v between sites, the error is
  the root of sum((w e)^2) + v sum((w - 1/N)^2) over all N sites, where a site without a report has
  w = 0. That covers a sample of sites, a census, and a noisy site that counts less.
- **Whole windows.** The windows of 64 and 128 tokens read 0.4 to 0.55 too high on long notes, and are
  gone. Without privacy rows are not padded and the baseline's scores are cached, which pays for it.
- **Per token without privacy, per patient with it.** Weighting a patient by tokens would make the
  sensitivity that of the longest note, about seven times the noise on short ones.
- An example that does not fit has no loss, and as the center of the range it would bias the mean.
  The share of such units is released too, and the means are divided by it where it is clearly below 1.

## Can a free distance vouch?

`benchmarks/learning/version_distance.py` walks seven skewed topics in one process, and then applies
four kinds of damage for 1 to 64 steps. Its steps are normalized stand-ins, with a signal share of 1 or
of 0.16, which is like a private step. d is the larger KL divergence, on public text or on the older
version's samples. The table has the largest |change| / (d + sqrt(d)) over 46 to 61 pairs, one run each.
Improvements count, because damage can undo one.

| Task | pythia-14m, 0.16 | pythia-14m, 1 | distilgpt2, 0.16 | distilgpt2, 1 |
|---|---|---|---|---|
| Plain text | 0.41 | 0.77 | 0.70 | 0.87 |
| Labels | 7.6 | 1.3 | 17.5 | 5.2 |

- **Wrong guess: that d alone bounds the change.** Noise raises the loss by about d, but learning is
  first order: d = 0.16 went with a change of 0.39. Hence the square root.
- **Wrong guess: that it would see damage to one label.** On distilgpt2, d = 0.011 went with a rise of
  0.20, and d = 0.025 with 0.55, while noise of d = 0.043 cost 0.008. The first three steps lowered the
  loss by 4.2 at d = 0.04. A labelling model never learns its prompts, so its samples do not help.
- So distance vouches only for plain text. Which of the two a consortium has is a fact about notes, so
  it is released with noise like the rest, and plain text must be shown, not assumed.
- The samples gave 1.0 to 1.7 times the public distance on text, and are kept for notes that are far
  from general English.

## Pacing

Options, for 200 held-out patients, a clip of 1 and 21,600 versions, which is 30 days:

| Option | Noise per report | Verdict |
|---|---|---|
| Equal shares for every version | 0.57 | Useless against a limit of 0.2 |
| Report n gets 60 / (n + 60)^2 | 0.07 at first, 1.0 at n = 710 | The first design |
| Sparse vector, about 18 alarms at an epsilon of 0.3 | a gap of about 0.7 to cover all queries | Not built. It gives no loss, needs all held-out notes for every version and a secret threshold that survives restores |
| Fewer reports at a fixed precision, paced by the step | 0.1 | Chosen |

These are calculated, not measured. Under a rate that falls as 1 / sqrt(step), a model's squared
movement grows with the logarithm of the step, so the chosen rule spends in proportion to movement. The
pace is in the record, because sites that paced themselves would report on different versions. The
median site sets it, and a smaller one may spend twice the median's share, so it adds noise rather
than running dry.

The shipped plan, noise and verdict on a modelled healthy run (`tests/evaluation/consortium_model.py`),
with 12 steps a version, up to step 259,200:

| Sites, patients each | Measurements: text, examples | Last error of the change | Held-out budget left | Training budget spent |
|---|---|---|---|---|
| 3, 100 | 14, 14 | 0.07, 0.33 | 100% | 21% |
| 5, 500 | 48, 14 | 0.04, 0.05 | 17%, 100% | 6%, 21% |
| 7, 2,000 | 146, 23 | 0.04, 0.05 | 16%, 15% | 0%, 5% |
| 7, 20,000 | 1,576, 114 | 0.02, 0.05 | 30%, 15% | 0% |
| 600, 100 | 382, 148 | 0.04, 0.08 | 100% | 14%, 18% |

Thirty held-out patients cannot show that a change is below 0.2, whatever the mechanism. The first
build used them alone, for errors of 0.18 to 0.74. Two upgraded test consortia then never published: one had six
held-out notes a site, and in the other 0.3.0 had charged the whole held-out budget when privacy was
turned on. Such sites now use their training units. There are nine times as many, so a tenth of the
training budget gives a third of the noise that the whole held-out budget does. Over the 14
measurements of 30 days that takes 21% of the training budget, or 11% of the signal.

## One site

- **Clipping hides one label.** A site that lost 5.5 made a mean change of 0.87, which read 0.18 at a
  clip of 1 and 0.35 at 2. Hence a wider clip for examples, and the limit at any one site, which lies
  below the narrowest clip.
- **Which site is an outlier is decided by the baseline.** The first attempt derived the baseline's loss
  as the loss minus the change. With privacy the change is clipped, so a badly damaged site looked as if
  it had always been bad, and the model test published the damage. The outlier is now recorded when a
  version becomes the baseline.
- A mislabelled site and a damaged label cannot be told apart in one report, so one site can hold
  versions but never adds to the pause.

## The best version, and the pause

At two standard errors the baseline moved 7 times in 150 versions of equal loss, so it takes 2.5. A version
that is better by less is remembered as `baseline_regret` and narrows the limit. Without that, the
model test served versions 0.21 above the true best on sites of 20,000 patients.

A skewed labelling run oscillates, so three held versions in a row are sure to occur in weeks. Three
versions pause the walk only if they have lost half of the baseline's gain.

## What real nodes showed

Forty runs of `benchmarks/learning/damaged_versions.py`, on pythia-14m and distilgpt2, had 8 to 10 healthy
minutes, then wrong rows, and last 10 to 100 times the rate. Half of the private ones had aged budgets.
They predate [the replays](#replays-of-recorded-losses), and some predate the corrections below.

| Task | Privacy | Patients a site | Runs | Served | Held | Loss within two errors | Most served above the best so far | `best` above the true best |
|---|---|---|---|---|---|---|---|---|
| Text | off | 100; 2,000 | 4 | 64 | 119 | 63 of 64 | 0.16 | 0.04 |
| Labels | off | 2,000 | 4 | 49 | 88 | 34 of 49 | 0.26 | 0.08 |
| Labels | off | 100 | 2 | 18 | 34 | 14 of 18 | **0.43** | 0.26 |
| Labels, pythia-14m, with those corrections (`ae5f140`) | off | 100; 2,000 | 3 | 13 | 54 | 13 of 13 | 0.02 | 0.27 |
| Text | on | 2,000; 20,000 | 7 | 75 | 36 | 61 of 65 | 0.15 | 0.37 |
| Labels | on | 2,000; 20,000 | 11 | 62 | 32 | 61 of 62 | 0.01 | 0.29 |
| Both | on | 100 | 9 | 73 | 5 | 28 of 32 | 0.00 | 0.35 |
| Labels, pinned | on | 2,000 | 1 | 12 | 11 | exact | 0.14 | 0.00 |

No healthy phase paused, and held versions were up to 43 above the best. With a site of garbage or of one
string, the other sites' loss was never more than 0.04 above its best, and no version was held for damage.
The first of these runs found seven faults.

- **A loss of 10 to 21 did not pause a private walk.** The clipped change stopped at 1, below half of a
  gain of 1.5 plus the limit. A change near the clip is now severe too.
- **Thirty mildly damaged versions would have paused a healthy run.** distilgpt2 on labels without
  privacy was truly 0.5 to 0.8 above its best in five of six versions in a row. Without privacy a pause
  saves nothing, so mild damage now counts only with it, and only after the step has doubled.
- **Fifty held-out examples had almost no wrong answer.** The report said 0.10 +-0.09 for a true 0.60,
  and versions up to 0.29 above the best were served. The sample variance shrinks exactly when the
  sample is lucky, so each site's error now allows for one missed answer.
- **The allowance was not enough: reports stayed low in a second run,** 0.08 +-0.16 for 0.41. Sites were
  weighted by their measured errors, and a site with a wrong answer has a larger one, so the weights
  favored the lucky sites. Without privacy the weight now follows from the number of units.
- **A label that was learned late made its site an outlier,** at a loss of 1.9 against 0.25. Later changes
  then left that site out: +0.41 for a true +0.05, and damage to it would have passed. Examples now need
  a distance of 4, at which a label is never predicted anyway.
- **Training units vouched for their own damage,** in a later run. Mislabelled rows that were added for
  training alone were three quarters of the sample: 1.72 +-0.30 for a true 4.24. A site now reads only
  its oldest training units, nine for each held-out one.
- **A labelling task of 2,000 patients was measured only when the step had doubled.** The slow machine
  chose a sample of 32, which has twice the sensitivity and little amplification at low noise. A site
  now takes a larger sample whenever the small one would cost over 0.5% of its budget.

Two things looked like faults and were the benchmark's. Its first 250 test rows were harder than
average: a version reported at 0.164 +-0.027 scored 0.227 on them and 0.184 on 1,000 others. And sites
of 20,000 patients repeat texts, so without privacy their held-out loss read up to 0.08 too low; those
two runs served nothing above the limit, and are not in the table. On kernel
documentation, whose notes fill the window, the loss read 0.05 to 0.08 below that of each note's first
256 tokens, where the first design read 0.4 to 0.55 above.

Labels without privacy were run again at `ae5f140`, after the change of the weights, with 600 test rows a
site and 7 healthy minutes. In the three runs of pythia-14m that were scored to the end, all 13 served
versions were within two errors, and none was more than 0.015 above the best. With 2,000 patients the
largest miss was 0.05. With 100, `best` was up to 0.27 above the true best, and only 3 versions a run
were served. A fourth run and four of distilgpt2 were stopped during their scoring, and are not counted.

With 60 private sites, the built-in model and a 16 MB adapter, all six versions of 400 s were published.
An evaluation took a site 0.6 to 2.1 s, and 3 to 5 s the first time.

### Eight later runs

    python -m benchmarks.learning.damaged_versions CORPORA/ontologies label --damage one_label

Five real nodes train on ontology definitions, as plain text or to name the topic, with 90% of a site's
examples in one label. *Rare* adds `--rare-share 0.05`, which gives one label 5% of every site's examples.
*Aged* starts with 8% of the held-out budget, as after 30 days. After 3 to 9 healthy minutes, the sites
get wrong rows, for one label or for all, except in the first run. Unlike the default, a version is due
every 30 to 120 s. Stock PEFT scores each version on 300 to 800 unseen rows a site. The runs shared a
busy machine, and made 49 to 276 visits. They were recorded at `746e729`, before release 0.4.0, so the
private ones do not have the later clips and pacing.

| Model, task | Privacy | Patients a site | Served | Held | Loss within two errors | Largest miss | Most served above the best so far | `best` above the true best |
|---|---|---|---|---|---|---|---|---|
| distilgpt2, text | off | 2,000 | 4 | 0 | 4 of 4 | 0.03 | 0.00 | 0.00 |
| distilgpt2, labels, rare | off | 2,000 | 7 | 4 | 7 of 7 | 0.05 | 0.06 | 0.00 |
| pythia-14m, labels | off | 100 | 5 | 9 | 5 of 5 | 0.30 | 0.00 | 0.00 |
| pythia-14m, text | on | 100 | 10 | 2 | 4 of 4 | 0.40 | 0.00 | 0.10 |
| pythia-14m, labels | on | 100 | 5 | 1 | 4 of 5 | 1.31 | 0.00 | 0.00 |
| pythia-14m, labels, rare, two runs | on | 2,000 | 7 | 4 | 7 of 7 | 0.20 | 0.00 | 0.00 |
| pythia-14m, labels, rare, aged | on | 20,000 | 4 | 1 | 4 of 4 | 0.10 | 0.00 | 0.00 |

No run paused. Most of the private models were still improving despite the wrong rows, so these runs say
little about damage.

## Replays of recorded losses

Single runs on real nodes could not tell a fault from bad luck. So the stand-in walk of
`version_distance.py` was run on five topics for 720 steps, and then under three kinds of damage. The
loss of each of 2,000 examples or 500 texts was recorded at 59 checkpoints. The shipped plan, noise and
verdict then ran on sites that drew their patients from those rows, 40 to 60 times a case, and 15 times
for 600 sites. The script extended `tests/evaluation/consortium_model.py` and is not kept. *Lag* is the most by
which `best` was above the best served version in a run, as the median over runs. *Passed* is the share
of damaged checkpoints, 0.2 to 1 above that version, that were served if offered next.

| Case, five sites unless stated | Lag before | Lag after | Passed before | Passed after | Healthy versions served, of 28 |
|---|---|---|---|---|---|
| Labels, 100 patients, no privacy | 0.36 | 0.10 | 0% | 0% | 21 to 20 |
| The same at 600 sites | 0.37 | 0.03 | 3.2%, up to 0.69 | 0% | 27 to 28 |
| Labels, private, 100 | 0.25 | 0.00 | 3.2% | 2.5% | 4.9 to 4.0 |
| The same at 600 sites | 0.49 | 0.12 | 2.5%, up to 0.60 | 0% | 23 to 22 |
| A label of 5%, private, 100 | 0.25 | 0.00 | 12% | 3.3% | 4.5 to 3.2 |
| The same, 2,000 | 0.11 | 0.03 | 25% | 1.6% | 20 to 7 |
| The same, 2,000, aged | 0.17 | 0.05 | 20% | 0.6% | 5 to 13 |
| The same, 20,000 | 0.11 | 0.05 | 17% | 0.3% | 27 to 26 |
| The same, 20,000, aged | 0.12 | 0.04 | 24% | 1.1% | 24 to 9 |
| A label of 5%, 100, no privacy | 0.31 | 0.12 | 2.9% | 2.9% | 20 to 19 |
| Text, private, 100 | 0.23 | 0.05 | 18% | 1.2% | 27 to 13 |
| Text, private, 2,000, aged | 0.15 | 0.06 | 12% | 0.5% | 27 to 26 |

What still passed was at most 0.45 above the best. The loss was within two errors for 92 to 100% of the
versions in every case, before and after, and no healthy run paused.

- **`best` and the baseline need different margins.** A wrong baseline is inherited by all later
  comparisons, and a wrong `best` by none. Moving `best` at one error gave nearly all of the gain in
  lag by itself. Two other ways were worked through and not built. Moving the baseline with it lets
  damage of a tenth of an error a version through for ever. Adding up evidence over versions gives
  nothing without privacy, where each version meets the same notes, and little from five private
  measurements.
- **The rule against one site's gain also held `best` back,** by up to 0.55, when noise lifted the other
  sites above 0.1. It now allows for their error, which gave 0.23.
- **The clip.** A lost label costs 3.5 to 8.4 nats an example. With a label of 5% at 2,000 patients:

  | Clip | Passed | Healthy versions served | The same at 100 patients |
  |---|---|---|---|
  | 2 | 25% | 20 | 12%, 4.5 |
  | 3.5 | 5.3% | 11 | 6.5%, 4.0 |
  | 5, chosen | 1.6% | 7 | 3.3%, 3.2 |
  | 7 | 1.6% | 5 | 0.9%, 2.7 |

  The rows from 3.5 also give the change twice the weight in the release, and assume a deviation of 0.8
  between examples. A count of clipped units costs as much noise as the wider clip that it would
  stand for. Releasing both capped losses instead of their difference is about equal, and worse while
  the loss is high. Both were calculated only.
- **Paying for the clip.** A sample of 256 gave aged sites of 20,000 patients 9 versions instead of 6.
  Using the training units above 1.5 times the intended noise, instead of above a fixed noise, gave aged
  sites of 2,000 patients 13 instead of 4.5. Before that, such a consortium published nothing after step
  12,221 of 259,200. It costs them 5% of the training budget. Allowing 1.5 times the noise everywhere gave
  12 instead of 7 versions with fresh budgets, but a lag of up to 0.2, and was not taken.
- **Twelve of 600 sites miss a label.** If a fifth of the sites have it, 7% of the draws have none, and
  lasting damage gets a new draw every 30 s. With 48 that is 0.002%. Private sites then aim at twice the
  noise, so the consortium spends no more. Plain text keeps 12 until a version is held, because each
  evaluator loads a second model.
- **Wrong guess: that the stand-in had calibrated the distance.** In the 94 versions that real nodes had
  published by distance, the change reached 1.74 times d + sqrt(d), on distilgpt2, where the table above
  has 0.87. All large ones were gains. The bound is now doubled. That alone took the share that passed
  for small text sites to 10%.
- **An unmeasured version can be the true best.** The next measured one could then be 0.2 above the
  baseline and 0.3 above it. Its possible gain, d + sqrt(d), now narrows the limit: 10% fell to 1.2%.
- **Four losses of 100-patient private sites had missed by 1.3 to 2.5,** with errors of 0.3 to 0.4, all
  after rows were added for training alone. Nine training units for each held-out one still reach those
  rows at a site that happens to hold out 15%. The bound is now the newest held-out unit. A new run then
  missed by 1.31 +-0.53. It had read no wrong row, and without noise its reports equalled stock PEFT's
  losses, so that was the noise. Those training units scored 4.42, and unseen rows 4.41.
- **distilgpt2's miss of 0.07 was within the scorer's own error.** Its 800 rows were also whole documents
  from the front of each topic. The benchmark now draws them like a site's own rows. On 2,500 rows the
  largest miss was 0.029 for text and 0.049 for labels. The error of 1,000 held-out notes is 0.02 to 0.04,
  so some versions will miss by more than 0.05.

## The first design

### The problem

Release 0.2.0 published whatever the holder had, and labelled it with a running mean of earlier
visits' losses. After a learning rate of 0.01, `export --best` gave a loss of 9.93 against the base's
3.79, reported as 2.70, and retention then deleted every good version. With privacy and 5,000 notes
a site, no loss was reported at all. A site of one repeated string put it in 32 of 32 samples.

### Which evidence separates damage from learning

One process, seven sites in turn, no privacy, 4 steps of 4 notes and 64 tokens, 24 test notes a site.
"Change" is the winsorized mean over sites of the paired difference from the best earlier version.
"Repetition" is the share of 16 samples of 24 tokens that is covered by 16-character strings which
four samples have.

| Run | Reference text, over base | Change | Repetition |
|---|---|---|---|
| pythia-14m, ontology definitions, healthy | up to +1.8 | at most +0.10 | at most 0.23 |
| pythia-14m, synthetic notes, healthy | up to +5.7 | at most +0.10 | up to 0.57 |
| built-in model, synthetic notes, healthy | falls by 3.0, then rises by 2.1 | at most +0.05 | not measured |
| rate 0.003 | +1.8 to +4.2 | +0.70 to +0.96 | at most 0.29 |
| rate 0.01 | +5.5 and more | +1, the clipping limit | mostly 0 |
| just after a site of garbage | +0.5 to +1.1 | +0.31, +0.42, then at most +0.11 | 0 |
| just after a site of one string | +0.9 to +1.7 | +0.30 to +0.57 | 0.61 to 1.00 |
| the same on distilgpt2 | +0.4 | +0.20 | 1.00 |

- **Wrong guess: that public text could carry the check for free.** Healthy training on narrow notes
  raised the reference loss more than a tripled rate did. Only a jump within one version is usable,
  and only if the notes do not overrule it. Text sampled from the base model is general text too, so
  it was not built.
- **The in-domain change separates,** at about 0.2. It is taken from the best version, because a slow
  drift is small from one version to the next. A second limit, half as wide, applies against the base.
- **The first repetition measure failed.** It counted the samples that share one string: the healthy
  run had "Any process that" in 12 of 16, and the damaged one its string in 11. Covered share
  separates those. Templated notes still reach 0.57, so a string that two sites have in their notes
  is excused. A chat model's base repeats its own preamble, so the base's strings are excused too.

### Pooling sites

Root mean square error of the change from the base, against the mean of the healthy sites:

| Estimator | Healthy | Garbage site | Repeated site | Least change seen on a damaged version |
|---|---|---|---|---|
| mean | 0.00 | 0.05 | 0.59 | +0.18 |
| median | 0.25 | 0.17 | 0.12 | +0.34 (healthy: up to +0.24) |
| trimmed mean | 0.12 | 0.10 | 0.12 | +0.33 |
| winsorized mean | 0.10 | 0.10 | 0.16 | +0.30 (healthy: up to +0.18) |
| drop a site 3 deviations out | 0.17 | 0.14 | 0.04 | +0.38 |
| drop a site 5 deviations out | 0.06 | 0.09 | 0.01 | +0.18 |

Sites are skewed: the one that trained last gains much, and the others lose a little. The median
sees only the losers. So the verdict winsorizes, and the reported loss drops an outlier. On a real
cluster the second rule first failed: clipping pulled the bad site within five deviations, and a
version of loss 4.25 was reported as 3.91. A distance of 0.7 clipping radii now also counts, and the
same case then reported within 0.05. The outlier rule also failed for the base's own loss under
privacy, where noise hid the bad site and every loss read 0.58 too high. Winsorized, it read 0.18.

### Privacy

The standard deviation between notes was 0.1 to 0.4 for a paired difference, so a radius of 1 holds it,
where 0.2.0 clipped losses at 6. A chain of differences alone would drift downward, since a version
becomes the best by lucky noise. Each report therefore also has the difference from the base, and the
two are combined by their variances. The base's own loss is measured once.

A Poisson sample has a secret size, and padding it to six deviations would more than double the work.
A sample of fixed size has a fixed time and twice the sensitivity, and the same noise for that work.

## Where it runs

| Option | Verdict |
|---|---|
| The holder, before its visit | On the critical path |
| The trainer of an idle site | Absent at a site without notes, and a visit would wait for a pass |
| A third process | A third copy of the model, which an 8B model on 24 GB rules out |
| The inference worker | Chosen. It is on every site, has low priority, and runs exactly what is served |

Reports are flooded between neighbors, so a holder only looks them up. The first build padded up to
128 units to 256 tokens: 55 CPU-seconds for pythia-14m, whose notes had about 35 tokens. Windows of 128
took 10 s for 32 units, which at a 10 s interval still kept seven cores busy, so short intervals use 64.

## Retention

A list of checkpoints in every record would add about 700 bytes to each. Instead each site keeps the
first version of every interval of 2^k steps. That rule gives the same result whether it is applied
step by step or to a merged list, so neighbors need only exchange their lists.

An export names no grid. A second metadata entry in the safetensors file was considered and dropped,
since exports must be byte-identical and the library does not promise an order. The smallest magnitude
in an export is its grid step, which also works for exports of 0.2.0.
