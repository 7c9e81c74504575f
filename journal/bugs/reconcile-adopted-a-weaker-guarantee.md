# `reconcile` adopted the other copy's weaker privacy guarantee

**Found by** reading, in an independent test of the operator's tools. If only the other copy of the authority had started a run, the result took its epsilon and delta, or turned privacy off, with only a general warning.
Sites still refused what their own files did not allow.

**Cause.** A run brings its training settings, and the guarantee is among them. The usual warning is skipped, because one of the copies had already signed those settings.

**Fix.** The result keeps the stronger of both values, and the warnings name the dropped ones. **Cost.** An intended change must be signed again.

**Test.** `test_run_of_the_other_copy_does_not_weaken_the_reconciled_guarantee`.
