# A removal is lost if the notes move before the node has read its list

**Found.** An independent test of note imports. The commands ran without `--config` or `--previous`
on two volumes, and the node trained on removed patients.

**Cause.** Without a `node.toml` above the notes, the list is kept beside them. The node read only
the lists above its configured directory.

**Fix.** The site's list records the directory that the node or `doctor` last used. When it changes,
the lists beside the former one are merged, once, because another site may use that volume later.
The node also writes its list's path into that directory, and the commands then copy their entries there
at once, so the old volume may be gone.
For a directory that the site never used, `data remove` links its list from the user's state directory,
and `data prepare` names that directory in the store. A first attempt used the node's own
`XDG_STATE_HOME`, which differed from that of the commands.
The node refuses a new directory on another volume if such a list removes one of its texts for the same
patient. It does not apply that list, which may be another site's. Asking in `data prepare` instead
would stop every trial import of the same export.

**Cost.** A table in the site's list, and a link for each list.

**Not fixable.** If the site never used the old directory, and another user prepares the new one, no file
that the node can find differs from a first installation. Only refusing every removal without a `node.toml`
would catch it, and that is the manual's first example. A copy of the list in place of the link would make
every deleted trial block the next one. So for such a directory, the removal is also lost if its volume is gone,
if the node cannot read the links, or if the new directory is below `node.toml` and was prepared without a predecessor.

**Test.** `tests/notes/test_backups.py`.
