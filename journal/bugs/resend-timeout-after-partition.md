# After a partition, every site passed for half a minute

**Found by** `test_charged_results_are_committed_after_a_long_stall[partition]`, as a violation of P5: a healthy site passed four times.

**Symptom.** Seven sites were cut off from each other, each with a result. After the links returned, the token made about 170 passes and no update in 32 s.

**Cause.** The stager doubled its resend timeout in each poll that found the diff overdue, even if no acceptor was reachable and nothing had been sent. It counted over 3,000 resends, so the timeout was at its maximum of 32 s.
The first copies left while the topology was still converging, and brought only two or three receipts, where the quorum was four.

**Fix.** Only an unanswered copy lengthens the timeout beyond its first doubling.

**Cost.** A site that has been cut off may send its diff again sooner than before.

**Tests.** That test, and `test_partition_does_not_lengthen_the_resend_timeout_of_a_diff` in `tests/simulator/test_dropped_visits.py`.
