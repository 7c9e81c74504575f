# `export --gguf` accepted another base model of the same shape

**Found by** a review of the documented limits.

**Symptom.** With the instruction-tuned variant's GGUF file, the export succeeded and llama.cpp gave other answers than the node.

**Cause.** Only shapes were compared. The manifest's file hashes say nothing about a converted, quantized copy, and a GGUF file's name fields are free text.

**Fix.** GGUF keeps normalization weights in full precision. The site reads the last such layer from the file that the manifest pins, and the
export compares it, allowing for a rounding to bfloat16. Putting it in the model card was rejected: every export would then depend on the model's disk.

**Cost.** A new endpoint, whose first call hashes one file of the model. A variant that leaves that layer unchanged, such as a merged LoRA, still passes.
The check was run on small models of the six architectures, not on a published GGUF file.

**Tests.** `test_variant_of_the_same_shape_is_refused` in `tests/serving/test_gguf.py`.

## Related limits that stay

- The signature does not cover `adapter.gguf`. The client derives that file from one that no site has, so no site can sign it. `verify` names it as not covered.
- A card's counts are upper bounds if its site missed records, and include updates that a rollback discarded. The card says both. Those visits were
  charged to the patients' budgets, and the records that would give exact counts may no longer exist.
- The calls to vLLM are still tested only against a mock.
