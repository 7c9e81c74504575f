# Updates without noise left a site whose budget file required privacy

**Found by** an independent test of the privacy budget. Three sites kept their budget files and enrolled in a new consortium
without privacy. Each saved plain updates before it refused the manifest.

**Cause.** The budget file's guarantee reached `Consent` only by a detour: the node announced it to the members, and took it back
from the witnessed reservation table. The walk could start in between.

**Fix.** `BudgetBackup` hands the guarantee of each exchange straight to `Consent`. Until the first exchange has succeeded, a site computes
nothing without privacy, unless `node.toml` accepts that. Private releases already waited for the files, and the evaluator now checks
the consent again after that wait. An earlier consortium's enrolment file, which used to be overwritten, counts too, and `doctor` reads both.

**The same mistake, twice more.**

- A site that started with the consortium's first manifest confirmed its enrolment at once. If it had been rebuilt, the members' stricter
  copy arrived only after it could train. Every site without the file now waits for the table.
- Without any copy, such a site trusted its `manifest.json`, although it may have enrolled under a later and stricter one. An
  [earlier fix](enrolment-lost-without-a-recovery.md) called this undetectable, and it is. But it can fail closed: if the newest manifest shows a weakening since
  the site was added, the site waits for limits in `node.toml`. Otherwise no manifest was stricter than the newest, and the site enrols under that too.

**A leak that this fix opened.** An independent test of it added a site to a private consortium with the budget file of a pilot without
privacy. The node announced that file's guarantee while its enrolment was unconfirmed, took the reply for the members' copy of the enrolment,
and so lost the manifest's private one. It then saved plain updates once privacy was turned off. The file's guarantee is now announced only with
a confirmed enrolment, where it can only make that stricter. It binds the site from the first exchange either way.

**Cost.** A site that first starts after a weakening, or after the authority's directory was restored and used, must state its limits once,
even if its own `manifest.json` is older. A site without privacy no longer trains while its budget file is unreadable from the start.

**What remains.** A disk image of the authority erases a weakening without a trace. If all members also go back, and the site loses its files and
starts with the first manifest, every file equals that of a consortium that never had the stricter manifest.

**Tests.** `tests/node/test_budget_guarantee.py`, and in `tests/node/test_consent.py`, `test_site_without_a_record_needs_its_own_limits_after_a_weakening` and the three after it.
