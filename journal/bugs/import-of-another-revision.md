# An adapter for another revision was imported

**Found by** an independent test of clients, with `revision = "1234567"`.

**Cause.** Only a full commit hash was compared, so a short hash, a tag or a branch passed.

**Fix.** A revision must be a prefix of the model's commit, or `main`. The error says how to confirm equal weights.

**Cost.** An adapter that names the right weights by a tag needs that confirmation.

**Test.** `tests/adapter/test_peft_import.py::test_option_that_changes_the_result_is_refused_by_name`.
