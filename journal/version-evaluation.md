# Evaluating a version before it is published

## The problem

Release 0.2.0 published whatever the holder had, and labelled it with a running mean of earlier
visits' losses. After a learning rate of 0.01, `export --best` gave a loss of 9.93 against the base's
3.79, reported as 2.70, and retention then deleted every good version. With privacy and 5,000 notes
a site, no loss was reported at all. A site of one repeated string put it in 32 of 32 samples.

## Which evidence separates damage from learning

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

## Pooling sites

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

## Privacy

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
