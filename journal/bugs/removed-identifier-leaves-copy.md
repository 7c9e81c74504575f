# A removed identifier left a copy of its note

**Found.** A second independent test of note imports. The row was counted as skipped, and the copy
from an export without identifiers stayed.

**Cause.** Only the identifier was looked up.

**Fix.** The patient's note with that text and no identifier is withdrawn too.

**Cost.** None.

**Test.** `test_removed_identifier_erases_a_copy_that_was_stored_without_one`.
