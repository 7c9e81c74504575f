# Any import halved the private steps

**Found.** An independent test of the privacy fixes. Four added notes lowered the notes per patient from 4
to 1. Its review also noted that the extra surveys after imports shortened `planned_visit_count`.

**Cause.** Changed notes got an assumed histogram of full-width notes, which turns packing off.

**Fix.** The last survey still decides the packing, and only the shapes are merged into one of the full
width. The early repeat after 25 steps is gone, so an import for known patients costs no budget.

**Cost.** Full-width rows last up to 100 steps. They take longer, and a machine that is limited by time
lowers its batch meanwhile.

**Test.** `test_import_keeps_several_notes_in_a_row` and
`test_longer_notes_of_known_patients_get_rows_at_once_and_a_survey_later`.
