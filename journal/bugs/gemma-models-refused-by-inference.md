# Two Gemma layouts were accepted by `init` and refused by inference

**Found by** independent tests of the API.

| Symptom | Cause | Fix |
|---|---|---|
| Every schema got 400 if the tokenizer had a token beyond the embeddings, as Gemma 3 1B's has | llguidance was given the number of rows as the vocabulary's size | It gets the larger of both, and the mask is cut to the rows |
| Every query got 503 with Gemma 4 layers of two head sizes | The cache's size was computed from one `head_dim`, which such a configuration refuses to give | It is summed over the layers |

The tests' Gemma 4 had equal head sizes, and the probe of `init` used no scheduler.

**Cost.** None.

**Tests.** The last two of `tests/inference/test_schema_validation.py`.
