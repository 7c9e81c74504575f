# The outdated text below an entry without plain text is stored

**Found.** An independent test of the import fixes. In a history without `meta.lastUpdated`, the newest entry had only
a PDF. As in 0.4.0, the first run stores the earlier text, and each repetition fails.

**Cause.** An entry that stores nothing [hides no earlier entry](draft-in-a-history-hides-earlier-entries.md).

**Failed attempt.** Letting it outdate the earlier entries also hid a retraction, so an older export stored the
retracted text.

**Fix.** It outdates only the current entries with an earlier `response.lastModified`, unless the run has
`--skip-bad-rows`.

**Cost.** None.

**Test.** `test_text_below_an_entry_without_a_text_is_not_stored` and the next test in
`tests/notes/test_fhir_histories.py`.
