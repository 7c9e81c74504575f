# Removals did not reach the node

**Found.** An independent test of note imports. A site saved 96 updates after all of its patients
were removed.

**Cause.** The workers kept reading a deleted database after the directory was rebuilt at its path.
Separately, a list of withdrawals beside notes on another volume reached the node only through the
store, so a restored store lost it.

**Fix.** Each snapshot compares the file's inode and change time, and opens it again if they differ.
The node and the commands merge the lists above the notes directory into the site's list.

**Cost.** A few `stat` calls for each visit. Sites that keep their notes in one parent directory
share the list in it, as their commands already did.

**Test.** `test_node_follows_a_directory_that_is_rebuilt_at_its_path` and
`test_list_beside_the_notes_holds_after_a_restore`.
