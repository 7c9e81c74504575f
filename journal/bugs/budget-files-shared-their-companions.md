# Two budget files with similar names gave the patients two budgets

**Found.** An independent test of the operator's tools. Two consortia on one notes directory, with the files
`budget.task1` and `budget.task2`, spent 200% together, and neither status showed an error.

**Cause.** Every file beside the budget file replaced its extension, so both nodes wrote `budget.notes.json`. That copy
names the enrolment that last used the budget file. Each node took the other for its predecessor, and subtracted its own
costs from the other's. They also overwrote each other's enrolment, declaration marker, attempts, survey and momentum.

**Fix.** One function names all companions. A starting node writes its budget file's name into `budget.owner`, unless
that exists. The owner keeps the names of 0.6.0, so no existing file moves and a site can return to that release. Any
other budget file gets names of its own. Appending to every name was rejected: it moves the files of existing sites, and
a fallback to the old names would hand a new second file the first one's.

The list of withdrawals keeps its name. Two nodes that share it apply each other's removals, which errs towards removing.

**Privacy.** It does not rest on `budget.owner`, which can be lost. An entry's costs are never taken over from a budget
file with the same stem and another name. Refusing a takeover can only count a cost twice.

**Cost.** Changing only the extension of a budget file now separates it from its companions. Costs that 0.6.0 has
subtracted are put back when each node runs again.

**Test.** `tests/training/test_companion_files.py`.
