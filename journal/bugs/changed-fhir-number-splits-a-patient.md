# A FHIR Patient's changed record number made two units

**Found.** An independent test of note imports. With `--patient-system`, a number changed without `use: old` or a link. A removal
of the new number exited 0 and left the earlier notes.

**Cause.** An equal id proves nothing, because the former number may be a typing error or another server's. The import asked only if
one of the numbers was already removed.

**Fix.** The run asks for `--moved-notes` if the former number is stored or removed, and no other Patient of the run has it. Numbers
are compared for each server that `fullUrl` names. Both answers are remembered for the pair.

**Open.** A Patient without `meta.lastUpdated` is compared only in a history, or in a search result or a `PUT` whose `fullUrl`
names a server.

**Failed attempt.** Comparing every Patient asked in each run of exports that number their resources anew, which is a reason to use
`--patient-system`.

**Cost.** One more row for each Patient. Two servers without `fullUrl` ask about each common id, unless each has its own
`--note-id-prefix`.

**Test.** `test_changed_number_asks_once` and the tests after it in `tests/notes/test_fhir_patients.py`, of which the last is an
expected failure.
