# A site logged `saved` for an update that a recovery had abandoned

**Found by** an independent test of the core, on nine real nodes.

**Symptom.** A receiver was cut off with a certified update that no round had witnessed. The other sites were restored from older backups and recovered.
Once the new generation had passed that slot, the receiver logged `saved` for an update that no ledger had.

**Cause.** A pending save was dropped when a higher epoch was witnessed. A recovery from old backups can give an epoch that is not higher, and uses the slots again.

**Fix.** A new generation drops every pending save, together with the receipts of backups.

**Cost.** None. An ordinary recovery already dropped them.

**Tests.** The trace `recovery_drops_pending_saves`.
