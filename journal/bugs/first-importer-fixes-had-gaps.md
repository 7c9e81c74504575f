# The first fixes of the importer had gaps and regressions

- Found by: A second independent test of the importer, on the first fixes.
- Symptom: A later draft brought a deleted line back. A note that a snapshot kept for another source missed its
  retraction. A remembered `--format text` stored a stray table as one note. An overlapping export, an amendment or a
  successor ended a withholding. A formula with leading zeros found no plain number. Signed numbers, suffixes,
  `312.100`, a UTF-8 night and a placeholder text met new refusals.
- Cause: Each rule had looked at too little: a draft's key without its row and version, a note's row instead of its key,
  all unknown suffixes as one, and any punctuation as a format.
- Fix: Each now uses the fuller fact. The store has the plain spelling of every formatted number, and punctuation asks
  only if a number is removed or most have a plain twin.
- Later: A replaced temporary FHIR identifier and a repeated log without patients also asked, and an amendment by 0.6.0
  ended a withholding. These are fixed too.
- Test: `tests/notes/test_unreliable_versions.py`, `tests/notes/test_wrong_erasures.py`,
  `tests/notes/test_returning_patients.py` and `tests/notes/test_contract_changes.py`.
- Cost: One row for each formatted number.
