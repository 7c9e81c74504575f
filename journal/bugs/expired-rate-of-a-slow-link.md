# A site with slow links returned to the route when their rates expired

- **Found by:** a simulator test of undeclared slow links, after another change had moved its timing.
- **Symptom:** In 2 of 12 seeds, a site whose links carried 3 kB/s took a turn 120 s after its exclusion began, and held a sequential walk for 26 s.
- **Cause:** The exclusion lasts while the site advertises a fault. Paths avoid a slow link, so nothing measured it again, and its rate expired although the link had not changed.
- **Fix:** Ten seconds before a rate expires, the measuring site asks its neighbor for five frames. The rate stays if they are late. Release 0.6.0 does not answer, and the rate then expires as before.
- **Cost:** 1.5 s of a slow link every 110 s.
- **Test:** `tests/engine/test_rate_probes.py`.
