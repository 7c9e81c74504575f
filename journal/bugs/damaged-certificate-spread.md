# A damaged certificate was copied to a healthy site

**Found by** an independent test of disk faults. After a flipped bit in a running site's ledger, a neighbor's audit failed for good.

**Cause.** Checksums were verified only at a start. A receiver verified no certificate of a row that had a child, although the
child's hash covers only the record, and stored the row under a new checksum.

**Fix.** Every read verifies the checksum, and a sender leaves out only the damaged row. The receiver verifies every certificate,
and gets a refused row from another site.

**Cost.** Four signature checks for each copied row.

**Tests.** `test_row_with_a_damaged_certificate_is_not_copied` in `tests/simulator/test_ledger_sync.py`, and
`test_row_that_is_damaged_while_the_store_is_open_is_withheld_alone` in `tests/storage/test_state_directory.py`.
