# Late replies of busy acceptors made receivers download weights from them

**Found** by a run of 2,000 real nodes at depth 384, in which the walk nearly stopped for its last 50 s. It had 23,000 requests for weights.

**Cause.** A round counted only the keepers that had replied within one interval, and a keeper forgot the request once the round was witnessed.
Logs that lagged by just over 1 s therefore gave no round any keepers. Every receiver then fell back on downloading complete weights, and each
answer cost one of those acceptors a replay of its log.

**Fix.** [Reports count however late they are](../late-keepers.md). A receiver downloads only when the keepers have stopped advancing, and its copy
then counts for the other receivers. A site spends at most a quarter of its time on preparing such copies.

**Tests.** `tests/engine/test_missing_keepers.py`. Five of its tests fail without the fix.

**Cost.** One appended field in a round's request. A save whose keepers are late waits for a later round. An acceptor serves copies at a quarter of its former peak rate.
