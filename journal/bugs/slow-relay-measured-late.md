# A relay whose links turned slow halved the rate for up to 30 s

**Found** by running a simulator test on more seeds than the one with which it passed.

**Cause.** A link is measured by the spacing of frames that were queued together. A small diff is one frame, so a link was measured only when two happened to queue on it, after 6 to 18 s.

**Fix.** A diff of at least 1 kB that fits one frame is sent in four, if diffs are planned at least 50 ms apart. One diff then measures each link of its path, with the old rule and no clock.
The planned interval is used because the measured one grows in an overload. The first link was then measured after about 2 s on eight seeds.
Splitting only the copies for the acceptors was too little: two of four seeds still failed, because the link on which the site receives the token stayed unmeasured.

**Test.** `test_relay_with_undeclared_slow_links_leaves_the_others_their_rate` in `tests/simulator/test_passes.py`, on four seeds.

**Cost.** Three more frames for each such diff and link, at up to 20 updates a second. The diffs of a 16 MB adapter have three frames or more already.
