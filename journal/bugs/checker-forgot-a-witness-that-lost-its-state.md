# The simulator's checker forgot a witness that later found its state to be lost

**Found by** a sweep, in seed 1500298 of `99b75228`: "site 3 takes slot 18 as witnessed by 8 members", of 16.

**Cause.** The ninth witness had gone back to a disk image unnoticed. It synced its acknowledgment, replied, and noticed the rollback before the round ended. The checker read its disk only then, and counts no disk that has lost its state.
A log of the replies showed that this site's disk had the acknowledgment and an intact identity at each of them. So the engine was right, within the limit of unnoticed rollbacks.

**Fix.** The checker keeps what a disk had synced just before it recorded the loss, as it already did for a disk that was wiped after its reply. What a site acknowledges afterwards still does not count.

**Test.** `test_witness_counts_only_for_what_it_synced_before_it_lost_its_state` in `tests/simulator/test_checker_strictness.py`. The three planted bugs of witness rounds are still caught, and the seed passes.

**Review.** An independent reviewer replayed the seed and agreed. The check would now miss only a reply that is sent after the loss, for an acknowledgment that was synced before it, which is harmless.
