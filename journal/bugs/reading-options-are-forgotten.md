# Forgotten reading options hid a retraction

- Found by: An independent test of the importer.
- Symptom: A night without `--quoting none` dropped a text's quotes, so its retraction matched nothing.
- Cause: The options applied to one run, although later runs are promised to need none.
- Fix: The contract has them for each suffix.
- Test: `tests/notes/test_contract_changes.py`.
- Cost: An option for one odd file now stays until another value is passed.
