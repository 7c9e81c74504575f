# A bulk job answered the last line of a prompt

**Found by** an independent test of the API.

**Symptom.** In a CSV file with the columns `prompt,id` and an unquoted line break, each id got the answer to its prompt's last line, with exit status 0.

**Cause.** A row with too few cells was padded, so the first line passed as a prompt without an id.

**Fix.** Such a file is refused before the job starts.

**Cost.** A file whose rows omit their last empty cells is refused too, because it looks the same. A test that expected this to be read now expects the comma.

**Tests.** `test_ambiguous_file_is_refused` in `tests/serving/test_bulk_jobs.py`.
