# Concurrent exports of one version failed with `OSError`

- **Found by:** an independent test of the clients. With four threads, about 50 of 80 exports raised "Directory not empty".
- **Cause:** The export checked that its destination was free, synced its files, and only then renamed them.
- **Fix:** An export that loses the rename compares its files with the existing ones. Other file errors are a `StorageError`.
- **Cost:** A script that catches `OSError` from an export must catch `ParallaxError`, as the guide says.
- **Tests:** `test_concurrent_exports_of_one_version_both_succeed` and `test_export_to_a_file_raises_storage_error`.
