# An example that 0.4.0 had removed returned after the upgrade

**Found.** An independent test of note imports. Its message had several text parts.

**Cause.** The parts are now joined by a line break, which changed the text's hash.

**Fix.** Imports and removals also look for the text as 0.4.0 joined it, if it is withdrawn,
retracted or stored without an identifier.

**Cost.** The messages of each example are parsed twice.

**Test.** `tests/notes/test_removal_scope.py`.
