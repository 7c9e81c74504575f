# A snapshot that is cut between two rows erases notes

**Found by** a review of the importer's preconditions. Up to a tenth of a source's notes are erased with exit status 0.

**Cause.** Such a file is valid, and equals an export after the deletion of its last notes.

**Fix.** None. Two attempts used the order of the rows, since a cut removes the end of the previous export and nothing follows it. Both were reverted.

| Attempt | Result of an independent test |
|---|---|
| Ask if a snapshot lacks the last eight rows of the previous snapshot or export of changes, or ends just before some of them. Exempt one that starts with a new note | A complete export in descending order with a retention period was refused whenever its first row was an amendment. A cut of 20 rows passed after a night with few rows |
| Four rows, and the four newest notes since. A source is exempt once its versions descend or its first row has moved down (`0e38fd2b`) | It noticed every cut of that test, and asked nothing in three modeled years of snapshots. But it still refused a complete descending export with equal versions and no change, and any export whose last note was deleted on a night without new ones |

Those two files are byte for byte a cut one, on an equal store. So any rule that notices the cut also stops an ordinary night, and with it that night's retractions.
Only a row count or a checksum from the exporting system could tell them apart.

**Test.** The expected failure `test_snapshot_that_is_cut_between_two_rows_erases_nothing` in `tests/notes/test_wrong_erasures.py`.
