# `reconcile` reverted a site's new address

**Found by** an independent test of the operator's tools. One copy of the authority moved a site, the kept copy changed its uplink, and the result had the old address.

**Cause.** A site's description came whole from one copy.

**Fix.** Each field is merged against the common ancestor. The kept copy wins only where both changed it.

**Test.** `tests/admin/test_site_merge.py`.
