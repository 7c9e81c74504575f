# Clearing the pinned texts restored a stale best version

An independent test of versions pinned texts early, trained, paused and cleared them. `export --best` then gave the version from
before the pin, with a loss of 2.45, instead of one of 0.83.

A returning source took its former best version back before any comparison. Now a later `best` stays, and the former one becomes the
baseline, so that the next verdict scores both. A former best from before a rollback may set no limit, so it is ranked by its recorded
loss, once `best` has a loss on that source. That comparison is less precise.

Tests: `test_returning_source_keeps_a_later_best_until_there_is_evidence` and the one after it in
`tests/evaluation/test_loss_sources.py`.
