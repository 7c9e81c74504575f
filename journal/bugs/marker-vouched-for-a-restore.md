# The marker vouched for a restore that had lost a removal

**Found by** an independent test of upgrades. A site returned to 0.6.0, was backed up, removed a patient, was restored with `rsync -a` including the node user's home, and upgraded again.
The node trained on the patient, although 0.6.0 refuses those notes. By reading, a removal in another notes directory, followed by a copy of the backup over the site, had the same effect.

**Cause.** An unchanged marker file is taken as proof that only the owner or mode of the files has changed. But neither 0.6.0 nor a command in another directory replaces it.

**Fix.** Every transaction of either release replaces the file of revisions, so the marker is valid only while its modification time is that file's birth time.
Only this release carries that forward, also through a refused import. The marker does not count either if a `last-removal` file names a removal that the store lacks, or was created after the marker and has older content.

**Rejected.** Recording that birth time in the store: a refused import replaces the file and commits nothing, so a later change of owner would look like a restore.

**Cost.** A change of owner needs `--confirm-restore` if the node has not yet applied a removal from another directory.

**What stays,** as in 0.6.0 and as an expected failure: the removal ran in another directory while the node was stopped, and a restore that includes the home skips the unchanged store. The store is then intact.
Distrusting it whenever the list and its copy were restored would ask at every site that keeps its notes on another volume, and was not built. `restore-skips-an-unchanged-store.md` has the narrower rule that closed it.

**Tests.** `test_marker_does_not_vouch_for_a_restore_after_a_removal_by_release_0_6_0` and its neighbors in `tests/notes/test_site_restores.py`.
