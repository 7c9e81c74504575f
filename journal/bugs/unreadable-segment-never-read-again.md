# A segment that was unreadable at the start was never read again

**Found by** a review of the design, and then shown on four real nodes by an independent test of durability.

**Symptom.** After a blackout, reads of `weights/` failed for 3 s while the nodes started. The walk stayed paused with `no_weights`
although every file was intact, and the advised `recover` discarded saves. A segment with a damaged index stayed on the disk for good.

**Cause.** The names of a segment's diffs are in its index, which was read once. The engine retries only files whose names it knows.

**Fix.** The store remembers such segments, and the engine's retry of unreadable files includes them, every 2 s or at a tenth of the disk's time.
Their diffs are then labelled and pinned like the other files of the start. A segment whose index is readable and damaged is deleted when
those files are released: once the site has rejoined and has verified newer weights. A site's report counts its unreadable files,
and a recovery that may lose updates names those sites.

**Cost.** One appended field in a site's report, which release 0.6.0 ignores.

**Tests.** `tests/engine/test_unlisted_files.py` and `tests/storage/test_segments.py`.
