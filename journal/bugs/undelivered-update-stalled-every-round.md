# A site that could not send its update stalled the walk in every round

**Found** in the simulator, by a test for a known issue that had none. With one of seven sites unable to send weights, the walk stalled
for 14 s in every round, and saved 88 updates in 240 s instead of about 570.

**Cause.** The [earlier fix](candidate-without-weights-blocked-elections.md) counted the visit as failed only at an author that had itself
won the election, which is the first acceptor. Any other author saw a successful visit. An election also returned the token to
the author unless the author's own promise, the only one with the update, was among the first four.

**Fix.** A holder that resigns also tells the authors of the uncommitted records. An author counts a failed visit if a resignation named its
update and an election then keeps only the update's parent. An outage of the author does not count, nor does an update that is
discarded with an earlier one. A candidate also uses the records that it knows without weights to see that a holder has had its turn.

Counting the failure at the election's commit was tried. The author's next turn had often started by then.

**Cost.** A healthy holder whose update an election discards loses that turn more often. Each turn that the faulty site still gets stalls the walk for
7 to 22 s in the simulator: the first two, and then one after each suspension.

**Test.** `test_site_that_cannot_send_weights_leaves_the_route` in `tests/engine/test_failing_candidate.py`.
