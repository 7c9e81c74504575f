# A corrupted `Witnessed` or `StartNotice` message was believed

**Found by** the fuzz test of the engine's messages. A higher rank made a site take a record as witnessed, and log `saved`. A wrong `grid_multiple` was copied into the ledger, which then did not replay.

**Cause.** TLS protects each hop, but neither message was protected in the memory of its sender, its relays or its receiver, and neither has a hash or a signature.

**Fix.** Each has an appended CRC-32 of its content, from its creation to its use. A mismatch is logged as `message_rejected`, and the next round or request replaces the message.
A notice that names the record's own weights is exact, whatever multiple it states.

**Option not taken.** A proof: the signatures of 301 members are 19 kB for each of 600 recipients, and members are not malicious.

**Cost.** Five bytes a message. 0.6.0 ignores the field and sends none, so its messages are still believed.

**`LedgerRows`** needs no such field. A row is checked by its certificate or by its child's hash. One that has neither is copied only after a gap has lasted 8 s, with the sender's check of its stored checksum,
so a flipped bit in the memory of two neighbors can still reach that one row.

**Tests.** `test_corrupted_claims_deceive_no_site_and_do_not_stop_the_walk` and `test_notice_of_rounded_weights_is_refused_if_any_field_is_corrupted`.
