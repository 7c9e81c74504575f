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

## Independent check

The first version of this change was run in 1,377 seeded schedules of 7 to 40 sites, with 8,280
restores aimed at old committees, and partitions, message loss, restarts and removals. Each `rejoined`
event was compared with the votes that the site had lost. 282 schedules forked or served a stale read:
277 through a majority that was out of date, 2 through votes in flight, and 3 through an old manifest.
None stalled. Scripted cases then showed four claims of the first documents to be too strong:

| Case | Result |
|---|---|
| A site counts the majority in the manifest of its backup. 8 sites grow to 24, and 5 are restored into an island; or 3 of 10 members are restored beside 6 removed sites | A fork or a stale read in 6 of 6 runs. None once the restored node is configured with the current manifest (`tests/simulator/test_restore_old_manifest.py`) |
| A minority saves updates until its links time out. Three of its acceptors are restored to the majority side, each after the previous one logged `rejoined` | A stale read in 2 of 3 seeds, so `rejoined` does not show that the next restore is safe |
| Wiped sites reply to the survey. 4 of them join 2 stale and 3 restored sites, of 16 | A fork or a stale read in 3 of 3 seeds |
| Rejoining brings a certificate, not its weights. All 7 acceptors of 12 sites are restored together | The walk stops without a `pause_reason` in 8 of 25 seeds. In the 5 inspected, no disk has the saved weights. No failure with 3 or 5 restores |

After a start or restart of 1 to 150 sites, with both placements and full disks, the first save came a
median 0.3 s later than in 0.1.0, and at most 2.3 s (136 simulated runs). With 10% message loss it came
2.6 s later, and at most 5.8 s (12 runs). Under `route`, 87 of 150 restarted sites needed the survey.

Ten real nodes were upgraded from 0.1.0 one at a time under reader load, with a restart of all ten
halfway. Three runs had no violation, at most 1.2 s between saves, and a clean audit at every site.

This design was replaced: see [restores.md](restores.md).
