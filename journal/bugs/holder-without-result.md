# A holder without a result kept finished visits waiting

- **Found by:** a run of 600 nodes with long, unequal visits, in which one holder kept the token for 20 s.
- **Symptom:** Little more than half of the planned sites computed. A simulated hung site made its finished successor wait for a whole visit.
- **Cause:** The order of turns was fixed, and a holder could not know that other sites had results.
- **Fix:** Sites report their results, and [go first](../ready-sites-first.md). A holder passes once a result has waited for the grace time. Its fourth turn without an update still waits.
- **Cost:** Longer handoffs, and a few small messages for each update.
- **Test:** `tests/simulator/test_ready_sites.py` and `test_holder_without_result.py`, which also has the expected failure for the fourth turn.
