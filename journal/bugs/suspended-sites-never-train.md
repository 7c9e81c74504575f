# Suspended sites never trained

**Found by** an independent test of [the fix for a suspended site](suspended-site-stalls-walk.md). A site that was stopped
for 2 s and ran for 1.6 s saved nothing, although its links stayed up. With all five sites suspended so, the walk stopped.

**Cause.** A site left the route whenever it was suspended for longer than it ran, without a time limit, and whether or not
any other could train. The simulator's check of the wait trusted the site's own verdict.

**Fix.** Such a site still leaves the relay paths. It leaves the route only if its suspensions are long enough to cause a
regeneration or five times as long as its runs, and only while stable trainers outnumber the unstable sites. After 120 s it has one turn.
Suspensions now count from 0.5 s instead of 1.5 s. The simulator excuses only a site that it has just resumed, for at most 120 s.

**Cost.** A site that stays starved can cost one visit deadline or one regeneration every 120 s.

**Test:** `tests/simulator/test_suspended_site.py`.
