# Imports that only added notes dropped charged visits

**Found.** An independent test under load. A site that imported a backlog lost a third of its charged visits, and then
waited in the back-off for uncommitted visits.

**Cause.** Every write to the notes database dropped the early result. That was deliberate: dropping it only after a
retraction would have shown the other members which imports retract notes.

**Options.**

| Option | Why not |
|---|---|
| Drop only after an erasure | Members see the drop, as a staged diff that no record names and as a second charge. It tells two data sets apart that differ in one patient's notes |
| Never drop, and do nothing else | An update from a retracted note could be committed after the import has returned |
| **Never drop, and let an erasing import wait for the result** | Chosen |

**Fix.** A `data remove` that names anything replaces a signal file, whether or not it matched, and the node drops its
result. No other command drops a private result. While the node has one, it locks the byte of a lock file whose offset is
the visit's start. A command that has erased notes waits for the bytes before its commit, so later visits cannot starve it.
Without privacy nothing is hidden or charged, and any erasure drops the result.

**Privacy.** Whether a private result is dropped depends only on which command ran, which was public before. The wait is
local. The visit read the notes before they were erased, like one that was committed a moment earlier.

**Cost.** An import that amends or retracts notes can last until the site's next turn, or two minutes after the walk has stalled.

**A regression of this fix.** On a paused walk the import waited 90 s for the result to expire, and a holder's result expires
only at its next turn. So while the walk is paused or stalled, any write of the database drops the result, as it did before.
That depends on no note either, and loses only a visit that a pause of 90 s loses anyway. An independent test found the same wait after a
failed visit in a paced walk. A failed visit now ends the lock, and a result that has waited for 5 minutes counts as stalled, so no command reaches its timeout.

**Test.** `tests/node/test_removal_monitor.py`. It required a drop after every import, and now requires none, with or
without a retraction.
