# A removal reported success and left notes

**Found.** An independent test of note imports. It happened after a merge without note identifiers,
for rows without a usable text, and on the retry of a request that matched nothing.

**Cause.** A withdrawn patient's rows were skipped before their texts were compared. `--notes`
ignored identifiers. An earlier entry counted as a match, although the first attempt had written it.

**Fix.** Those rows are compared and recorded, and one removed text under another number raises the
question. `--notes` matches by identifier first. An unmatched request is marked until it matches.
The same review showed that removed and retracted texts returned under a new number; they now apply
to all numbers of a patient.

**Cost.** The list gains an entry for each skipped note.

**Test.** `tests/notes/test_removal_scope.py`.
