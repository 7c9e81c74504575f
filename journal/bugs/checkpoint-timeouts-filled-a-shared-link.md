# Sites behind a shared link asked again for checkpoints that were only queued

**Found** in the simulator: 160 sites, 20 of them behind one link of 20 Mb/s. The link was offered up to 187% of its rate, and the walk fell from 13 updates a second to 2.4.

**Cause.** A site sees no byte of its checkpoint while those of other sites cross the link, and gave up after about 2 s. Another acceptor then sent it one of its own, into the same queue.
The allowance for such a queue applied only to a link that had taken over from a faster one, or that was an outlier.

**Fix.** Once the source has announced the checkpoint, a site whose path has a backup link waits for as long as sixteen sets of weights take on it. A lost source or path still ends the wait at once.

**Test.** `test_checkpoint_that_is_queued_on_a_shared_link_is_not_requested_again` in `tests/engine/test_retries_under_load.py`.

**Cost.** If such a checkpoint is lost while its path stays up, the site asks again after 26 s (16 MB, 20 Mb/s), and passes meanwhile.
