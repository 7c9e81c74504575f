# A later record made sites delete the only surviving weights

**Found by** independent tests of backups. All sites were restored from backups taken seconds apart, and
`recover` resumed from step 0. Backups from before an earlier recovery fared the same. So did intact
sites, when a plan named weights that only one site had, and that site stopped before the push.

**Cause.** A site pinned only the weights of its newest certificate. On hearing a later one, it deleted its
files although nobody had the later weights. `recover` also knew only the hashes in the newest record.

**Fix.** `WeightCatalog` stores a step for every weight file, in the write that moves the certificate. A site
keeps its newest weights and its newest version until newer ones are verified on its disk. It keeps all
files that it found at its start or at a recovery until a quorum has confirmed it and it has verified newer weights. `recover`
takes the newest file of any answering site. Each file also has [its step in its name](weights-copied-after-the-database.md).
A held version now counts too: it is evaluated again, and can be rolled back.

The simulator now judges each plan by the bytes that were on the disks. That found a restored acceptor whose
newest file had been written just before its record, and a wrong choice among sites that had all lost their databases.

**Cost.** One more stored value, and at most sites one more weight file between versions.

**Test.** `tests/simulator/test_surviving_weights.py`.
