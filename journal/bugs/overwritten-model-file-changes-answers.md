# Overwriting the base model's file changed a running node's answers

**Found by** an independent test of the API.

**Symptom.** After `cp` of another checkpoint over `model.safetensors`, the site gave other answers under the same step and hash, and its updates were committed.

**Cause.** On a CPU, a checkpoint that needs no conversion stayed a memory map of its file, and the hashes were checked only at a worker's start.

**Fix.** Loading copies each tensor, and fails if a file changed between its verification and the copy. Checking the files after each
computation was rejected: every path would need it, and a truncated file would still end the worker with SIGBUS.

**Cost.** On a CPU the trainer and the inference worker no longer share such a checkpoint through the page cache: 260 MB more for each at 135 million
parameters in bfloat16, with no measurable change in the loading time. Workers of a fork server still share it. On a GPU the tensors move to the device at
once. That path, and checkpoints of bitsandbytes, which are now read without a memory map, were not run.

**Tests.** `tests/model/test_overwritten_files.py`.
