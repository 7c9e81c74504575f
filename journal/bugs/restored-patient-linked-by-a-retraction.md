# A retracted row linked a restored patient to a removed one without a question

**Found.** A probe of the fixes to restorations. The new notes of a merged, removed patient were stored.

**Cause.** The list did not say whose a withdrawn note identifier was, and a retraction has no text.
So each such row under a restored patient counted as their own.

**Fix.** The list records the patient of each identifier that a removal erases or an import skips. If
all of them are still withdrawn, the run asks for `--moved-notes`.

**Cost.** One more entry for each such note. A note that 0.4.0 removed gets it when an export repeats it.

**Test.** `tests/notes/test_restorations.py`.
