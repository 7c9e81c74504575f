# Step 0 was derived from the current settings

**Found by** independent tests of enrolment and upgrades. After a change of the learning rate before the first start,
the walk never started. After an upgrade from 0.2.0, `rollback 0` failed. In the simulator, `recover` failed once
every version was lost.

**Cause.** The initial weights lie on the grid of the first manifest's settings, and sites used the newest one's.
`recover` did not consider weights that can be derived.

**Fix.** Every later manifest carries `initial_training`. For one that an earlier release signed, a site uses its
stored first manifest. `recover` always has step 0 as its last choice.

**Cost.** One more manifest field. A consortium that is stuck before its first start needs any newly signed manifest.

**Tests.** `test_step_0_is_derived_from_the_first_settings` and `test_later_manifests_keep_the_settings_of_step_0`.
