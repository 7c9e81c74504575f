# The pinned loss covered one window of each text

An independent test of versions pinned one document of 12 windows. The "exact" loss read 1.29 for a true 3.12.

Pinned texts were encoded like a sample of held-out notes: one drawn window of a text, and one drawn answer of a
conversation that does not fit one row. Now every token of a text and every answer that fits is scored once.

Cost: an evaluation takes time in proportion to the pinned bytes, at most 256 KiB.

Test: `test_every_pinned_token_and_answer_is_scored_once`.
