# Sites with the same path for a copy were charged for each other's visits

**Found by** an independent test of the operator's tools, with three sites from one `node.toml` template. Each got the charges of all three, in its budget file and its reservations, so correcting the path gave nothing back.

**Cause.** A copy had no owner, and any history in it was merged.

**Options.**

| Option | Why not |
|---|---|
| Add the site id to the file name | A site that enrols anew, under another name or in another consortium, would miss its copy and get a second budget |
| Ignore a copy of another owner | The same leak |
| Store the owner in the history | Release 0.6.0 drops the field, and two first starts could both find no owner |
| **List the owners in a file beside the copy, and stop in doubt** | Chosen |

**Fix.** The first node creates that file exclusively. Another enrolment takes the copy over only if its local files share a run with it, and an earlier owner only if they also have all of its charges.
Otherwise it merges nothing and releases nothing, and `status` and `doctor` name the owner and both remedies.

An independent test of the fix named the shared file like the copy in the state directory, which skipped the check. The node now lists the copies that it has added, instead of recognizing their names.

**Cost.** Two more operations on the share in each charge. A site that loses all its local files and then enrols anew needs one deletion, and so does a new enrolment whose copy is corrupt or missing: that looks like another site's first start. Charges that an earlier release has merged stay.

**Test.** `tests/training/test_copy_owners.py`.
