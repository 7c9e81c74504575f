# A row that no export had had was dropped without a question

**Found by** an independent comparison of random feeds, and by `python -m benchmarks.learning.compare_merges`. All had exit status 0.

| Symptom | Test |
|---|---|
| Without versions, a further retraction was missed after `keep`, if it had no text or the previous export lacked it | `test_retraction_that_the_previous_export_lacked_asks_again` and the next |
| After `keep` or `use-new`, a return to an earlier text was dropped | `test_return_to_an_earlier_text_after_keep_asks` |
| `keep` with `use-new` kept the stored text over a reinserted amendment with a future date | `test_keep_and_use_new_take_a_reinserted_amendment_with_a_future_date` |
| A new text without a version was dropped beside any row with one, or after a stored retraction | `test_text_without_a_version_is_not_the_first_of_a_stored_note`, `test_new_text_after_the_retraction_of_an_unknown_note_asks` |
| A new text with a future date hid an amendment in its export | `test_new_version_in_the_future_hides_no_amendment_in_its_export` |
| After an import of only the latest row, `keep` replaced it by the log's retracted one | `test_log_does_not_replace_the_latest_row_that_was_imported_ahead_of_it` |

**Cause.** The store knew a note's former texts, but not its former rows. So an answer or a presumed order that suited a repeated row also discarded a new one.

**Fix and cost.** See [`unseen-rows.md`](../unseen-rows.md). The tests are in `tests/notes/test_unseen_rows.py`, `test_unreliable_versions.py` and `test_random_feeds.py`.

**A further cost,** from an independent test of this fix. The first export after an upgrade asks once if it amends a note that 0.6.0 saw without a version and then with one, because that release's history lacks the stored text.
Counting that text as seen ends the question, but by reading it would drop a return to the text unasked. So the question stays, and the changelog has the answer.
