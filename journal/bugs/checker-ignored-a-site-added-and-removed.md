# The simulator rejected a true pause after a site was added and removed

**Found.** Seed 46324772 of a sweep at commit `47b064d`. After a blackout, the sites asked for `recover`, and the checker
called that pause false.

**Cause.** A site had been added and removed since the newest certificate. It may hold a newer save, so
[the rule](../../docs/protocol.md#resumption) requires the pause. The checker knew only the members of the certificate's manifest.

**Fix.** The checker also counts removed sites that a later manifest listed as members. The engine is unchanged.

**Test.** `test_site_that_is_added_and_removed_during_a_blackout_requires_recovery` in `tests/simulator/test_committees.py`.
Without the removal, it requires that the checker still rejects such a pause.
