# A remembered election showed a fork and raised no alarm

**Found by** a review of the ancestry check, and shown in the simulator.

**Symptom.** A site with one history of a fork returned after the other history had ten more elections, and its rows had expired. The others kept training and serving.
The site said that it could not catch up, and advised starting with an empty state directory, although it held the only copy of its saved updates.

**Cause.** An answer about ancestry names the [election of the requested slot](absent-site-never-caught-up.md). An equal id counted as proof of one history,
but a different id as no evidence, because a fork could be stored only as two records that conflict visibly.

**Fix.** A fork can also consist of both certificates and the other history's election id in the slot of the older one. It is stored and passed on like any other.

**Cost.** One optional field. The certificates are verified, but the id is its sender's word, as an equal one already was.

**Test.** `test_other_election_in_the_anchor_slot_raises_the_alarm` in `tests/engine/test_hidden_forks.py`, which then recovers to either history.
It replaces a case that expected no alarm.
