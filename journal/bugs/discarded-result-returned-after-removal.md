# A discarded early result was proposed again after `data remove`

**Found by** a review of lookahead, and reproduced in the simulator. A site proposed a result, a patient was removed, and the
site's next visit started. An election then discarded the record, and the site proposed the same result again.

**Cause.** The site kept the result until its record was committed. The [check for removals](early-result-after-removal.md) covers
only the time since the newest visit started, so the next visit erased the evidence.

**Fix.** Starting a visit drops the kept result. Consent was not affected: it changes only with a restart or a manifest, and both drop the result.

**Cost.** Such an election costs a site whose next visit has started two charged visits instead of one.

**Test.** `test_discarded_result_is_not_proposed_again_after_a_removal` in `tests/node/test_removal_monitor.py`.
