# One relay's full disk cancelled every version

- **Found by:** an independent test under overload.
- **Symptom:** A site whose only neighbor had a full disk staged a new version in each turn, so no evaluation ended.
- **Cause:** It asked only its neighbors for a staged version, and took one that they lacked for lost.
- **Fix:** After a quarter of the interval, a site with a neighbor that cannot write asks the acceptors. A report from a site that is in
  service shows that the version is not lost.
- **Cost:** If every copy is lost while a site that evaluated it stays in service, the next version is staged 30 minutes later.
- **Test:** `tests/engine/test_full_relay.py`.
