# Another site's backup from 0.6.0 or earlier added its spending

**Found by** the fix of [the same bug for new directories](other-sites-backup-merged-budgets.md), which left it as an expected failure.

**Cause.** Those releases wrote no `site-id`, and it was assumed that nothing else names the owner. Two stored values do.

| Evidence | Result |
|---|---|
| **The reservation whose run id is in the directory's copy of the budget** | Used. It names the owner of the very file that would be merged. Every private release of 0.6.0 needed one |
| **The author of the last own proposal** | Used. It is in the directories of 0.4.0 and 0.5.0 too, which have a copy of the budget and no reservations |
| The voter ids | They are in a stored committee only for current acceptors |
| Votes, receipts and the store id | Every site stores the votes of others, no receipt is stored, and the manifest has only the first acceptors' store ids |

**Fix.** A directory without `site-id` is refused if its copy of the budget has costs, and the evidence names only other sites. A site that took over another's directory under 0.6.0 has evidence of its own too, and still starts.
In directories that four real 0.6.0 nodes wrote, after kills, a clean stop and a restart, each kind of evidence alone named the right site in all four. A node on its neighbor's directory exited with status 1 and the cause.

**Cost.** One read of the reservations at the first start after the upgrade.

**Limit.** A directory whose database is unreadable, or whose site never proposed and never had a reservation, shows no owner.
Its copy of the budget may be the site's own last one, so ignoring it could refund budget.

**Tests.** `tests/node/test_state_owner.py`. The former expected failure now stores the reservations too, and requires the refusal. Without them it remains one.
