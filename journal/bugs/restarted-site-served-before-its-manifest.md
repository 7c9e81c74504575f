# A restarted site served a version before the manifest that withdrew it had arrived

- **Found by:** a review of the documented limits.
- **Symptom:** Five seconds after its start, a site answered reads although its neighbor had announced a later manifest.
- **Cause:** The timeout was meant for a site without links, and applied to all.
- **Fix:** Reads wait whenever a neighbor announces a higher serial.
- **Cost:** Reads wait for the transfer of each new manifest from a neighbor.
- **Test:** `test_restarted_site_waits_for_the_manifest_that_its_neighbor_announces` in `tests/evaluation/test_withdrawn_values.py`.
