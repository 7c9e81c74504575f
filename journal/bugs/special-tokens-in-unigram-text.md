# A Unigram tokenizer found special tokens in plain text

**Found by** an independent test of clients: `ab</s>cd` in a prompt, and so in a note, had the real end token.

**Cause.** `split_special_tokens` only skips the matching of added tokens. A Unigram model also has them as pieces.

**Fix.** `encode_text` replaces such a token by the tokens of its characters.

**Cost.** One set lookup per token.

**Test.** `tests/model/test_pretrained_model.py::test_special_token_in_a_text_is_spelled_out_by_a_unigram_model`.
