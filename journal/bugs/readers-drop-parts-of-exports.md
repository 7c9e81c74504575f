# Readers dropped parts of an export

**Found.** A second independent test of note imports. Partition columns, a JSON wrapper's other
lists, the indentation of CSV lines and Parquet checksums were ignored, and a line `+++` was taken
for an underline.

**Cause.** Each reader skipped them without a report.

**Fix.** Partition directories and other lists are columns, and a further list of notes fails the
run. A row with a line number is kept as it is. Checksums are verified.

**Cost.** Such columns are asked about once.

**Test.** `test_partition_directories_are_columns`, `test_lines_of_a_csv_file_are_unchanged`,
`test_parquet_page_with_a_wrong_checksum_is_refused` and `test_other_list_of_a_json_wrapper_is_asked_about`.
