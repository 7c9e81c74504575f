# Queries at the first start waited for a download of step 0

**Found by** a simulation of 600 sites with an 84 MB adapter, in which queries were refused for the first 15 s.

**Cause.** Every site can derive the weights of step 0. But until the first update only the sites that train or vote did, and the others downloaded them from neighbor to neighbor.

**Fix.** A site with no version derives them once a query has waited for a second, if step 0 is the published version. Sites without readers download them as before.

**Test.** `tests/simulator/test_first_reads.py`: a ring of 30 sites, in which the weights take 4 s on each link. Without the fix, 24 sites answered within the timeout, and 14 with lookahead.
The run with 600 sites was not repeated.

**Cost.** Such a site may both derive and download the weights, once.
