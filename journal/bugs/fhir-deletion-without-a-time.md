# A FHIR deletion without a time was put in the wrong order

**Found.** An independent test of the notes fixes. Repeating an import erased a recreated document.
It was already known that a late export could undo such a deletion.

**Cause.** The deletion always took the version of the stored note.

**Fix.** It takes effect at the end of the run, unless a later row cancels it. The store keeps when
it was imported and whether the document was recreated. Any remaining doubt asks for
`--deleted-notes`.

**Cost.** A new question. The pending deletions of a run are held in memory.

**Test.** `tests/notes/test_retractions.py`.
