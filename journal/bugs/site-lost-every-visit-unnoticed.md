# With a real model, a site lost visit after visit, and nothing showed it

**Found by** an independent pilot with SmolLM2-135M on one core per site.

| Symptom | Cause | Fix |
|---|---|---|
| Every new trainer was killed at its first deadline | It reported readiness first, and analyzed the model for private training inside the visit | The node sends its settings with the first message, and a spawned trainer prepares before it is ready |
| An analyst's queries made a charged visit overrun | Under lookahead the trainer took the priority of inference, and so half of the core. Its step is planned for 60% of the deadline | It keeps 75% of the core |
| `fleet` and the alerts showed nothing | A restarted worker is ready again, which cleared the error | Two failed visits in a row are an error until one succeeds |
| By reading: private steps on a GPU host without a C compiler would crash | Only the container disabled torch's compilation at run time | Every command does |

**Option not taken.** Planning for half of the core would halve the batch of every slow site, also while nobody queries it.

**Cost.** While a CPU site trains under lookahead, its queries get a quarter of the core instead of half.

**Tests.** `tests/workers/test_failing_visits.py`. The last row has not run on a GPU.
