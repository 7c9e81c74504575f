# A draft in a history without `meta.lastUpdated` hid the entries below it

**Found.** An independent test of the import fixes. A retraction, an amendment and a signed note were ignored, with
exit status 0.

**Cause.** The [order by entry times](history-without-versions-stores-the-oldest-text.md) counted entries that store
nothing.

**Fix.** Only an entry that stores or retracts its document makes the earlier ones outdated.

**Cost.** None.

**Test.** `test_skipped_entry_hides_no_earlier_entry` in `tests/notes/test_fhir_histories.py`.
