# A removal took both patients whom 0.4.0 had merged because of one note

**Found.** A reading of the code during the first fixes to note imports.

**Cause.** Release 0.4.0 did not store the cause of a merge, and conversion took each as confirmed.

**Fix.** Conversion reads the order of the surviving patient's notes, to which moved notes were
appended. Unless it shows two moved notes or a changed record number, a removal asks. It also asks
once a later row has named the former number. Imports never ask, and record each note's number.

**Not fixable.** Release 0.4.0 also merged when one note moved to a new number, and then moved all the
others. Copy a directory in which patient 1 has the notes 1, 2 and 3. With 0.4.0, import note 1 under
patient 2 into one copy, and the notes 1, 3 and 2 into the other. All files are then byte-identical. The second
is an ordinary changed number, whose removal by either number must succeed. So nothing can tell them apart
until an export names the former number.
Amending the moved note before the upgrade can also make a merge look like a changed number.

**Cost.** Removing a patient asks once after most true merges of two known patients by 0.4.0, because
a deletion also reorders notes: only those that are older than every deleted note count as moved. The
answer `other-patient` separates only the notes that were imported since the upgrade.

**Test.** `tests/releases/test_notes_0_4_0.py`.
