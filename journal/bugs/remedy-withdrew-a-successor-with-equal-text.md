# The remedy for a replaced document of 0.4.0 withdrew its successor

**Found by** an independent test of the import fixes.

**Symptom.** The import said to remove the replaced document by its identifier. If the successor had the same text, the next
import skipped it as withdrawn, so neither was stored.

**Cause.** Removing a patient's last note with a text withdraws that text under every identifier. The message omitted the second step.

**Fix.** The message also says to import such a successor alone with `--restore-withdrawn`. It has no cost.

**Test.** `test_remedy_for_a_target_stored_by_identifier_keeps_a_successor_with_its_text` in `tests/releases/test_notes_0_4_0.py`.
