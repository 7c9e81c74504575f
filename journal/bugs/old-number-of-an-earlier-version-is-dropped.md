# A former record number that only an earlier Patient version lists was dropped

**Found.** An independent test of FHIR histories. A removal missed the notes under that number.

**Cause.** The earlier versions of a Patient were not read at all, so that an undone `link` would not apply.

**Fix.** Their identifiers with `use: old` merge again. If the version links the Patient that now has the number, the
latest links decide. If another Patient has it, or a link of that version was undone, the run asks once.

**Cost.** As in 0.4.0, a mistaken and corrected `use: old` merges if the run lacks the number's Patient.

**Test.** `test_old_number_of_an_earlier_version_merges` and the next two tests in
`tests/notes/test_fhir_patients.py`.
