# `recover` passed over weights that a backup copied after its database

**Found by** the simulator, once its schedules restored all sites from backups that copy a running site file by file.

**How it showed.** `recover` resumed from step 50 although an answering site had the saved step 65.

**Cause.** No surviving record names such files, so `recover` follows their diffs from the newest named weights.
That trail ended in four ways: at a snapshot that starts a new chain of diffs, at a diff that a snapshot of the same
weights had replaced, at a diff whose step survived without its proposal, and at a site whose restore looked like a reboot.

**Fix.** Every site reports the bases of its uncommitted diffs, and remembers them after a snapshot replaces the diff.
A chain of diffs on an unnamed snapshot counts as the newest if the whole ledger was searched, and
names none of its weights. Its site's database must be no older than those versions, and from after the last lossy
recovery, which bounds the harm if the chain consists of discarded proposals. A first attempt judged that age by the
site's newest version. It chose abandoned weights, because a restored site fetches versions at once.

Seeds 46042228 and 46042409 showed two more causes. A site that is no acceptor stores a proposal's step without the proposal,
and such weights counted as superseded. They now do so only within 64 slots of an election, which leaves the first seed open. An unnamed file had the step of
its database even if committed weights were based on it, and now has none.

**Cost.** After a possible loss, the chosen weights can include an update that was never saved.

**Open.** A [snapshot without a diff](later-record-deletes-weights.md) still cannot be placed. Nor can an unnamed diff on older
weights, which may span several steps or be a discarded proposal, nor two separate chains of unnamed diffs. That needs the step in
each weight file. The simulator counts these cases as `missed_weights_schedules`.

**Test.** `test_weights_that_a_backup_copied_after_its_database_are_chosen` and `test_diff_without_a_record_is_chosen`.
