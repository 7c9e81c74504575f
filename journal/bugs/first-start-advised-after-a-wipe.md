# The status advised `recover --first-start` to a consortium that had run

**Found by** an independent record of clients and operators. Four of seven sites were wiped while the others were down. The status advised the option,
the command restarted at step 0 without a warning, and the three intact sites deleted the model when they returned.

**Cause.** Both decided by the local anchor alone, and a wiped site's anchor is the genesis record. Each site knew that it had been wiped, but told nobody.
And a site adopted any signed recovery, whatever that dropped.

**Fix.**

- A site advertises that it was wiped or restored, or that it has spent budget in this consortium. One function turns that into an objection. The status then
  names the absent sites instead of the option, and the command refuses before each signature.
- A signed and unpushed plan of `--first-start` is replaced if newer weights have returned, like one that declares a loss.
- Disk images from before the first start show no sign. So a site whose witnessed record a recovery abandons, with no loss declared since, does not
  adopt it. It stays fenced, keeps its files, and raises the fork alarm. That rule covers any recovery that wrongly claims to lose nothing.

**Option not taken.** The enrolment file as a sign: a consortium that has formed, waits for trainers and then reboots has it too, and would need 600 declarations.

**Cost.** One reachable site whose state directory was copied before its first start rules the option out. Sites of 0.6.0 advertise no sign.

**The same mistake elsewhere.** With many enrolled sites that had not run yet, the status advised `recover` although the return of the one absent member was enough
(seed 310677). It could not tell those sites from wiped ones. The same advertisement now does.

**What a test of the fix found.** The alarm also refused `export --step`, which the runbook needs before it empties the site. And the fence that replaces
an unpushed first start raised the alarm at every site. The export is now allowed, and a pending recovery raises none.

**Tests.** `tests/simulator/test_first_start_advice.py`, `test_first_start_signs_nothing_if_a_site_lost_state` and `test_first_start_that_needs_only_an_absent_acceptor_asks_only_for_that`.
