# A site that was moved by the manual never trained

**Found by** an independent test that followed "Move a site" literally. `/readyz` returned 200, and only the status said that the notes were refused.

**Cause.** The node refuses copied notes until `data erase --confirm-restore`, and the steps lacked that command. The refusal is right: the copy's files equal those of a backup from before a later removal.

**Fix.** The steps have the command, and end with `doctor`.

**Test.** `tests/notes/test_site_restores.py` has the refusal and its end. No test follows these steps.
