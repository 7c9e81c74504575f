# A private step whose time does not depend on its sample

## Problem

The accountant's amplification by sampling needs a secret sample. Version 0.2.0 computed only the
sampled notes, and wrote the time into the ledger. With one long note among 199 short ones, a member
could tell which visits had sampled it: under 0.2.0, such a step was the slower in 99.4% of pairs
(400 steps, medians of 0.66 s and 0.34 s). docs/private-step.md has the figures after the change.

## Options

| Option | Why not |
|---|---|
| Sleep until a fixed time, with shapes that follow the sample | Every overrun on a busy machine leaks again, and the margin for overruns is paid in each step |
| One full-width row for every unit that could be sampled | For notes of 37 tokens in a window of 256, over 85% of the compute is padding |
| A capacity whose overflow is counted in delta | The probability must be near 1e-16 per step, or 8 standard deviations: 55% more rows at a batch of 256, before any padding of lengths |
| Drop the units beyond the capacity | An added unit then displaces another, which doubles the sensitivity. At low noise the Rényi moment of that case is so large that it must be as rare as above |
| Pack several units into a row | Estimated at 80% useful tokens for short notes. But recurrent and linear-attention layers do not isolate packed units, so the other layout is needed anyway, and one non-finite value would cross to other units |
| Sample again after an overflow | It would allow a smaller margin. The worst case costs privacy above a noise multiplier of 1.2, and the reserved reading time multiplies |
| **Rows of several widths, and noise alone after a randomized overflow** | Chosen |

The first five were rejected on paper, not built. The step that made the choice possible: a step that
overflows loses its gradient, so it reveals less in one way while it reveals more in another. If one
unit can raise the overflow probability only by a bounded factor r, the total stays within the
Gaussian mechanism's own divergence. A hard threshold has no such bound, so it is randomized. At low
noise r is exp(1 / noise²): 4.8 at 0.8, which costs less than one row on average.

The widths need the site's distribution of lengths, which is private. Adding the length to each
step's noisy vector would need no separate release, but the first visit of every site, a whole round,
would run at the worst-case width. A separate survey costs one step of budget.

## The margin

Each width has spare rows for z standard deviations. Simulated on token counts of the two corpora,
with 48 surveys and 480 samples per cell; a cell gives the useful share of the tokens, and the
overflow probability. Overflowed steps count as not useful.

| Units, batch, noise | Corpus (mean tokens) | z = 1.7 | 2.0 | 2.3 | 2.6 | 2.9 |
|---|---|---|---|---|---|---|
| 20,000, 256, 0.8 | ontologies (37) | 61%, 10% | 63%, 5% | 63%, 4% | 63%, 2% | 62%, 1% |
| | kernel (183) | 77%, 9% | 80%, 4% | 80%, 4% | 79%, 2% | 79%, 1% |
| | all 256 tokens | 87%, 3% | 85%, 3% | 86%, 1% | 85%, 1% | 84%, 0% |
| 200,000, 1,024, 0.6 | ontologies | 66%, 19% | 74%, 8% | 76%, 5% | 76%, 2% | 76%, 1% |
| | kernel | 80%, 13% | 85%, 6% | 87%, 4% | 87%, 2% | 88%, 0% |
| 5,000, 256, 1.5 | ontologies | 55%, 10% | 56%, 5% | 56%, 4% | 55%, 2% | 53%, 1% |
| 2,000, 64, 1.2 | ontologies | 36%, 8% | 36%, 4% | 35%, 2% | 33%, 1% | 32%, 0% |
| | kernel | 64%, 11% | 68%, 4% | 67%, 2% | 65%, 1% | 63%, 1% |

The optimum is flat, and an overflow also wastes budget, so z is 2.5. Small batches of short notes
remain mostly padding, because a few wide rows must wait for the rare long note.

## Rows that do not move

In 0.3.0 rows filled the shapes in order of length, so an added unit pushed others into narrower or
wider batches. Their gradients were then rounded differently, which pythia-14m amplifies. An audit
measured changes of the sum of up to 2.16. Four random samples of 200 notes gave 1.01 to 1.07 in
float32; the same comparison now gives 0.999 in float32, bfloat16 and nf4, with and without packing.

| Option | Result |
|---|---|
| Unfused attention everywhere | The audit's 1.0000 in float32. It leaves bfloat16, and every kernel not yet seen |
| One width for all rows | Over 85% padding for short notes |
| **A capacity and an overflow for each width** | Chosen. The width depends on the unit alone |
| Trust that kernels treat all row indices alike | They did on this processor, but nothing promises it. **A uniform draw of the indices** costs nothing and needs no such trust |

Widths can no longer lend each other spare rows. Since an overflow now costs one width and not the
step, the margin fell from 2.5 to 2 deviations, and there are 4 widths per octave instead of 8. For a
batch of 256 single notes, the simulated useful share is 55% for short notes of log-normal length, 64%
for lengths uniform up to 256, and 87% for full windows.

The survey counted units without a row in a bin of their own. A review showed that blanking a unit then
moves it between bins, which is twice the variance that the noise covered. Such units now add nothing.

Two more paths between rows turned up. Experts multiply all tokens that are routed to them, so those
models take one row per pass. And transformers picks another attention kernel when no row of a batch
restarts its positions, so every packed row ends in a padding token at position 0.

The first version of the test passed when the rows were sorted again: small random models round alike
in every shape here. It now adds a perturbation that depends on the shape and the row index, and 13 of
its 14 cases fail under that mutation.

## A bound on each read

The reserve covered one note of the greatest size, so the data alone could overrun it, and the doubled
time then showed which sample had been drawn.

| Option | Assessment |
|---|---|
| Reserve for the largest stored note in every row | That size is private, and 33 MB notes would add 15 s to a step |
| Stop reading at the deadline | One unit then removes others from the sum |
| Read a window at a random offset | SQLite walks the chain of pages up to the offset |
| **Read only the first 64 KiB** | Chosen. That is about 64 windows of the default length. An example cannot be cut, so a larger one is left out, and `doctor` counts it |

CPU seconds to read and tokenize 256 notes of one kind, with the tokenizer of SmolLM2-135M-Instruct and a
window of 256. Three runs each on a loaded machine, in which the reserve was 1.25 to 2.65 s.

| Notes | Before | After |
|---|---|---|
| Text of 8 MB | 0.91 to 1.08 | 0.12 to 0.13 |
| Random Chinese characters, 1 MB | 0.68 to 1.05 | 0.40 to 0.41 |
| 20,000 short messages | 2.18 to 2.64, all overruns | 0.01, left out |
| 256 messages, 50 kB | 0.51 to 0.53 | 0.52 to 0.82 |
| A prompt of 60 kB | 0.47 to 0.57 | 0.40 to 0.47 |

A limit on bytes alone would still admit 2,000 messages, hence the second limit.

The evaluation of a mixture-of-experts model now waits as its step does. It pads the worker's own time
over all rows, not each pass: a margin per pass would be overrun by ordinary jitter.

## Mistakes

- The first overflow rule counted spare rows after every micro-batch, also between two of the same
  width. At a noise multiplier of 3 it dropped 69% of the steps. Only a simulation showed it: such a
  step looks like any other from outside.
- LongRoPE picks its frequencies by the batch's width. An added unit could move another into a wider
  shape and change its gradient entirely. The comparison with one backward pass per note caught it.
- The first reserve for reading was 20 ms. A note may have 33 million characters, which take 50 to
  70 ms to read, so the reserve now has 250 ms for it.
- The survey was first kept in memory, and so was charged again at every start of a worker.
- The deadline was first checked against full-width rows, which made a slow site's first batch of
  short notes several times too small.
