# After a directory was replaced, one template put all later patients into one split

**Found.** An independent test of the import fixes. Of 200 new patients with that text, all or none were held out.

**Cause.** The new directory inherits the split of each text that one note had, and gave it to every later note with
that text.

**Fix.** Once a patient has the text, only the note that the old directory had takes that split.

**Cost.** One lookup for each such copy. A directory that release 0.4.0 replaced does not list its former notes, and
keeps the fault until it is replaced again.

**Test.** `test_inherited_text_sets_no_split_of_new_patients` in `tests/notes/test_template_texts.py`.
