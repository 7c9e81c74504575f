# A review of the privacy guarantee

## Problem

The accountant, the fixed shapes, evaluation and removal were written separately, and the guarantee
needs all of them. Three reviews compared the documented promises with the code. The first, before
release 0.3.0, consisted of reading, the calculations below and a test for each fault. The
[second](#the-second-audit) and the [third](#the-third-audit) also ran real models and nodes.

## Faults that the first review fixed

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

## What the first audit left open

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
- An evaluation of a mixture-of-experts model was not extended to a fixed time. It is now, and
  [reads are bounded](fixed-shapes.md#a-bound-on-each-read).
- Only committed steps expose a lost or restored budget file. A site that has only evaluated since
  the backup regains that part of its held-out budget. This was
  [closed later](budget-copies.md#a-restore-of-the-whole-machine).
- A result that was computed before a removal is still delivered. One that waits for the token is
  [now dropped](bugs/early-result-after-removal.md).

## The second audit

It followed the changes to the private step, the budget, the publication check, the notes store and
the examples for release 0.4.0. It was independent of those changes, and used its own inputs and
scripts. Everything ran on a CPU.

### Method and results

| Question | Method | Result |
|---|---|---|
| Does one unit change the sum by at most 1? | The shipped step with its own survey and layout, a window of 64, random adapter weights and no noise. 5,000 patients with 1 to 20 texts and examples of 2 to 400 words. pythia-14m and distilgpt2, each in float32, bfloat16 and nf4, with one note a row, and with packed rows on a third of the blocks. One unit was blanked, also one whose absence shifts the others' rows | 0.99900 in 34 of 36 pairs. In the other two the unit added nothing |
| Is the reported epsilon right? | Three nodes trained pythia-14m on a labelling task until every budget was spent. The charges were integrated numerically, in both directions | Equal to `status`, `doctor` and the metrics, for example 5.3394. The ends were 7.92, 7.84 and 7.98 of 8 |
| Does it survive faults? | In that run: plans of 1,000, 60 and 5 visits, an old file put back under a running node, two of three copies deleted, every copy lost and declared, epsilon lowered to 4 | No refund. The site without a copy stopped training and reporting |
| Does a report's fixed sample cost what is charged? | Numerical integration in two dimensions over the displaced unit's direction, for 4 sample rates, 3 noise levels and 3 orders | At most 0.52 of the charge |
| Does a year of exports equal one clean export? | Ten years of about 2,500 notes, five in CSV and five in FHIR, against a separate model of the hospital. Each has about 65 amendments, 50 retractions, 40 new record numbers, 35 merges, 18 misfiled notes, 30 withdrawals and 7 replays of an old export | The same notes and units, no erased text in a file and no changed split, also after a rebuild without the old directory. 1 to 4% of the notes are stored but unused |
| Is an example trained as it is served? | 1,600 conversations under four templates against the stock tokenizer, and 30 prompts that end in a space after the private run | Every trained answer was whole and had a weight of 1. Every prompt that fitted was the stock one. The node and stock PEFT answered 30 of 30 |
| Is an adapter that is not plain LoRA refused? | 12 adapters that stock PEFT wrote, some edited afterwards | All refused, with the cause |

The overflow proof was derived again for one draw per width. The blocks are drawn before the sample
and from no note, so drawing them in runs changes no bound. The result of `parallax evaluate` reaches only its own
API route; its timing was not measured.

### Faults that it found

| Fault | Evidence | Change |
|---|---|---|
| A survey was charged half of its cost | A blanked unit left one count and entered that of units without a row, in both histograms | Such units are not counted. The sensitivity measures 1.0 |
| A report on examples had 1.11 times the charged squared sensitivity | A blanked unit was not the center of the share that can be scored | It is the center of every statistic |
| A declaration's waiver survived in a backup | Read in the source | If the token's position is known, it is recorded instead |
| After the loss of every copy the metric read 0%, and the manual said to declare its last value | The true share was 60% | No share is shown while it is unknown, and the manual asks for the highest value |
| FHIR `Patient.link` was not read | A withdrawn patient returned under the surviving `id` | Links and old identifiers merge |
| A replacement in FHIR R5's form was not a retraction | Both documents stayed | Both forms are read |
| An amendment without usable text was a bad row | The old text stayed, with exit status 0 | The run fails |
| Exports without patients that number their notes anew replaced each other | The earlier night's notes were erased | The run asks if most amendments share less than half of their words |
| One misfiled note withdrew a second patient | Both patients' notes were erased | The run asks, unless most notes have moved |
| Old and new record numbers in one run were two units | Without note identifiers | The run asks if one has all texts of the other, and no third patient has any |
| A withdrawn patient with one note returned under a new number | Without note identifiers | The run asks |
| A rebuild after deleting the directory moved renumbered patients across the split | 49 of 300 | The site's list keeps those splits |
| A JSON object without its patient field was a unit of its own | Exporters omit null fields | The run fails, if the objects have note identifiers |
| `--ignore-other-columns` dropped TRL's `label` and `tools` | An answer that was marked undesirable was stored | Such rows fail the run |

### Left as it is

- **Notes of patients who merge across the split stay unused.** Using them would let one text spend
  both budgets, or score the model on what it was trained on.
- **Moving a patient's only note is a merge,** although it may correct a misfiling. The export does not
  tell them apart, and the merge is the side that weakens no guarantee. A removal
  [now asks](bugs/removal-after-a-merge-by-one-note.md).
- **Reused identifiers without patients are missed** if the notes share most of their words, or if only
  one note arrives. This was [fixed later](bugs/answers-shared-between-sources.md).
- **Subjects that name one patient by `id` in some documents and by `identifier` in others** are two units,
  unless `--patient-system` selects the identifier for both. The run [now asks](bugs/identifier-counts-as-two.md).
- **A top-level `weight` or `system` of an example** is asked about once, and then ignored. In a
  hospital's table these names usually mean something else.

## The third audit

It was independent of the changes after the second: the preconditioned step, the spending that all
sites store, the wider reports and the faster import. Everything ran on a CPU.

| Question | Method | Result |
|---|---|---|
| Does one unit change the sum by at most 1? | As before, with both ends of the damping threshold, and adapter weights of deviation 0.02 and 3 | 0.99900 in all 72 pairs. A non-finite row leaves the other preconditioned rows unchanged |
| Do the preconditioner or the row weights use other notes? | Read in the source | The first follows from seeded samples of the base model and the adapter's weights, and the second from the row alone |
| Does the time follow the sample? | 100 alternating passes of 16 full and 16 empty rows | The full ones were slower in 53 |
| Is noise used twice, or at an old scale? | Six steps, with a failure and with a changed multiplier after the preparation | Each had its own scale, and no correlation exceeded 0.006 in 98,304 values |
| Is a report charged enough? | 370 drawn plans with samples of up to 585 units, and numerical integration for 206 | The sensitivity is at most the charged one, and a sample's divergence at most 0.48 of its charge |
| Does a restore refund anything? | 99 random histories of simulated engines with real budget files: 789 releases, 215 restores of disk images, about half with up to three neighbors, 179 wipes and 183 reboots. Half could change `epsilon` | No reboot changed a file. One wipe, 0.5 s after a release, caught up from a neighbor that had not heard of it, and had the cost 0.5 s later |
| Does a consortium of 0.3.0 keep learning? | pythia-14m, five sites of 2,000 texts, rows of 24 tokens, one run. 40 visits under 0.3.0, then 40 more under each release with the same settings and budget files | From a loss of 4.221 to 4.169, against 4.167 under 0.3.0 |
| Does the import still equal one clean export? | Four more of the second audit's years | The same notes and units, no erased text and no changed split |

| Fault | Evidence | Change |
|---|---|---|
| A lost cost that arrived during a visit did not stop its update | The update left at over 100% of the budget, and its cost was not announced | A result is dropped if the files were restored since it began |
| A survey could be charged before the site had caught up, and offset a lost cost | Read in the source | No visit is prepared until then |
| The tests of restores never restarted a site | A stopped engine's table in memory supplied the costs | They restart it, and pass |

Left as it is:

- **A site does not wait for an absent member that may know of a release.** A restored disk image looks
  like a reboot, so every reboot would wait for every neighbor. A reserve does not help, because the
  unknown cost has no bound. A [quorum now stores each cost](bugs/restored-site-passed-epsilon.md) before its release.
- **The table of spending only grows,** by 30 bytes for each process and split that spent anything. It
  is sent on each new link: 1.9 MB once each of 600 sites has had 52 processes that spent in both splits. At 470
  it passed the limit of a frame and was dropped, so it is sent in parts. Its entries have
  [since grown](bugs/assumed-costs-destroyed-budget.md).
- **Later releases under a higher `epsilon` can offset a lost one,** if the only member that knows of it
  returns just as the site restarts. This was [fixed later](bugs/restored-site-passed-epsilon.md).
