# A withdrawn patient returned after a restore, or in notes that another user prepared

Both ended with exit status 0 and a node that trained on the patient.

**The restore.** The service's home is the site's directory, so a restore of it also rolls back the user's copy of the list.
The node noticed that from the key files' status change times, but only logged a warning. It now refuses the notes. Writing the test showed a second
case: a restore that skips unchanged files, as `rsync --archive` does, leaves the keys alone. Such a tool backdates the databases that it does replace,
and a database that SQLite wrote last has equal modification and change times, so that is now tested too. A command's own write would
make them equal again, so it first records the suspicion. The cost is one `data erase --confirm-restore` after a recursive `chown` or `chmod`.
A rollback of the whole file system preserves both times, and remains undetectable from the notes.

**The other user.** A removal without `node.toml` registered its list only under the user's own state directory.

| Option | Result |
|---|---|
| Exit nonzero whenever no site is found | Complete, also across machines. It breaks every job that keeps notes on another volume, and every trial without a node |
| A registry for the machine, in `/var/tmp` | Chosen. Exit status 3 only if that cannot be written. The links have times in 2038, so the periodic cleanup keeps them |

The check had also skipped notes inside the site's directory, which is where a site most often moves them. It now covers them.
