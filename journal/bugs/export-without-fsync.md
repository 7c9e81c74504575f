# A power loss could damage a finished export

- **Found by:** an independent reading of the client. No power loss was tested.
- **Symptom:** The directory could have its final name and incomplete files. A later export refuses to replace it.
- **Cause:** The client renamed the directory without `fsync`.
- **Fix:** It syncs the files and the directory before the rename, and the parent afterwards.
- **Cost:** An export waits for the disk.
- **Test:** `tests/serving/test_export_durability.py`.
