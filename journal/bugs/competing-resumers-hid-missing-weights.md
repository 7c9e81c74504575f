# Competing resumers hid missing weights

**Found.** A random simulator schedule, seed 46296664. Three of five sites were restored, and the other two had accepted
updates whose weight files were then damaged. The walk had to pause, but for 60 s the status said that the acceptors were
collecting state, and did not advise `parallax recover`.

**Cause.** A candidate declared weights to be required only when a second attempt to fetch them timed out. While a
resumption stalls, other acceptors try in turn beside the first. The two resumers superseded each other's ballots
within seconds, while the timeout grew to 17 s, so no second attempt reached it.

**Fix.** A resumer declares the weights required as soon as all participants have promised and leave no other chain. As
before, `no_weights` is announced only after one attempt has timed out and a survey has found the weights at no site.
Only the notice depends on this, so ballots, timers and the selected chain are unchanged.

**Cost.** None. If the first resumer restarts while another competes, its first timeout still needs a turn without a
competitor. In scripted runs the report then took up to 47 s, and up to 94 s before the fix.

**Test.** `test_superseded_resumer_reports_missing_weights` in `tests/simulator/test_competing_resumers.py`.
