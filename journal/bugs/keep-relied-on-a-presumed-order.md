# `keep` relied on a presumed order, and a repeated export undid an answer

**Found by** random change logs of one note, as the three open cases of `keep-answer-kept-a-retracted-text.md`. The generator is now
`tests/notes/change_log_model.py`. In its first 4,000 histories, 55 left a retracted text in use and in 68 a repeated export changed the note, all with exit status 0.

**Cause.** The merge presumes that a future version is a note's latest, and that a missing one is its first. Each earlier fix exempted one situation from that.
An answer was stored only for the heads that it ordered, so a row that had lost by such a presumption could win on the next night.
And an answer about an undated retraction covered every later export with the same two rows.

| Rule | Replaces |
|---|---|
| Once a retraction is in doubt, no presumption orders any change of that note, other retractions included | The search for hidden texts, with its exemptions |
| An answer orders every row of its run that it discards. A replaced text never supersedes a stored one without a version | An answer for the heads alone |
| A text that no retraction quotes is chosen only if it is the only one | Any such text, although it may precede the retracted one |
| An answer covers an undated or same-day retraction only in a run that has no more such rows, and at least half of a sample of the other notes of the previous export | Counting undated rows alone |

A stored text with a future date also hid every later amendment in a full log. That now asks, as it did in an export of changes.

The first two rules took the 123 failures to 2 in 6,000, both a second retraction of one day, which led to counting those rows too. Two further sets of 20,000 histories had 5 and 4 failures.
Most had a retraction that repeats beside a text with a future or missing version, and some arose only because the model did not yet advance the clock.
These are new histories of the final model, with a tenth of the versions in the future and a fifth missing, merged without the readers:

| | Histories | Retracted text in use | Changed by a repetition | Refusals for each export | Exports that leave no text, although the note exists |
|---|---|---|---|---|---|
| Before | 4,000 | 87 | 92 | 0.43 | 3.2% |
| After | 20,000 | 0 | 0 | 0.49 | 3.0% |

An independent test then found two gaps that the model lacks. A correction that restored an earlier text was taken for a repeated row, so discarded rows without a version are now marked.
And no sample was stored if the retraction and the kept row arrived in separate runs.

**A wrong guess.** Treating an export as a continuation if it shares *any* note with the previous one fails for a feed with the row before and after each change, since notes are often amended on the next day.

**Cost.** No question for true versions. Two new texts beside a doubtful retraction are refused more often, until an export has only the latest.
With exports that overlap by less than half, a kept retraction is asked about again while they repeat it.

**What stays,** each as an expected failure:

- A further undated retraction, if the export has the kept row, most other notes of the previous export or none at all, and no earlier retraction. The file then equals a repeated or overlapping export.
  Asking anyway would stop every night of a full export that has one such note. Release 0.6.0 stored no sample, so after its answer the first export with both rows counts as a repetition.
- A correction without a version, in an export that also has a retraction and the note's earlier row with a version, is dropped. The file equals the log of a note whose first row has no version,
  which a directory that began with the current rows sees for the first time. Without a retraction, such a text is skipped too, as is one beside a new row with a future date. No retracted text is used. The last column of the table counts the dropped corrections.

**Tests.** `tests/notes/test_kept_retractions.py` and `tests/notes/test_change_logs.py`.

**Two regressions,** found by an independent comparison of random feeds with the earlier code. A source without versions writes no marks, so a full log offered a text
that its retraction had erased long before. Such a source is judged by its known texts again. And `keep` offered the stored text although the retraction quoted it, which it now never does beside one unquoted text.
`test_log_without_versions_does_not_offer_an_erased_text_again` and `test_keep_does_not_offer_the_stored_text_that_the_retraction_quotes` show them.
