# Simulated stops were milder than real ones

**Found by** a review of the change that [stores a charged visit](../stored-visits.md).

**How it showed.** Only in the code. No schedule was known to pass because of it.

**Cause.** A simulated SIGTERM waited for a charged early visit without a limit, while a node waits for `visit_deadline_s` and 30 s.
The simulated file of that visit was also durable at once, while the real one has no fsync. So no schedule lost a stored result, or met one that had been deleted.

**Fix.** The node and the simulator take the limit from `BudgetBackup.early_result_timeout_s`. A power loss within 35 s of a change keeps the file, tears it, or brings back any content of those 35 s.
A kill during the write is not modeled separately, because its outcomes are among those.

**Tests.** `test_simulated_stop_waits_for_a_result_as_long_as_a_node` and `test_power_loss_keeps_tears_or_reverts_a_recent_result`, in `tests/simulator/test_dropped_visits.py`.
Two tests there required a result to outlive a power loss 1 s and 5 s after its write, which a node does not promise. They now reboot in an orderly way, and a further case cuts the power after 40 s.

**Cost.** None. The node's behavior is unchanged.
