# A site took on a history that it had not compared with its own

**Found by** an independent test of forks. After a second history had one more election, the site with the true history
adopted and served it, and `recover --url` of that site kept the wrong one.

**Cause.** A record named only its newest election, and "no visible conflict" counted as the same history. Only a starting site
compared ledgers. It skipped that if it was called caught up first, and gave up if no neighbor had the rows.

**Fix.** Records list eight earlier elections, which decides nearly every case without a message. A ledger check after every
regeneration was rejected, because it would have spread hop by hop. Beyond the list, any site stops being caught up, and adopts only the
certificate of a site whose rows extend its anchor. If neighbors lack the rows, it asks other sites. Missing rows prove nothing.

**Cost.** About 90 bytes in each record; old records keep their hashes. A site needs an empty state directory to rejoin if no site has
the rows of the next nine elections after its anchor (of the next one, for records of 0.4.0), and none
[remembers its election](absent-site-never-caught-up.md). Its status says so.

**Tests.** `tests/engine/test_hidden_forks.py`. It forks through enrolment images, because a blackout no longer can.
