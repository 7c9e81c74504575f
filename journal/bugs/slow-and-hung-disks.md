# One slow or hung disk stopped publication and leaked memory

**Found by** independent tests of liveness and of disk faults.

| Symptom | Cause | Fix |
|---|---|---|
| At 2 s per fsync on one site, no version was published | As holder it lacked the staged version, took it for lost and staged another | It waits while a neighbor has the version |
| That site's memory grew, and it acknowledged no saves, without an alarm | It took tokens faster than it stored them | It reports a `storage_error`, and takes no token while a save is pending |
| A hung disk leaked memory | The queues of writes and of ledger reads had no bound | Overdue writes without a pin are dropped; `DiskQueue` refuses work when hung or full |
| Reads got no answer | They waited behind the hung write | They fail once an operation has run for 30 s |
| Files stayed after a read-only spell | A failed deletion was forgotten | It is repeated, and all writes share one temporary file |
| A suspended process logged `storage_failed` | The suspension counted as the write's time | It no longer does |
| A slow site that every quorum needs stopped nearly all commits | While the state kept changing, each write released only one waiting vote or save. Timeouts then started elections | One write releases them all. Sites advertise a slow disk, and the timeouts allow for it, which alone did not help |
| An idle holder with a hung disk blocked a rollback for good | It kept sending heartbeats | It resigns 8 s after the visit deadline, if the others have a quorum |

**Rejected.** Advertising a slow site as not durable. If all disks are slow, or one after a blackout,
the walk would never resume.

**Cost.** A slow site misses turns when a round is shorter than its save. At first it also
[failed `/readyz`](slow-disk-fails-readiness.md).
Advertisements have one more field.

**Tests.** `tests/engine/test_disk_faults.py`.
