# An outdated copy in memory hid a restore from the budget

**Found.** An independent test of restores. Three sites were restored from backups at 16% of their budgets and
recovered. They trained without a declaration, up to 150%.

**Cause.** Any copy in the runtime directory counted as proof that the budget files had not gone back. It is
outdated if that directory is in the backup, or if the site has run on another machine meanwhile.

**Fix.** The budget files record every restore of the state directory. If a recovery with a possible loss comes
before a quorum has answered, the site asks for a declaration, whatever the copy says. Otherwise the quorum
reveals an outdated copy. A boot id in the copy would not cover a machine that was never rebooted.

**Cost.** A restored site declares after such a recovery even if its copy was current.

**Test.** `test_outdated_copy_in_memory_does_not_replace_the_declaration`.
