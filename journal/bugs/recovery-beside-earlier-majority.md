# A recovery ran beside the majority of an earlier manifest

**Found by** an independent check of clients' histories. Two sites were added to three that were cut off from four.
`recover` accepted five of nine, both generations saved updates, and reads gave step 138 and then 25.

**Cause.** The recovery counted the new members, and the other side's leases counted the old ones. Removing the
absent sites had the same effect.

**Fix.** Before each signature, the authority checks that the absent sites are no majority of any membership since
the newest committed record's. It has all manifests, which an added site does not. Only `--absent-sites-stopped`
overrides the check. The 40 s wait for leases now runs for each site from its own first answer, since a late
site can be the one that ends an earlier majority.

**Cost.** The runbook for too few sites needs that option. A site that returns between two plans adds a wait.

**Tests.** `test_unfenced_earlier_majority_needs_the_operators_statement` and
`test_site_counts_as_fenced_only_once_its_own_grants_have_expired`.
