# `recover` pushed a manifest before it asked

**Found by** an independent test of the runbook. The operator answered no, yet the restored sites had received an
earlier recovery and deleted their weights. Any other unpushed change was delivered too, without its checks.

**Cause.** To continue after an interruption, the command began by pushing the authority's newest manifest.

**Fix.** Every push follows a question, which says that it includes unpushed manifests.

**Cost.** None. **Test.** `test_declined_recovery_pushes_nothing`.
