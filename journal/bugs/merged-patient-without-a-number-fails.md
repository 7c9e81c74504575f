# A merged Patient without a record number failed every export

**Found.** An independent test of FHIR histories. It took `--patient-system`.

**Cause.** A linked Patient without a number was treated like one that the export lacks.

**Fix.** Such a Patient takes the number of the Patient that it is `replaced-by`. If an earlier run saw its id with a
number that has a unit, and nothing else merges the two, the run asks once.

**Cost.** Release 0.4.0 recorded no ids, so a number that only it saw stays a separate unit.

**Test.** `test_merged_patient_without_a_number_takes_that_of_the_survivor` and the next test in
`tests/notes/test_fhir_patients.py`.
