# A healthy neighbor of starved sites is charged for their delays (open)

- **Found by** the simulator's checker, during the [reproduction of starved acceptors](starved-acceptors-keep-their-seats.md): `P5: slot 76 charges site 13 without a delay`. It has not been tried on real nodes.
- **Showed:** That site had no fault, and three of its six neighbors were short of CPU time. Its rate counted as 596 bytes a second, and the record excluded it for 127 s. Such an exclusion ends earlier with the measurement.
  With 12 sites, of which five have 0.01 cores, 3 of 8 seeds charged a healthy site within 30 s.
- **Cause:** A starved process sends its frames far apart, which [is measured as a slow link](cpu-shortage-left-slow-links.md). A site with two slow links counts as their cause, even if their other ends are, and is charged for the token's time on them.
- **No fix was tried.** It costs the site turns, and loses nothing that was saved.
- **Test:** `test_healthy_neighbor_of_starved_sites_is_not_charged` in `tests/simulator/test_starved_acceptors.py`, an expected failure.
