# An oversized update was committed just after a new manifest

**Found by** a review of the documented limits, and shown in the simulator with a fault after the author's own checks.

**Cause.** An acceptor computed the limit from its current manifest, and had none for a record that names an earlier one.

**Fix.** A site remembers the training settings of its last 16 manifests. If it has missed the record's manifest, as after a restart, the current limit stands in.
A refusal under that limit withholds the vote and does not blame the author.

**Option not taken.** Always using the current limit: each lowered rate would cost a regeneration.

**Cost.** If the limit was lowered and four acceptors have missed the earlier manifest, a healthy update is discarded.

**What stays.** Without lookahead, an acceptor that has no earlier weights in memory still votes unchecked, and an election adopts what a minority has accepted: see `../update-limit.md`.

**Tests.** `tests/engine/test_unchecked_updates.py`.
