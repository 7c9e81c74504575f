# Accuracy by text

## Problem

Accuracy compared token ids after the expected tokens. A model that writes the right text in other tokens, as a repetition
penalty makes it do, counted as wrong. After the first other token, the logits of that pass belong to a sequence that serving never reads.

## Options

| Option | Result |
|---|---|
| Decode the most likely tokens of the one pass | No further work, but it judges an answer that is never served. The former expected failure asked for this, so it was replaced by a comparison with real generation |
| Generate each answer | Exact, but the time reveals the answers' lengths to analysts who share the worker |
| Generate every column of every row | Fixed time, but one call of the model per column: 524,288 calls for 256 rows of 4,096 tokens in batches of 2. Calculated, not built |
| Guess the served tokens, and verify them in one pass (chosen) | An answer in the expected tokens, or with a wrong first difference, needs no further pass. "the pain", spelled byte by byte, needs 3 |

Measurements for the consortium use public texts or no privacy, so they run passes until every answer is decided.

A local evaluation must take a fixed time. It runs one further pass per requested note, on padding if no answer needs it, which doubles
its passes. Answers that remain are reported as undecided, and the conclusion must hold under both extremes for them. Stopping
when no guess is left would restore the former speed, but reveal how many answers nearly matched.

With pythia-14m on one thread and 16 notes, it took 14.6 to 14.8 s, and 7.9 to 8.1 s in 0.5.0 (three runs each, side by side).
