# A removal is lost if the notes move before the node has read its list

**Found.** An independent test of note imports. The commands ran without `--config` or `--previous`
on two volumes, and the node trained on removed patients.

**Cause.** Without a `node.toml` above the notes, the list is kept beside them. The node reads only
the lists above its configured directory.

**Fix.** None. No file that the node or the second command reads names the first volume. The only
general remedy is to refuse every removal without a `node.toml`, which is a documented use.

**Cost.** The manual says to run `data erase --config` on the old directory first.

**Test.** `tests/notes/test_backups.py`.
