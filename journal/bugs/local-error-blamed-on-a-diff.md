# A local error was cached as the verdict on a healthy diff

**Found by** a review of the design, in the simulator.

**Symptom.** One `MemoryError` at each of four acceptors, while they checked a diff, caused a regeneration. They logged the author's name with
`diff_rejected`, and refused the same diff again when it was proposed anew.

**Cause.** The scheduler turns any exception of a job into an error value. The pool of diffs stored every such value as the diff's summary, and sent its receipt.

**Fix.** Only `CorruptDataError` is a verdict. After any other error the diff stays unchecked and gets no receipt, and the next copy or record that needs it repeats the check,
at most four times a second. Copies that arrive during a check share it; each used to start a job. The rebuild had the same mistake, and
[blamed its source](rebuild-ignored-a-restarted-site.md). The other jobs on received data only fetch it again.

**Cost.** The author waits a second longer if a quorum fails at once.

**Tests.** `tests/engine/test_local_errors.py`.
