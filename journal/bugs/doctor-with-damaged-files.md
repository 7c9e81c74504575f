# `doctor` passed a relay that could not start, and gave a wrong fix for a damaged database

**Found by** an independent test of the operator's tools. With an empty enrolment file, `doctor` passed a site that does not train,
and its node exited. With a truncated `state.db`, it advised copying the manifest, and `site declare-budget` failed.

**Cause.** Every node loads the enrolment, but the consent check ran only at sites that train. A failed read of the stored manifest
counted as a fault of `manifest_file`.

**Fix.** The consent check runs at every site. After a failed read, both commands verify the database as the node does. If it is damaged,
they use the manifest that the node will salvage, and `doctor` advises a restart. Any other read error still stops them.
The node still rejects a declaration that was made under an outdated `epsilon` or `delta`.

**Cost.** A failed manifest or consent check reads the whole database.

**Tests.** `test_damaged_enrolment_file_of_a_relay_fails` and the four tests after it in `tests/admin/test_doctor.py`.
