# Repeating an import erased a reinstated FHIR document

**Found.** An independent test of note imports. Its successor had been entered in error.

**Cause.** A replacement had no version, so it also applied to later ones.

**Fix.** For a document whose retraction was undone, a replacement has its successor's version.
Giving it that version always would keep replaced documents that a server updates later and leaves
current.

**Cost.** One row for each reinstated note.

**Test.** `tests/notes/test_retractions.py`.
