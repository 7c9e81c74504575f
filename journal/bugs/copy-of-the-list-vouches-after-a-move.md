# An outdated copy of the withdrawals vouched for a backup

- Found by: An independent test of the operator's tools.
- Symptom: The site moved, a patient was removed there, and a backup was restored at the first path. The node trained on
  the patient. A directory with a new key did the same, and so did a removal in another container.
- Cause: A copy is named after the key and the list's path, and only commands that could reach it updated it.
- Fix: A copy vouches only if no other one has a later removal with the same key, or of a stored patient or note. The
  node updates its copy before each visit.
- Test: `tests/notes/test_site_restores.py`.
- Cost: `--confirm-restore` after a restore, if a trial on a copy has removed one of the site's patients.
