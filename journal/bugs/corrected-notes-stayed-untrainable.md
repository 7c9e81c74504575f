# Corrected notes stayed untrainable, and doctor passed

**Found.** An independent test of the privacy fixes: no update after an import had shortened all answers.

**Cause.** A failed survey was kept until further steps had aged it, and it prevented those steps. `doctor`
did not read it.

**Fix.** An import repeats a failed survey. After three failures in a row the operator must delete its
file, because a nightly import of bad notes would otherwise drain the budget. `doctor` fails while a stored
survey blocks training.

**Cost.** Up to two more surveys, of about one step each.

**Test.** `test_import_repeats_a_failed_survey_a_bounded_number_of_times` and
`tests/admin/test_training_check.py`.
