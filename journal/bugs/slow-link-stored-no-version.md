# A site on a very slow link never finished a version

**Found by** an independent test of the core. A site that needed over 20 s for a version, with one published
every 4 s, still had only step 0 after three minutes, although it had received enough bytes for many.

**Cause.** The archive pursued the two newest missing versions, and dropped a download that two newer ones had
overtaken. A reply cannot be cancelled, so the neighbors' queues grew, and every later download was dropped too.

**Fix.** A request keeps its turn until it is answered or fails, so at most two replies are under way. An
incoming version stays in the list until it is on disk, where it is then the newest stored one.

**Cost.** A new version can wait for one running download. Such a site stores only some of the versions, and
still refuses a read that needs the newest one while it lacks it.

**Test:** `tests/engine/test_slow_links.py`.
