# Simulator checks that could not fail

**Found by** a review of the simulator's history, after real nodes showed losses that 62,000 schedules had not.

**How it showed.** An exempt conflict ended every other check. A pending recovery skipped the check of the alarm.
After one unreadable weight file, a process could vote on files that it no longer had. No schedule restored all
sites from backups of running nodes.

**Cause.** The checker could follow only one history for each generation, and its allowances were wider than their reasons.

**Fix.** An exempt conflict now starts a branch, and votes, commits, rows, saves and reads are checked on each branch.
Each further conflict needs an exemption of its own. The schedule then requires the alarm, runs `recover`, and goes through the
final checks. A damaged file excuses only the votes for records that were accepted before it was found. A recovery that
warns of a loss must publish above every chosen step, whether or not a reader saw it. `restore_all` follows the other
faults of a schedule, so that every seed keeps its earlier run as a prefix.

**What it found.** [Weights that `recover` passed over](weights-copied-after-the-database.md), and three false alarms of the
check of surviving weights. A walk that restarts from step 0 can repeat the same weights under a new step. A site can be
restored after it has answered. An inventory that lists a file without a step does not date it.

**Cost.** The schedules with `restore_all` take longer.

**Test.** `tests/simulator/test_checker_strictness.py` plants a bug behind each former allowance.
