# More signal from the same epsilon

## Problem

A step read one note of each sampled patient, in a batch of 256 on any machine. A site of 2,000
patients spent 9.6% of its budget in five rounds. The goal was 0.3.0's quality after five rounds in 70%
of the time and on half of that budget, with no site ending worse than the base model.

## Method

`benchmarks.learning.consortium` on `ontologies`, in shuffled order, with skew by kind of hospital
unless stated. It is not at the defaults: 32 tokens, a cut vocabulary, and a step that computes a
sixteenth or less of its batch, so sampling noise is overstated. Time counts every token of the whole
batch. A cell is the modeled time to 0.3.0's final quality, as a share of its time; a dash means not
reached when the run ended, at about 0.75. Means of two or three seeds. Label accuracy is flat near the
end, so its cells move by 0.2 between similar settings.

## Each change by itself

pythia-14m, from 0.3.0's settings on the new step:

| Change | Text | Labels | Budget of 2,000 patients per five rounds |
|---|---|---|---|
| None | about 1 | 1.00 | 9.6% |
| 2 or 4 notes of every patient | - | - | the same |
| A batch of 512 | 0.78 | about 0.9 | the same |
| A batch of 1,024 | about 0.8 | - | the same |
| A batch of 2,048 | - | - | the same |
| The rate times 0.67 | - | - | the same |
| The rate times 1.5 | 0.89 | 0.71 | the same |
| A decay four times slower | about 1 | 0.60 | the same |
| Spending in proportion to 1 / (n + 40), and several notes at small sites | about 1 | 0.93 | 4.1% |

**Several notes for everyone was the expected gain, and is none.** k notes give at most sqrt(k) times
the signal for k times the tokens, which only breaks even. A larger batch gives a large site nearly k
times the signal. So only sites whose budget limits the batch read further notes, and other sites use
them to fill padding. Switching that off in the first new defaults changed the text's time from 0.61 to
0.63, and the labels' final accuracy from 93.1% to 92.3%. The benchmark's rows are nearly full, so it
understates the gain from padding.

## The rate

A wrong guess: pythia-14m gained from every larger step, down to 0.43 for text at a batch of 1,024, so
that looked like the answer. The same settings left distilgpt2's labels at 17 to 26%, near chance, and
1.5 times the rate alone raised its text loss from 3.36 to 3.62. Its rate was already too high: the
noise in both factors grows to the size of factor A, and their product with its square. pythia-14m
never gets there. 1 / (6 / tolerance + 140) is fitted to these two models. It gives 1.44 and 0.72 times
the old rates. SmolLM2-135M, which was not fitted, gets 0.76 times: its text loss after 300 s fell from
3.08 to 2.99, and its label accuracy rose from 82% to 86%, on two seeds that vary widely.

With that rate, spending by 1 / (n + 40), and several notes:

| Batch and step | pythia text | pythia labels | distilgpt2 text | distilgpt2 labels |
|---|---|---|---|---|
| 256 | - | 0.66 | 0.53 | 0.53 |
| **512** | 0.66 | 0.72 | 0.34 | 0.64 |
| 1,024 | 0.70 | - | 0.44 | 0.46 |
| 512, and a step is full only at a signal of 512 | 0.61 | 0.74 | 0.35 | 0.47 |
| 1,024, full at 1,024 | 0.47 | - | 0.31 | 0.50 |
| 256 in the first round, growing by 256 a round | 0.66 | - | 0.42 | 0.41 |
| 256 in the first round, then 1,024 | 0.67 | - | 0.43 | 0.50 |

Skewed labels need many visits and text needs large batches, and 512 serves both. A visit then has 1.7
times the tokens, so a site goes above 256 only within 5 s. Plain text on GPUs gains from 1,024.

## Small sites

The step that is full at 512 was the default for a short time. When small sites have topics of their
own, it left label accuracy at 90.6% after 1,400 s, where 0.3.0 has 91.9%. Spending by 1 / (n + 20)
together with a clamp at 2.5 deviations gave 91.3%, and the old step rule on top of those 92.0%.

The clamp by itself, at 3 instead of 1.5, took pythia-14m from 0.61 to 0.53 for text and from 0.74 to
0.53 for labels. At 2.5 distilgpt2 was level with 1.5. It makes a diff 3% larger. A decay twice as slow
gave 0.55 and 0.73, and was left alone because four times slower damaged distilgpt2.

## The defaults

[Preconditioning](preconditioning.md) has since raised the rate by 1.4 times, and improved on these figures.

A batch of 512 within 5 s, the fitted rate, the old step rule, a clamp of 2.5, spending by
1 / (n + 20), and several notes. Three seeds, and six for pythia-14m's labels:

| Model, task, skew | Time | Budget of 2,000 patients |
|---|---|---|
| pythia-14m, text, kind | 0.58 | 0.31 |
| pythia-14m, labels, kind | 0.67 | 0.35 |
| distilgpt2, text, kind | 0.34 | 0.23 |
| distilgpt2, labels, kind | 0.35 | 0.23 |
| pythia-14m, text, size | 0.68 | 0.35 |
| pythia-14m, labels, size | not reached: 92.1% at 0.79 of the time, for 92.9% | |

In the last row the new defaults are level with 0.3.0 at equal time. The labels of small sites are
limited by those sites' signal, which no larger batch elsewhere raises. Labels also start more slowly:
after 300 s distilgpt2 had 82% for 0.3.0's 87%, and pythia-14m was level.

## What is missed: a very small site can end worse

Among 600 sites none ends worse than the base. `benchmarks.learning.consortium.small_sites` has six
that share no topic. The change of each site's loss after 100 rounds of pythia-14m, one run each:

| Patients | 440 | 1,000 | 2,000 | 6,300 | 20,000 | 200,000 |
|---|---|---|---|---|---|---|
| 0.3.0 | +0.54 | +0.61 | +0.06 | -1.10 | -0.76 | -4.89 |
| The new defaults, two seeds | +0.42, +0.60 | +0.47, +0.57 | +0.03, +0.05 | -1.25, -1.22 | -0.88 | -5.16, -5.13 |
| The old rate and batch, with several notes | +0.38 | +0.41 | +0.01 | -1.13 | -0.79 | -4.88 |
| The same at 0.3 times the rate | +0.22 | +0.23 | -0.04 | -0.87 | -0.73 | -3.85 |
| The same, plus 0.4 times the divergence from the base on public text | +0.21 | +0.28 | -0.06 | -1.11 | -0.80 | -4.81 |
| Plus 1.5 times | +0.20 | +0.17 | -0.07 | -1.10 | -0.79 | -4.74 |
| Plus 4 times, on text that the base model generated | +0.13 | +0.16 | -0.15 | -0.97 | -0.73 | -4.34 |

With distilgpt2 and the new defaults, all six had gained after 50 rounds, the two smallest by 0.05.

The whole budget of 440 patients holds a signal of about 570, which one visit of a large site exceeds.
No schedule lets it offset the others. Holding the model to the base costs no privacy and four rows a
step, and halves the damage, but never removed it. It was a prototype, was not tried on labels, and is
not in the product. [A later attempt](preconditioning.md#small-sites-still-missed) failed in the same way.
