# Restoring a patient under a new number ended another patient's removal

**Found.** An independent test of the fixes to restorations. The two patients shared two templates.

**Cause.** A restored text counted as evidence of a changed number for each withdrawn patient who had it.

**Fix.** A text of several withdrawn patients counts for none.

**Cost.** If few texts remain as evidence, the run asks for `--moved-notes`. If none remains, the
former number stays withdrawn.

**Test.** `tests/notes/test_restorations.py`.
