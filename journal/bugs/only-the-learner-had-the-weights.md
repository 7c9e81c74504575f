# No commit although the learner had the weights

**Symptom.** A random schedule damaged the weight files of all seven acceptors while three accepted records awaited their certificate. Elections succeeded, and nothing was committed again.

**Cause.** The candidate searched all sites, and got the weights of its elected chain from the learner. But a log without a base always restarted from the *committed* weights,
which it asked of the acceptors and of that record's author and receiver. None had them, so nobody could vote.

**Fix.** After 2 s without a commit, such a log starts from the weights of an uncommitted `regenerate` record, which its candidate must have had. A download under way is not given up for that.
`tests/engine/test_damaged_logs.py` has the case.
