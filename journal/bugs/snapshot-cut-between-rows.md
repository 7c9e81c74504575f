# A snapshot that was cut between two rows erased notes

**Found by** a review of the importer's preconditions. Up to a tenth of a source's notes were erased with exit status 0.

**Cause.** Such a file is valid, and was thought to equal an export after a deletion. By its rows it does, but not by their order:
a cut removes the end of the previous export and nothing follows it, whereas a deletion is anywhere, or is followed by the night's new notes.

**Fix.** A source remembers the keys of the last four rows of its latest full export, and of the four newest notes since. A snapshot asks for `--allow-erasing` if it has none of either,
or ends in one and lacks all that followed it.

| Rejected | Why |
|---|---|
| The last rows of each file | With one file for each day, deleting any day's last note would ask |
| Only the last row | In an export without a stable order, each deletion of that row would ask |
| Also for an export that starts with its new notes | A retention period removes the end of such an export every night |
| Recognizing that by a new first row, as the first fix did | An independent test got a question whenever the first row was an amendment. Now descending versions or a displaced first row show it, and the source remembers it |
| The last eight rows of the latest export of changes, also in the first fix | The same test lost 20 notes after a night with fewer rows, or with an amendment among them |

**Cost.** A question if the last four rows are deleted, or the last and no new one follows. A descending export with a retention period asks until its versions or a change have shown its order, since it equals a cut one until then.

**What stays.** A cut in an export that starts with its new notes, in a file before the last, or in an export whose order changes between runs. The first equals
a retention period, and is an expected failure. A cut of up to three rows after a new note equals their deletion, and so do the others, unless the order of every row is stored. The first snapshot after the upgrade has nothing to compare with.

**Tests.** `test_snapshot_that_is_cut_between_two_rows_erases_nothing` and the next tests in `tests/notes/test_wrong_erasures.py`.
