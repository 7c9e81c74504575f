# A kill within 5 s of a first pin ended the pin

**Found by** an independent test of the core. In a paused walk, a reader pinned a version, and its node was killed a second later. After six later versions, that step gave 404.

**Cause.** The list of pinned steps was written with the site's next write, which an idle site delays by up to 5 s.

**Fix.** A new pin starts a write at once.

**Limit.** The answer does not wait for that write, so that a slow disk delays no query. A kill during the write can still end a pin that was never used again.

**Test.** `test_pin_at_an_idle_site_survives_a_kill_soon_afterwards`.

**Cost.** One write for each newly pinned step.
