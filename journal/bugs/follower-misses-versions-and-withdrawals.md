# The follower missed versions and withdrawals

**Found by** an independent test of the API, and by a review of the code for the two engines.

| Symptom | Cause | Fix |
|---|---|---|
| `latest` stayed at a withdrawn version while its site was cut off, without a warning | It asked only the first site that had reached its own last step | It asks all sites, and warns if all are cut off |
| It started below the step that its user had seen | It downloads pinned steps, which bypass the stored step | It waits for a site that has that step |
| After its site's outage it skipped versions that all sites kept | The site lists the newest before it has fetched the earlier ones | It waits for the site's `pending_steps` |
| It kept a rollback's copy of withdrawn weights | It compared only steps | It also compares the hashes in its directories' model cards |
| One failed vLLM unload blocked the later ones, and kept the withdrawn directory | The loop ended at the first error | Every call is tried, those for withdrawn versions first |
| llama.cpp went on serving a withdrawn version | The documented loop restarts it for each line, and a withdrawal printed none | It prints a line, also after its own restart |
| A withdrawal waited for the next download, and was not applied if the follower ended for another run | Removal came last | Removal comes first |

**Cost.** A program that reads the output must expect the line for a withdrawal. Sites of 0.6.0 name no `pending_steps`, so a follower
with one such URL can still skip a version. See [the design](../client-withdrawals.md).

**Tests.** `tests/serving/test_follower_sites.py`.
