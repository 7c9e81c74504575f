# Rejoining after a restart

## Problem

Five of seven tolerates two restored acceptors per term. The promise check's second review found that
a third revives a past term: two acceptors are cut off and replaced, three more of their term are
restored to that side, catch up from the stale neighbors, and form the old quorum
(promise-check.md, finding 9). The first remedy let a site vote only while link state shows a
majority. Link state lags: when a restored site connects, the island combines its own new links with
that site's old advertisement, and sees the whole network for about 0.1 s.

## Options

| Option | Result |
|---|---|
| Majority in link state alone | 16 sites, 5 restored into an island of 7: a fork or a stale read in 16 of 24 seeds |
| Detect the restore from a file's inode or change time, and draw a new store id | Not built. A snapshot of a virtual machine keeps both, and that is the usual backup. `chown -R` or a move of three acceptors' directories would look like three wipes, and need `parallax recover` |
| Neighbors remember each site's write count | Not built. The stale neighbors are the ones that a restored site meets |
| Vote only after seeing a record made after the start | Not built. A walk that waits for three restarted acceptors makes no record |
| Every restarted acceptor asks a majority | Not built alone. Each site would trigger 600 replies of about 2 kB when it first joins a committee, in a healthy network too |
| **A quorum read at every start, and the majority only if that fails** | The same 24 seeds: no violation |

The quorum read is the recovery step of Viewstamped Replication: only rejoined acceptors answer, so
by induction none of the five has forgotten a term. It costs seven replies, and sites do it at start,
long before they are acceptors. The survey of a majority is what restarts the induction at genesis or
after three acceptors restart together. Both reuse messages of wire protocol 1, so releases can mix.

Three replies would intersect every quorum, but are not enough: a witness may have accepted the
closing record without its certificate, and a site that rejoined through it could then vouch for the
next restored one. The read rule already discounts such replies.

## What remains

With 9 sites, 2 stale and 3 restored are a majority, and fork as before
(`tests/simulator/test_restore_limit.py`). No rule that resumes with a majority can prevent it: those
five see exactly what they would see if three had merely restarted and the other four had died.
Waiting for all sites would prevent it, and would never end at 600. There the case needs 298 stale
sites in one island.
