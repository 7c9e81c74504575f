# One identifier counted as two

**Found.** An independent test of note imports. A removed patient returned as a Parquet decimal or
binary value, or as `48213.00`, and zeros counted behind `--note-id-prefix`. A FHIR subject could be
named by `id` in one export and by `identifier` in the next.

**Cause.** Three places each did a part of the normalization, and nothing remembered how subjects
were named.

**Fix.** `identifiers.py` does all of it. A digest of an earlier release is converted when an import
or a removal names its identifier. A FHIR source whose subjects change their form asks for
`--patient-system`, and Patient resources then link the two forms. Linking them always was rejected:
an id can equal another patient's record number.

**Cost.** A converted store makes up to 37 more sets of lookups for each new identifier. See also
[short binary identifiers](short-binary-identifiers.md).

**Test.** `tests/notes/test_identifier_forms.py` and `tests/releases/test_notes_0_4_0.py`.
