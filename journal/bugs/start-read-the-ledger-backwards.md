# A starting node read its database backwards, one page at a time

- **Found by** a run in which 50 nodes took 80 to 105 s to restart on a slow disk.
- **Symptom.** After a reboot, the start took one disk operation for every 4 kB of the ledger.
- **Cause.** SQLite's integrity check visits the pages of a table from the last to the first, so the kernel reads nothing ahead. With the file in the page cache, as after a mere restart, that costs nothing.
- **Fix.** The node first reads the file from its start. Every check is unchanged.
- **Test.** `test_database_is_read_in_order_before_sqlite_verifies_it` in `tests/storage/test_state_directory.py`. [The measurements](../reboot-of-all-sites.md#the-start-of-one-node) have 500,000 rows.
- **Cost.** One more pass over a cached file, 0.1 s for 680 MB. A database that is larger than the free memory is still read backwards in part.
