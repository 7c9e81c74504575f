# A read error deleted intact weights

**Found by** an independent test of disk faults.

**Symptom.** After a few seconds of read errors at a restart, every site had deleted its weights, and
`recover` found nothing to resume from.

**Cause.** Any failure of a load counted as corruption, and the diffs on top of the file went with it.

**Fix.** Only a file that is missing, or was read and fails its hash, leaves the index. An unreadable
one is kept and read again, while the site also asks others for it. Surveys list it for another 60 s,
so that an election does not pass over it at once. A pinned diff stays even if its base is gone.
A reader whose file fails waits up to 6 s for another site's copy.

**Cost.** Up to 32 unreadable files stay without a pin, until they can be read or an operator deletes them.

**Test.** `test_read_errors_at_a_restart_delete_no_weights`.
