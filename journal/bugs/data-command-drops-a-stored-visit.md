# A data command drops a stored visit, even if it erases nothing

**Found by** a comparison of the code with the design's rule that only an erasure may drop a charged visit. It is open.

**How it shows.** `data prepare`, `data link` or `data erase` runs after a private early visit has begun, and the node restarts before its turn. The next process drops the [stored result](../stored-visits.md).
That costs one visit: about 1% of the budget among the first ten, and under 0.1% after the first hundred. `data status`, `data sources`, `doctor` and a refused import that withholds nothing keep it.

**No fix keeps both guarantees.** The members see whether the result is committed, because its diff was staged with them.

1. If the import erases a note, a result that may have read it must not be committed after the import has returned. An import can also erase a removed patient's notes, by linking two numbers.
2. Differential privacy covers all that the members see. Take two sites that differ in one patient, whose note the import retracts. At the site with that patient, the result is committed with probability 0.
   At the other, whose import erases nothing, the probability is then at most exp(epsilon) times 0, plus delta: 1e-7.

So every import that could hold a retraction must drop the result. A running node escapes this, because the import can wait for the turn. A stopped one has no turn.

| Option | Why not |
|---|---|
| Drop only after an erasure | It meets the design's rule, and tells every member whether a patient's note was retracted. That breaks (2), which is worse than a lost visit |
| Never drop after an import | It breaks (1) |
| The import waits for the next start | A script that stops, imports and starts would hang only after an erasure. With a timeout, the downtime and the drop show the erasure |
| After an erasure, commit noise in its place | The staged diff differs from the committed one, so it is a visible drop |
| Compute the visit again under the same charge | The first result has left the site. With new noise the second is another release, and with the same noise their difference is the patient's exact gradient |
| SIGTERM waits for the site's turn | Not built. Every stop would take up to a round longer, and a crash, a paused walk and a stop of all sites would lose the visit as before |

**To avoid it,** import while the node runs.

**Test.** `test_import_that_erases_nothing_costs_no_charged_visit` in `tests/node/test_visit_file.py` is an expected failure. The test before it requires (1) and (2).
