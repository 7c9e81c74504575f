# Answers had spaces inside words

**Found by** an independent test of clients. A model whose tokens end in `</w>` answered
`12 50 m g of met form in`.

**Cause.** Each new token was decoded after the fixed word "a". In such a vocabulary the previous token
decides whether a space follows, so every token began a new word. Log-probability entries had the same spaces.

**Fix.** `decode_continuation` includes the previous token, unless that is part of a character. A
Python tokenizer with word ends, such as BioGPT's, runs a detokenizer that can rewrite earlier text, so its
answer is decoded whole. That case was tested with a substitute detokenizer, not with BioGPT itself.

**Cost.** With such a Python tokenizer, a stream delivers its text in the last chunk. Other models
make about three more decoder calls per token, on a few tokens each.

**Test.** `tests/inference/test_word_ends.py`.
