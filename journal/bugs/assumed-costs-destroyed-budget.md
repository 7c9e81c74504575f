# Assumed costs were stored as real ones

**Found.** An independent test of privacy: 8% became 108% after a restore under a lowered epsilon, 4%
became 125% by one refused visit, and 51% became 104% when a copy appeared late.

**Cause.** Members knew a total at one Renyi order. A restore stored the difference as a declaration, which
counted as a whole budget at higher orders, was announced as such, and was added to a late copy.

**Fix.** Releases belong to runs, and a new run starts whenever the files may have gone back. Members store
each run's release count and its cost at 17 orders and the current one. The longer record of a run wins, and
runs add up. A declaration is a lower limit on the earlier runs. Assumptions are computed and never stored.

**Cost.** Budget format 3, migrated at the first write. About 400 bytes per site and reboot at every member,
instead of 60 per process; only changes are flooded.

**What 0.4.0 overcharged must stay.** Let a site release a step, lose its files and get the cost back from the
members. If its lost copy then appears, 0.4.0 counts that step twice. If it repeats the step instead, two are
right. `tests/releases/write_budget_overcharge_0_4_0.py` runs both with 0.4.0, and the budget file, its copy and
the members' entry are the same byte for byte. Any refund for the first site would let the second pass epsilon.

**Test.** `tests/node/test_budget_backup.py`, `tests/node/test_budget_histories.py` and
`tests/releases/test_budget_file.py`.
