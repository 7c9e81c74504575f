# FHIR systems and contained merges were ignored

**Found.** A second independent test of note imports. Equal values of two systems were one note or
one patient, and a removed patient returned through a contained Patient.

**Cause.** Digests are of the value, and links were read only from separate resources.

**Fix.** The store keeps a digest of each identifier's system and asks if it changes. Adding the
system to the identifier would have broken stored withdrawals. Contained Patients are read like
others.

**Cost.** One more row for each such identifier. A system that release 0.4.0 saw is not known until
its identifier is imported again.

**Test.** `test_equal_values_of_two_fhir_systems_ask` and
`test_old_identifier_of_a_contained_patient_carries_a_withdrawal` in `tests/notes/test_identifier_forms.py`.
