# A revoked site called its certificate valid

**Found by** an independent test of the operator's tools.

**Symptom.** `parallax status` at a revoked site showed "valid until", and asked for sites that were running.

**Cause.** The status checked only the expiry, and explained the missing links as absent sites. A site that is down during its
revocation never gets that manifest, so checking the manifest alone, the first attempt, left it as it was.

**Fix.** The status reports a revocation that the site's manifest lists, or that a neighbor's refusal names. The refusal carries the
certificate's serial, so a replaced certificate is not affected. `doctor` gives the same advice, and a site that waits for a revoked one says
that it needs a new key.

**Cost.** A new `pause_cause`, `revoked`, and an optional field in the refusal.

**Tests.** `test_revoked_site_reports_its_revocation` in `tests/engine/test_stale_and_revoked_sites.py`, and
`test_site_learns_of_its_revocation_from_its_manifest_or_a_refusal` in `tests/overlay/test_links.py`.
