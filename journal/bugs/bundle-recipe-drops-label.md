# The recipe for large Bundles dropped their security label

**Found.** An independent test of note imports. Restricted documents were stored.

**Cause.** The manual advised extracting the resources, which omits the Bundle's label and deletions.

**Fix.** It advises smaller pages. An extracted file has no trace of the label, so no import can check it.

**Test.** None; only the manual changed.
