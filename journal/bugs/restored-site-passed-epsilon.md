# A restored site could pass epsilon while members were absent

**Found.** An audit of the budget's backup; it had been documented as a limit.

**Cause.** A site released as soon as it had caught up with one neighbor. Totals were compared across
processes, so new releases could offset lost ones. A cost followed its proposal in a second message.

**Fix.** A site with evidence of a restore waits for an answer from every member, and after a recovery
for a declaration. The budget files keep that state over restarts. A proposal now carries its cost. `docs/privacy.md` had the
operator declare before the restore, which overwrote the declaration; it now says after.

A reboot can hide a disk image. Waiting for all members after each was rejected: among 600 one is always down.
A reserve of one visit and one report was tried, and a larger hidden cost passed it. Now no result leaves
until a quorum of the acceptors has its cost on disk, and has replied with what it stores. Costs precede every
other frame on a link, so later acceptors inherit them, and a cost is as safe as a saved update. That relies on the
order of a TCP link; requests and replies also carry the costs themselves. A majority
of members would also intersect, but takes 600 writes per release and needs its own rules for blackouts and
new members. Only a recovery with a possible loss breaks the intersection. A site that rebooted before one
then waits for every member.

**Cost.** One absent member keeps a restored site from training until it returns or is removed, or the
operator declares. So it does for all sites after a blackout that ends with `parallax recover`. Each release
takes a round trip and a write at seven acceptors. It starts 0.1 s into the visit, so only shorter visits
wait for it. A result without a quorum for 60 s is dropped, and stays charged.

**Test.** `tests/node/test_budget_backup.py`, `tests/node/test_budget_histories.py` and
`tests/simulator/test_spending_quorum.py`.
