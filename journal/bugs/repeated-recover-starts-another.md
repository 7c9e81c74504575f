# Repeating an interrupted `recover` started a second one

**Found by** an independent test of the runbook. The command was stopped while it waited for a trainer. The second
run began another generation and said "No saved update is lost", although the first had lost 25 updates.

**Cause.** Once phase 2 was signed, nothing showed that its result had not been reported.

**Fix.** The recovery record carries its statement about a loss. The command reports the signed plan again if the
generation has committed nothing, or if `recovery-in-progress` is still in the authority directory, unless the walk
has a new fault. A refusal quotes the last plan too.

**Cost.** None. **Test.** `test_repeated_command_reports_the_interrupted_recovery`.
