# Appending a diff in transit

## The problem

On 600 real nodes, a finished diff needed 0.25 s to get four receipts, even from a site with 1,000 Mb/s. The token waited for that for 4.1 ms a slot,
and 209 of 338 passes happened meanwhile ([where the time goes](where-the-time-goes.md)).

## Where the time went

Modeled on the links of `consortium-private.json`: 240 authors, 8 committees, three chunks that each relay forwards whole, 2 ms a link for waking up, and no other traffic.

| From sending 146 kB, mean ms | 600 sites | 2,000 sites in 20 regions |
|---|---|---|
| The first relays have it, and their answers are back | **34** | 38 |
| The first acceptor has it | 42 | 82 |
| The fourth has it | 100 | 164 |
| The last has it | 149 | 237 |
| Four receipts are back | **155** | 238 |
| Links of the tree | 13.6 | 25.6 |

The check took 26 ms on real nodes, which leaves about 70 of the 250 ms for queues and waits for a CPU. Those two were not separated.
So most of it is distance: the acceptors are spread over the regions on purpose.

**A wrong guess** was the tree, which saves links at the price of depth. I modeled 27 trees with other weights for links, depth and rates. The fastest needs 135 ms instead of 155, and 16.8 links instead of 13.6. The tree stays.
Priorities were no cause either: diffs already precede checkpoints.

## Options

| The holder appends | Result |
|---|---|
| After the first receipt | [Tried earlier](token-hop.md#what-did-not-work). One copy says nothing about the others on a bad uplink |
| At once, if its previous diff was prompt | Not built. An uplink that has failed since would stop all commits |
| **Once its first relays have confirmed the copies for a quorum** | Chosen. A probe follows the chunks on each of the author's links. Release 0.6.0 does not answer it, so its neighbors wait for receipts as before |

The receipts were never a safety rule: an acceptor votes only with the diff on its disk. They keep a site from delaying everyone's commits. The probe covers the uplink, and the holder still waits for receipts if:

- its previous diff had no quorum within 0.75 s, or this one is older than that. That covers a slow link further on, and a site's first visit;
- the certificate trails the token by over a second, so that many sites behind one newly slow link do not each add a late diff;
- the network depends on a backup link;
- its record could admit the learner, which takes the learner's receipt. Without this, terms never ended in a walk whose results all came just in time.

## What it gains

600 simulated sites, depth 101, 12 s after 24 s, with [simulated CPU time](simulated-cpu-time.md), seeds 1 to 3 alternately. Committed updates a second:

| Order of turns | Waiting for receipts | In transit |
|---|---|---|
| The tour's (`cf2d6a32` and `d61c9609`) | 53.2, 49.5, 50.8 | 52.6, 55.0, 54.0 |
| [Ready sites first](ready-sites-first.md) (`54b2a8e1`, with and without the rule) | 55.8, 56.7, 60.3 | 63.0, 66.0, 64.8 |

In the first row, passes fell from 22, 18 and 12 to 13, 8 and 8. In the second, the rule also lets a site announce its result earlier. It was not timed by itself on real nodes.

The gain is less than 0.22 s of a turnaround would suggest. The next checkpoint still needs the diff at an acceptor, so only the receipts' way back and the record's way there leave that cycle.

## What it costs

- Two small frames for each of the author's links, about 2.7 an update.
- A record can reach the acceptors before its diff. In the first row above, the p99 from a record to `saved` rose from 1.9 to 2.05 s, to 2.1 to 2.4 s.
- A diff that gets past the first relay and then cannot be delivered [stops saves until an election, for about 4 s](bugs/diff-in-transit-never-arrived.md). The first version did not recover from that.

The new timing also exposed two older bugs, in [fetches behind a backup link](bugs/queued-diffs-fetched-again.md) and in [a spare site's time off the route](bugs/spare-site-left-the-route-with-its-diffs.md).
