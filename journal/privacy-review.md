# A review of the privacy guarantee

## Problem

The accountant, the fixed shapes, evaluation and removal were written separately, and the guarantee
needs all of them. This review compared the documented promises with the code. It consisted of
reading, the calculations below and a test for each fault. It attacked no running cluster.

## Faults that were fixed

| Fault | Evidence | Change |
|---|---|---|
| A prepared visit was keyed by the counts of notes and units | After 8 patients were removed and 8 imported, the visit trained on the 8 removed ones, with and without privacy | The key is SQLite's `data_version`, read in the visit's snapshot |
| A record carries the held-out loss that the previous visit measured | The first private visit after a plain one had an exact loss | A private record has none |
| Overflow was bounded only up to the current Rényi order, and a lower epsilon counts past steps at a higher one | At a sample rate of 0.2 and a noise multiplier of 4, the bound at order 21 was 2.2 times the charge | The ratio holds at every order |
| Micro-batches were fitted to the machine's free memory | psutil reads no cgroup limit | The limits of cgroup versions 1 and 2 count. Tested on copies of their file formats, not in a container |

The wider overflow bound left the ratio unchanged, to three decimals, in 216 derived plans with
epsilon from 0.5 to 16. Only a configured noise multiplier pays. Rows per step at epsilon 8:

| Noise multiplier | Units | Order 4 only | Every order |
|---|---|---|---|
| derived | 2,000 | 243 | 243 |
| derived | 20,000 | 297 | 297 |
| 2 | 2,000 | 301 | 301 |
| 4 | 2,000 | 355 | 711 |
| 4 | 20,000 | 343 | 381 |
| 6 | 2,000 | 464 | 2,000 |

Computing the cost at all 255 orders took 53 ms for each plan. Stopping at the first order whose
cost exceeds the overflow's largest log likelihood ratio takes about 1 ms for a derived plan.

## Found sound

- The filter's cost agrees with Opacus to a relative 1.1e-8, wherever it exceeds 1e-9, in 294
  combinations of order, sample rate and noise. Its limit converts to the stated epsilon in 7 settings.
- The overflow proof, derived again, including empty rows and the truncation of a long sample.
- A unit gives one row to a step, one count to a survey and a vector of norm at most 1 to a report.
  In a report's sample of fixed size it displaces one other unit, hence the doubled sensitivity.
- A survey is charged before it reads. A step and a report are charged before they are returned.
  A sample and its noise are discarded before the passes, so a failure or cancellation cannot reuse them.
- An evaluator's samples and repeated string come from the weights alone. The share of notes with
  that string is one of the noisy means.
- An unreadable note and a non-finite gradient raise no error. Status, metrics and the
  `privacy_charged` event follow from the plan and the budget.
- Preparation, visits, early visits and evaluation all check consent, and a new manifest drops an
  early visit.

## Left open, and stated in the manual

- **The reserved reading time does not cover every sample.** With the tokenizer of
  SmolLM2-135M-Instruct and a window of 256, three runs each on a busy machine:

  | 256 notes | Reading | Reserved |
  |---|---|---|
  | English text | 0.31 s | 1.1 s |
  | Random Chinese characters | 0.60 to 0.62 s | 1.1 s |
  | One exchange of 400 words a message | 0.96 to 1.48 s | 1.3 s |
  | 16 short messages | 2.4 to 2.7 s | 2.6 s |

  The reserve differs between rows because it is calibrated under the load of the moment. An overrun
  shows that a sample was slow, which says little about one unit among hundreds but is not charged.
  Reserving for the worst conversation would slow every site with a chat model. Taking the reading
  time from the noisy survey, as the shapes are, would not. Neither was tried.

  This was then closed from the other side, by making the worst row cheaper. A private row marks one
  drawn answer, so the template is rendered twice instead of up to 15 times, and its messages share
  the character limit that the reserve is calibrated on. In three runs the long exchange took 0.39 to
  0.50 s and the 16 messages 0.23 to 0.35 s, of 0.62 to 0.84 s reserved. The cost is that a sampled
  conversation teaches one answer at a time; its effect on learning was not measured.
- An evaluation of a mixture-of-experts model is not extended to a fixed time.
- Only committed steps expose a lost or restored budget file. A site that has only evaluated since
  the backup regains that part of its held-out budget.
- The unit counts are public, so the bound compares exports with equal counts.
- A result that was computed before a removal is still delivered.
