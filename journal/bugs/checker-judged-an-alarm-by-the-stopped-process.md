# The checker judged an alarm by the site's stopped process

**Found by** schedule 910179, one of 220 new ones. A removed site was restored to a disk with saves that a recovery had dropped. It rightly kept them and raised the alarm, and the checker reported a violation.

**Cause.** The engine raises that alarm while it is being created. The simulator then still lists the site's previous process, whose state had followed the recovery.

**Fix.** The checker examines the new process as soon as it exists. Its conditions are the same.

**Test.** `parallax simulate --seed 910179 --count 1`, which is not part of the test suite.
