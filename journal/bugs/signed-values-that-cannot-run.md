# `set` signed values that no node could run with

**Found by** an independent test of settings. `delay_tolerance=1e308` crashed every node, also after a
restart, and a `sequence_length` above the model's context failed every visit.

**Cause.** Settings had lower limits only, and the depth was converted to an integer before it was
capped. Only `init` loaded the model and compared the length with its context.

**Fix.** `admin/change_validation.py` has a range for each setting and link value that nodes compute
with, and reads the context from the model's configuration. It checks only changed values, at signing
and not at decoding, so a stored manifest still opens and can be corrected. The depth is capped first. A
rate below a hundredth of the default trains correctly, and gets a warning. A schedule whose lowest rate leaves no
grid for the weights is refused; an independent test of this fix found that with a huge `warmup_steps`.

**Cost.** Raising `sequence_length` needs the model's `config.json` at the authority.

**Test.** `tests/admin/test_change_validation.py`.
