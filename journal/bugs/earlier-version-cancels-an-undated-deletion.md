# A version from before an undated deletion cancelled it

**Found.** An independent test of the import fixes. A snapshot in the same run had a version that the history listed
below the deletion, and it was stored.

**Cause.** The reader left such versions out and forgot their times, so the snapshot's row looked newer than the
stored note.

**Fix.** The store keeps the latest of these times, and no version up to it cancels the deletion.

**Cost.** One row for each such document.

**Test.** `test_version_below_an_undated_deletion_stays_out_of_other_exports` in
`tests/notes/test_fhir_histories.py`.
