# A full control queue dropped a privacy cost

**Found by** a review of the spending quorum, and shown in the simulator, not on real nodes.

**Cause.** Later acceptors know a cost because it precedes all later frames of a link. A full queue dropped that frame
and delivered later ones, and nothing sent the cost again until the link reconnected.

**Fix.** Frames of the spending table are queued beyond the limit. Closing the link on an overflow was rejected: a
reconnect sends the whole table, so a table above the limit would close every link forever.

**Cost.** A link's queue can exceed its 32 MiB by one copy of the table and the changes since, each sent once.
Other control frames are dropped until it is below the limit again.

**Test.** `test_cost_reaches_the_other_sites_through_full_control_queues` and
`test_full_control_queue_keeps_a_frame_that_is_not_droppable`.
