# A backup of a running site was discarded

**Found by** an independent test of backups.

**Symptom.** A `tar` of a running site passed `audit`, but the node moved its database aside and deleted
its versions, so `recover` resumed from step 0. Any damaged database did the same. A flipped bit in the
header could instead stop the node with "upgrade parallax-walk".

**Cause.** `tar` reads the database, its write-ahead log and the count of writes at different times.
A count ahead of the database was taken for damage, and the empty replacement named no version.

**Fix.** An intact database that lacks writes is a restore, and keeps its state under a new store id.
A damaged one is
rebuilt from the newest source whose values all pass their checksums: itself with or without its log,
or `values-copy`, which is replaced whenever the list of versions changes. It is verified through a
read-only connection, because closing a writable one merged the mismatched log into the file. Damage
counts only if it shows twice and the files can be read, since SQLite reports some read errors as damage.

**Cost.** One small file per publication. The state format goes from 2 to 7, which no flipped bit
makes of an earlier number. A site with no readable database fetches its ledger from its neighbors.

**Tests.** `tests/storage/test_database_damage.py`.
