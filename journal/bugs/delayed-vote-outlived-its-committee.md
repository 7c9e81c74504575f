# A vote that was never stored was sent after its committee had been replaced

**Found by** a sweep of the simulator, in seed 1400474 of `ebe2db32`: "site 0 voted for the unsynced slot 155".

**How it showed.** An acceptor's disk filled up while its vote waited for the write. The other members replaced the committee, and the acceptor learned of that. When the disk had space again, it signed the old vote.

**Cause.** The writer stores only the newest state, and then releases every output that waited. Within one committee the newer state implies the older vote. After a replacement it does not, since ballots start again.
The same mistake had been fixed for recoveries, and not looked for here.

No save was lost. The stored state rules out any further vote in the old committee, and a replaced committee's certificates are not witnessed. But the vote broke the rule that every vote rests on a disk.

**Fix.** `Replica._handle_durable_outputs` drops such a vote, which is the same as a lost message. Replies to calls are still sent: promises to a replacement and witness replies only rise, so the newer state implies them.

**Test.** `test_delayed_vote_is_sent_unless_the_committee_was_replaced` in `tests/simulator/test_delayed_votes.py`. It failed with each of six seeds before the fix. The sweep's seed passes.

**Cost.** None.
