# The neighbors never learned the time of some removals

**Found.** An independent test of removals on real nodes killed `data remove` after its commit, and finished it with `data erase`.
The notes were erased, but the neighbors had no time for the removal, so a rollback of the file system would have gone unnoticed.
By reading, it found that a removal by root has the same effect.

**Cause.** The node reads the time from the `last-removal` files, which only the removal itself wrote, after its commit.
Root wrote them with mode 0600 and as their owner, so the node could not read them.

**Fix.** Every command writes the signal if the store has a newer removal than the files. That depends on no note, so the
dropped result reveals none. Root gives the files to the owner of the notes directory, before they get their names.

**Cost.** The command that finishes an interrupted removal drops a waiting result, as the removal would have.

**A killed removal that no command followed** stayed unknown. The node now also reads the time from the store, whenever the database or its log has changed
and no command holds the directory's lock. That costs four `stat` calls a second. Writing the signal before the commit was rejected: after a kill between the two,
the neighbors would remember a removal that never happened, and the node would refuse its notes.

**Tests.** `tests/notes/test_removal_signals.py` and `tests/node/test_removal_backup.py`.
