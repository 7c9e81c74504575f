# A snapshot that was cut between two rows erased notes

**Found by** a review of the importer's preconditions. Up to a tenth of a source's notes were erased with exit status 0.

**Cause.** Such a file is valid, and was thought to equal an export after a deletion. By its rows it does, but not by their order:
a cut removes the end of the previous export and nothing follows it, whereas a deletion is anywhere, or is followed by the night's new notes.

**Fix.** A source remembers the keys of the last eight rows of its latest full export, and of any later run. A snapshot asks for `--allow-erasing` if it has none of them,
or ends in one and lacks all that followed it.

| Rejected | Why |
|---|---|
| The last rows of each file | With one file for each day, deleting any day's last note would ask |
| Only the last row | In an export without a stable order, each deletion of that row would ask |
| Also for an export that starts with its new notes | A retention period removes the end of such an export every night |

**Cost.** A question if the last row is deleted and no new one follows.

**What stays.** A cut in an export that starts with its new notes, in a file before the last, or in an export whose order changes between runs. The first equals
a retention period, and is an expected failure. The others equal deletions, unless the order of every row is stored. The first snapshot after the upgrade has nothing to compare with.

**Tests.** `test_snapshot_that_is_cut_between_two_rows_erases_nothing` and the next three in `tests/notes/test_wrong_erasures.py`.
