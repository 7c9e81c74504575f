# Another user's trial, or a recursive chmod, stopped a running site

- Found by: A reading of the documented limits.
- Symptom: The node refused its notes because it could not read a registered list, or until `--confirm-restore`.
- Cause: Notes in the site's directory were checked against every user's lists after each import. A change of mode sets
  the same times as a restore.
- Fix: Another user's list counts only until the node first uses the directory, when it may be that of a predecessor. A
  marker file with a random name and its birth time tells a new mode from a restore. Publishing hashes of the removed
  texts in the registry was rejected, because a short text can be guessed.
- Test: `tests/notes/test_site_restores.py`.
- Cost: Two small files in the notes directory. Such a link still stops a directory's first start, until root deletes
  it.
