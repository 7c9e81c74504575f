# The follower deleted a directory that `export` had confirmed

**Found by** an independent test of the clients, with the two commands of the guides.

**Symptom.** `export --step` into a follower's directory exited with 0, and three publications later that version was gone.

**Cause.** The export accepted the follower's equal directory, which the follower still counted as its own.

**Fix.** The export first stores a marker in the follower's work directory. The follower checks it under the same lock before it deletes.

The same test found two smaller faults. A repeated export put one site's `README.md` beside another's signature, which broke `verify`; a missing card is
now reproduced from the signed one, and any other half of the pair is refused. And `parallax_base_loss` was absent after the first run, because it looked for step 0.

**Cost.** An export into a follower's directory needs write access to `.parallax-follow`. A follower of 0.6.0 ignores the marker.

**Tests.** `test_directory_that_an_export_has_returned_is_kept`, `test_repeated_export_never_mixes_two_sites_cards` and
`test_base_loss_is_that_of_the_current_run` in `tests/serving/`.
