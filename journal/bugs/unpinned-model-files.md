# Files without a hash changed the base model

**Found by** an independent test of deployments. With an old PEFT adapter in its model directory, or
another `lm_head.safetensors`, a site answered differently under the same weights hash, and `doctor`
passed it. A shard named `lm_head.bin` was unpickled.

**Cause.** The manifest pinned files by a list of name patterns, but transformers got the whole
directory, and read whatever its own rules or the index named.

**Fix.** `model/files.py` also pins and downloads each shard that the index names, and refuses one that
is pickled or in another directory. Models and tokenizers load from a temporary directory of links to
the pinned files. A list of forbidden names was rejected: each release of transformers can add one.

**Cost.** Loading needs a writable temporary directory. A consortium whose manifest lacks the hash of a
shard or a tokenizer file must run `consortium pin-model` once. The first fix had no such command, and pinned no
tokenizer file with an unusual name; an independent test of upgrades showed that such consortia stopped for good.

**Test.** `tests/model/test_pinned_files.py`.
