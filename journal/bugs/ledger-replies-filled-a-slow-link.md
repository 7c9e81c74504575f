# Repeated ledger replies filled a slow link

**Found by** a simulation of a site with a declared uplink of 5 kb/s. It held the token for over 770 s without receiving its weights.

**Cause.** A site asked another neighbor for its missing ledger rows every 3 s, and after 8 s at the token's priority. One reply took longer than that,
so copies of the same rows queued ahead of the weights.

**Fix.** An unanswered request is repeated only after the time that 64 rows take at the site's declared rate. The simulated turn then started after 440 s.

**Cost.** Below about 0.17 Mb/s, a lost reply is noticed later. Undeclared rates get no such interval.

**Test.** `test_ledger_replies_do_not_pile_up_on_a_slow_link` in `tests/engine/test_slow_links.py`.
