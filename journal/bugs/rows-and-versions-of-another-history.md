# Rows and versions of another history spread

**Found by** independent tests of forks and recoveries. Behind a gap in the ledger, an empty site copied rows of an
abandoned history and passed its audit. Versions of that history were served by all sites.

**Cause.** Any site of the same generation was a source, and rows were compared only with adjacent ones.

**Fix.** A request for rows and a list of versions carry a committed record, and count only between sites that it shows to have one
history. Below a recovery record, a site follows the listed elections across gaps. It deletes rows of another election, and keeps but
does not send those that it cannot decide. The versions that survive a recovery are listed in its record, so a site
neither keeps abandoned ones nor deletes those of the kept history. A later recovery does not bring unlisted ones back from a site's disk.

**Cost.** After a restart, a site sends rows from before the last recovery only once it has checked them again, at about 340 per second.

**Tests.** `tests/engine/test_hidden_forks.py`.
