# Gray links, sites and disks under lookahead

## Problem

A relay whose links carried a fiftieth of their declared rate left the walk a third of its rate. Paths are planned from declared rates, and the best-connected site relays the most
checkpoints and diffs. The existing check needs a round trip of 4 s, which a link at 6 Mb/s never shows, and it finds one link at a time.

## Measuring a link

| Option | |
|---|---|
| A probe behind the data, echoed by the neighbor | Two more frames a second on every busy link, about 80 for each update at 600 sites (modeled) |
| Counters of bytes in the status message | Takes 2 to 4 s, and a dropped frame looks like a backlog for good |
| One-way delay against the best recent frame | Needs the ratio of the two clocks. An error in it looks like a lasting delay |
| The kernel's delivery rate | The simulator would no longer run the code that ships |
| **The spacing of frames that were queued together** | Nine bytes in each frame of diffs and weights |

A frame carries the time at which the last relay queued it. If two frames were queued together and arrive far apart, this link spaced them, not an earlier one. The sender's interval counts twice,
so no clock's rate matters. A stalled receiver sees one late frame and then fast ones, which end the run. A link that carries only single frames with pauses is not measured, and delays only those.

The measured rate replaces the declared one in everyone's search for paths, so a detour is taken exactly when it is faster. Three more rules use it:

- Two slow links at one site limit all of its links. Otherwise the paths would try its other ten, one after the other.
- A checkpoint whose path turns out slow is requested again, like one whose path is lost.
- Such a site is replaced as an acceptor, sends no checkpoints, and the token does not wait for its visit.

Debts still use the declared rate. The measured one would have excused exactly the delays that they exist for.

## Suspended sites and slow disks

With lookahead, a site sees no record before its turn, so it could not time its handoff, and a suspended site was hardly ever charged. One that takes the token at the moment of resuming now
charges itself the suspension, if that exceeds the time between updates.

An acceptor whose writes take a second caught up after each one, which reset its measure of lag. Time behind now accumulates, and time in step pays off half as much.

A newly named acceptor may still be downloading the weights, and reports that only after 5 s. On real nodes, cohorts that chose it as their source timed out, and the token waited for them.
Until then it now ranks last as a source and as the coordinator.

## Results

Simulated with `benchmarks.faults.simulate_fault_rates`: 72 sites in six regions, a 16 MB adapter, depth 20, visits of 2 s, one run each. Updates a second in three consecutive windows
of 15 or 20 s from the start of the fault. Without a fault they are 6.9, and with the hub killed 6.7.

| Fault | Before | Measured rates alone | All rules |
|---|---|---|---|
| The hub's busiest link | 3.7, 2.7, 5.0 | 6.4, 6.5, 6.9 | |
| All links of the hub | 3.4, 1.4, 2.0 | 6.1, 6.0, 6.7 | |
| All links of an acceptor | 3.2, 2.9, 2.7 | 5.5, 6.1, 6.1 | 5.5, 6.2, 6.8 |
| The coordinator's writes take a second | 5.7, 6.2, 6.6 | | 5.7, 6.8, 6.8 |
| The coordinator is suspended 92% of the time | 5.5, 6.3, 6.3 | | 5.4, 6.1, 7.2 |
| The hub is suspended | 5.1, 5.9, 5.9 | | 5.0, 6.3, 6.4 |

The first window loses a fifth to the detection and to the transfers that were under way. From the third on, every fault but the suspended hub keeps 95%.

## A slow disk that every quorum needs

Among four sites, one with writes of 1.4 s, a version took 45 s (simulated, mean of seven). It needs two witnessed records, one for the evaluators' reservations and one for the verdict,
and each waited behind a queue of superseded weights. Such a disk now gets only the newest weights, its database write is assembled when the disk is free instead of when it is queued, and
the evaluator keeps its baseline in memory. That gives 28 s (mean of eleven). The first rule alone gave 34 s in one interval, and the second changed little without the third.
The database write was still assembled before the poll that votes for the weights just written, so each vote waited for two more writes. Assembling it after that poll gives
22.6, 22.6 and 24.7 s instead of 27.8, 27.0 and 27.7 (three seeds of 300 s), and a quarter more saves. Also choosing the weights only once the disk is free gave 22.5 s on average, and was not kept.
The expected failure asks for 20 s, which 0.5.0 reached without witness rounds. A version still needs about 16 of that disk's writes.

## Links too slow for the token itself

At 3 kB/s, the token's own two hops took as long as the rest of a round, and nothing timed them. A site with a measured rate now charges itself that time, like a suspension.

**Detection took 8 to 28 s there,** until [small diffs were sent in four frames](bugs/slow-relay-measured-late.md). That was in four simulated runs on 20 sites, and the walk keeps about half of its rate meanwhile. A test that allows 10 s had passed only by its seed.
Each diff takes 1.4 s on such a link and the next is queued about 1 s later. The sender's interval counts twice, so a link that is loaded to less than twice its capacity has no late frame.
Stamping control frames too would show the delay. It was not built: on a saturated host every small frame is late, and false hints have [stopped the walk](bugs/advertisement-overload.md) before.

## Hints in an overload

A measured rate, a congested link, a suspension, a slow disk and a backlog of diffs are all advertised, and each advertisement costs every one of 600 sites several frames and new paths.
When all processes lack CPU time, all have something to report. Two rules bound that:

- A site whose own callbacks run 20 ms late measures no link.
- Above 50 members, the sites share a token bucket for new hints: eight at once, and then one every 6 s at 600. Each site counts the hints that it sees. It first waits for up to 3 s, with short
  waits exponentially rare, so that the first few reports stop the others. A hint is withdrawn without a wait. The price is that a gray link among 600 sites is avoided about 2.5 s later.
