# A test counted equal anchors as new certificates

**Found by** running the scripted cases with other seed offsets.

**How it showed.** `test_most_holders_neither_decode_nor_verify_a_certificate_before_they_hand_on`, in `tests/engine/test_fast_walk.py`, requires a share of 90%. Six seeds gave 87 to 98%.

**Cause.** The test was wrong. It took a change of the anchor's Python object for a verified certificate. A site of the log decodes the same anchor from several messages, so it has equal copies.
All 50 exceptions of those seeds were at sites of the log. In the 17 of the worst seed, the anchor had the same slot as before, and no signature was verified.
The test also counted handoffs while it waited for saves, which can come in a burst.

**Fix.** It counts the calls of `verify_signature` while the token's frame is handled, which includes a ready holder's turn, and waits for 120 handoffs. The share was 100% with each of 16 seeds, so it now requires 97%.
Without `TokenTail` the share is 0%, and with no allowance for an older anchor it is 37 to 61%.

**Not covered.** The test also passes without the certificates that are sent ahead of the token. At 40 sites every holder has a recent one anyway.
