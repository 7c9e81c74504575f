# `pin-model` tried to download the built-in model

**Found by** an independent test of the operator's tools. With `parallax-tiny`, the error said that it "cannot be downloaded".

**Cause.** `add_file_hashes` took every model name for a directory or a repository.

**Fix.** It says that a built-in model has no files to pin.

**Cost.** None.

**Test.** `tests/model/test_pinning_built_in_model.py`.
