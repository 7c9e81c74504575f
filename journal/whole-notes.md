# Training on whole notes

## Problem

A discharge note has about 2,300 tokens. With rows of 1,024 or 4,096, five things that were sized for 256 failed.

| Fault | Evidence | Fix |
|---|---|---|
| The memory estimate was linear in the width | BLOOM's row of 4,096 tokens saved 1.55 times the free memory, against a limit of 0.33 | The second difference of three probe widths gives the square's coefficient, with and without a mask. Now 0.30, 0.32 and 0.33 at 256, 1,024 and 4,096 |
| A packed row could have four times the length | 16,384 tokens cannot be split. Calculated | Further notes widen a row only to 4,096 |
| A deadline of 30 s cut the batch | A step may fill 18 s | Its default follows the length |
| An evaluation slept through its whole reserve for reading | On real nodes that shared one core, every inference worker was killed as hung after 300 s | It reads in parts of 2 s |
| An evaluation of minutes timed out | Each timeout adds as many evaluators again, and each pays budget. Simulated | The timeout is at least two typical visits |

A long visit also showed [a lost turn](bugs/late-reservation-ended-long-turns.md).

**The deadline.** One that follows the ledger's typical visit has no value before the first visit, and sites that shrink their batch to fit it would keep it low.
A long default for every length would slow the detection of a hung worker in all consortia. So it was 30 s up to 256 tokens, and above that sized for 1,000 tokens a second. On three real nodes with
pythia-14m and only `training.sequence_length=1024` set, visits of 3 to 7 minutes kept a batch of 256, without a regeneration.

That still cut the batch of a 20 s step at 256 tokens. With lookahead a hung worker does not hold the token, so there the deadline now follows the length throughout: 131 s at 256.

**Publication at 1,024 tokens.** Three real nodes with pythia-14m, a vocabulary of 6,144 and lookahead kept a batch of 255 in visits of about 95 s, and published their first version 8.5 minutes after it was staged. Each evaluator needed 90 s of CPU time.
Inference has a lower priority than training, and got a tenth of a core on the shared cores until its priority was raised by hand for the last minute. With lookahead a small consortium's trainers never idle, so a CPU site needs a spare core for it.

**The reading.** Answering analysts during the rest of the reserve would be simpler, but would show them when the reading really ended.

**The survey.** With a batch of one it read 8 units, too few to show that most examples are too long. More units at the step's cost at order 2 did not help (calculated: noise 34 for
2,048 units), because such a step's charge at order 4 is thousands of times its cost at order 2. The survey of a tiny batch now matches the cost at the filter's order, and reads 256 units.

## Speed

The target was 0.9 of PEFT's useful tokens a second and twice Opacus's. It is missed at 1,024 and 4,096 tokens, and Opacus's at every length: docs/private-step.md has the table. No request for a GPU got one.

All figures are measured on one thread of a busy Intel Xeon, with four layers of SmolLM2-135M. Seconds of CPU time for one row, alternating:

| Change | Case | Before | After |
|---|---|---|---|
| Queries in blocks of 1,024, each with only the keys up to its end | Packed, 4,096, float32 | 11.3, 10.9, 9.9 | 8.4, 8.3, 8.2 |
| | Packed, 4,096, bfloat16 | 7.1, 5.5, 7.4 | 5.1, 4.6, 5.2 |
| | Packed, 1,024, float32 | 1.56, 1.45, 1.54 | 1.59, 1.75, 1.38 |
| Blocks of 512 instead | Packed, 4,096, bfloat16 | | 6.4, 5.6, 5.9 |
| | Packed, 1,024, float32 | | 1.25, 1.34, 1.19 |
| MKL instead of oneDNN on Intel | 6 rows of 256 | 1.86, 1.85, 1.74, 1.74 | 1.77, 1.71, 1.76, 1.54 |
| | 1,024 | 1.42, 1.23, 1.28, 1.45 | 1.18, 1.26, 1.17, 1.30 |
| | 4,096 | 7.3, 7.2, 7.0, 7.9 | 6.8, 7.0, 7.3, 7.2 |

The block length was chosen for the worst case, which was the packed row of 4,096. Without a mask that row takes 7.0 s in float32.

In float32, 85% of a row of 3,072 tokens is in matrix products and fused attention, and the products run at about 100 GFLOP/s. PEFT and Opacus call the same kernels, and on long rows Opacus has 0.9 of PEFT's
speed or more. Twice Opacus is therefore above this processor's roofline even without padding. What remains is that only 62 to 76% of the computed tokens are useful.

Not built:

| Idea | Gain | Why not |
|---|---|---|
| One row per pass, and spare time in place of spare rows of each width | About 76% useful instead of 65%. Modeled | Steps would be equal in time only by a cost model. The margin for that is 1.25 for routed experts, which cancels the gain |
| Cut each text down to a width instead of padding it | Up to 15%. Modeled | It raises the figure by dropping the ends of notes |
| Attention's backward pass as bfloat16 products | The fused one is 50% of a long bfloat16 row on this CPU | It rounds the scores to 8 bits, and helps no GPU |
| No packing where it only fills padding | No mask | It adds a tenth to the tokens that a step's budget buys |
