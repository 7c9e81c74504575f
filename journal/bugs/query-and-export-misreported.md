# Three commands of analysts hung or misreported

**Found by** an independent test of the clients.

| How it showed | Cause | Fix | Test in `tests/serving` |
|---|---|---|---|
| `query --schema --json` exited 0 for JSON that was cut off | The command returned before the check | Both outputs reach the check | `test_clients_get_valid_objects_from_a_random_model` |
| `query --output /dev/stdout` hung in a pipe | The job read its own pipe, to resume from it | An output that is no regular file is refused | `test_output_that_is_no_regular_file_is_refused` |
| `export --best` at a run's start said that no version had a loss | The message assumed one cause of a missing best version | It states the fact, and both remedies | `test_missing_best_version_is_not_blamed_on_missing_losses` |

The first fix made `--json` print the answer and then an error object, which an independent test found. The message now goes to standard error.

**Cost.** None.
