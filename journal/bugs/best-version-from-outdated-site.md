# `export --best` took the best version of a cut-off site

- **Found by:** an independent test of the clients.
- **Symptom:** After exporting step 40, an analyst got step 14 with exit status 0, because the first URL
  was a cut-off site. `versions` listed that site too. `consortium rollback STEP` failed if only a later
  URL stored the step, and took the hash from a node of any consortium.
- **Cause:** All three used the list of the first site that answered, without `min_step` or a genesis hash.
- **Fix:** `--best` lists and downloads in one read, in which the site's newest step must reach the stored
  step and then replaces it. The client compares the steps, so a site with expired certificates still exports its
  best. `versions` skips outdated sites while another answers. `rollback` tries each URL, with the authority's genesis hash.
- **Cost:** `export --best` fails if every listed site is behind the analyst. `--step` still works.
- **Test:** `tests/serving/test_version_selection.py`.

The first fix repeated the download whenever another read saw a newer step meanwhile, and failed after three. Only the selection is
repeated now (`test_best_export_survives_a_newer_read_during_each_download`).
