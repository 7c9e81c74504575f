# Answers differed from those of stock libraries

**Found by** two independent tests of clients.

| Symptom | Cause | Fix |
|---|---|---|
| The analyst guide's PEFT recipe gave other text with Llama's tokenizer | It wrote the BOS token as text, after which that tokenizer adds no word-start marker | The recipe uses the token's id. The node is unchanged, because it tokenizes as training and the tokenizer's own default do |
| OpenAI's stream helper counted a log-probability twice | It expects a choice's first delta to have only the role | A chat stream with log-probabilities starts each choice with an empty delta |
| A template in `chat_template.json` was not applied | Only a processor reads that file | It is read if the tokenizer has no template |
| `forced_eos_token_id` was ignored | It was missing from the logits processors | Added |

**Cost.** A consortium whose model has its template only in `chat_template.json` now trains and serves
examples with that template.

**Tests.** `tests/inference/test_generation.py`, which runs the guide's own code, and
`tests/serving/test_real_model.py::test_stream_helper_counts_each_logprob_once`.
