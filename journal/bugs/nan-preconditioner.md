# A whole cohort was declared faulty for the weights that it had been sent

**Found by** the checker, in a run of 120 real nodes at depth 64: 14 sites had no turn for 60 s, against P5.

**Cause.** All 14 had trained on one rounded checkpoint, and refused their updates as not finite. The acceptor, which had the exact weights of that step, did not.
The preconditioner depends only on the weights. If a factor has a low rank, as when most of it is rounded to 0, the entries of its projected covariance
underflow in float32, and `torch.linalg.eigh` can return NaN without an error. Random rounded weights reproduced it once in 3,515 draws.
No wrong update was committed, but the visits were charged.

**Fix.** The 16 by 16 matrices are decomposed in float64. The test has the reduced matrix of that draw.
