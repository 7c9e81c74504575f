# A prefixed identifier equaled that of another system

- Found by: An independent test of imports.
- Symptom: Retracting note 17 under the prefix R erased the note R17.
- Cause: Prefix and identifier are concatenated.
- Fix: An import records the prefix of each identifier that is not a number. An import or removal under
  another prefix fails. A note of an earlier release has no recorded prefix until its next import.
- Rejected: A separator, which would change the digests of stored notes, retractions and withdrawals.
- Cost: One more row and lookup for each such identifier.
- Test: `test_prefixed_identifier_does_not_erase_the_note_of_another_system` in
  `tests/notes/test_table_exports.py`.
