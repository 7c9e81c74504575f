# The patient column could vanish without a question

**Found.** An independent test of note imports. Each note became a unit of privacy, and a removed
patient's notes were stored.

**Cause.** Columns with default names were exempt from the check for lost columns, and tables with
only such names were not remembered.

**Fix.** Every source is remembered. A table without a patient asks if it resembles one with a
patient. A column that an option named is always required.

**Cost.** Notes without patients that have the columns of another export need `--patient-column ''`
once.

**Test.** `test_lost_patient_column_asks_until_it_is_answered` and the two tests after it.
