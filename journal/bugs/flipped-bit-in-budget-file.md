# A flipped bit in the budget file spread to its copies

**Found.** An independent test of privacy. One bit spent the budget, and another crashed the node.

**Cause.** The files had no checksum, and merging keeps the greatest value.

**Fix.** The file and each copy have a checksum of the whole history. Earlier formats get a range check.

**Cost.** Each charge rewrites the table of charges. A bit that flips within range before the upgrade is
not detected.

**Test.** The two flipped-bit tests of `tests/training/test_budget_recovery.py`.
