# A restored note moved from the held-out split to training

**Found.** The random histories, once they restored patients (seed 10 of the sharded model).

**Cause.** A note's split was erased with it. When it returned, it took that of its patient, which
differs after a merge across the splits.

**Fix.** Removing or retracting a patient's note keeps its split under its identifier, or else under its
text and patient if the note was withheld.

**Cost.** One row for each erased note, and one lookup for each new one.

**Test.** `tests/notes/test_restorations.py`.
