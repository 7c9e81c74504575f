# The key marker was lost or assumed, and merged log lines counted twice

- **Found by:** an independent review of the fixes for API keys and the access log.
- **Symptom:** After the log's files were archived, removing the last key and restarting opened the API. A node that never had a key,
  started with an unreadable log directory, answered 401 until a restart. `access-log` listed requests twice after a merge.
- **Cause:** The marker was written once per process, and an error in reading it counted as its presence for good. A merge copies lines.
- **Fix:** Each key check writes a missing marker while keys exist. An unreadable directory gives 503 with the cause, and is read again.
  The reader skips a request that it has finished in one of the three oldest files.
- **Cost:** Two file system calls a second under load. Such a node refuses operators too until its directory is readable.
- **Test:** `test_marker_that_is_moved_with_the_log_is_written_again` and `test_node_without_keys_opens_once_its_log_directory_is_readable`
  in `tests/serving/test_key_changes.py`, and `test_request_that_an_interrupted_merge_left_in_two_files_is_read_once` in
  `tests/serving/test_access_log.py`.
