# A repeatedly suspended site stalled the walk

**Found by** an independent test that stopped one site of eight for 9 s and let it run for 0.1 s, again and again.
The others saved 28 updates in 73 s, with 27 s between two of them.

**Cause.** Each silence raised the timeout of the site's links, up to 14 s, so it stayed reachable. It went on
relaying and getting the token. Its late heartbeats also doubled the acceptors' one timeout for every holder.

**Fix.**

- A process that is suspended three times in a row, each time for longer than it ran, advertises that. It leaves the
  route, and paths avoid it unless there is no other, until it has run for 5 s. It still votes, and `status` names the cause.
- A link's timeout is at most twice the median of the site's links. A general overload still raises them all.
- The silence timeout of a holder is its own. It rises for all only once two sites were late.
- Heartbeats no longer keep the token without limit: a holder gives up a visit that has no result 30 s after its deadline,
  plus the time for one transfer, even if the trainer reports nothing.

The same test now saves 231 updates, at most 0.4 s apart.

**Cost.** The links of one starved site time out after 4.5 s instead of up to 14 s. An advertisement has one more field.
The rule for leaving the route was [later narrowed](suspended-sites-never-train.md).

**Tests:** `tests/simulator/test_suspended_site.py`, `tests/overlay/test_liveness.py`, `tests/simulator/test_turn_endings.py`.
