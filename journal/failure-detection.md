# Failure detection and recovery time

Goal: after the holder or the receiver fails, the next save follows within 3 s for a kill and 6 s
for a silent failure (p99, less one visit), and a fault-free run never regenerates. All runs below
had 600 real nodes on the `consortium.json` links, on a host that other jobs kept 87-100% busy.
The current figures are in [docs/endurance.md](../docs/endurance.md).

## Measuring

- The first save after a fault proves nothing, since its commit may have been in flight. The
  benchmark waits for the save of an update that was *proposed* after the fault.
- The first version fired faults on a fixed schedule, a kill every 3.5-4.5 s. Two of its four worst
  "stalls" (4.3 and 4.6 s) were artifacts: the new holder was 8 times slower, and the next fault hit
  it before its first save. Other faults hit a site that was already dead. Faults now follow
  recoveries.

| run | engine | kills: count, p50, p99, max | silent: count, p50, p99, max |
|---|---|---|---|
| fixed schedule | initial | 30, 0.99, 8.55, 9.01 | 16, 3.47, 4.22, 4.25 |
| fixed schedule | initial | 70, 0.84, 4.83, 5.38 | none |
| after each recovery | change 1 | stopped for good after 354 s | |
| after each recovery | changes 1-4 | 49, 0.81, 4.88, 5.95 | 39, 3.29, 7.71, 9.47 |
| after each recovery | changes 1-5 | 208, 0.82, 4.50, 8.41 | 122, 3.38, 5.64, 10.68 |

The median never was the problem, and no base timeout changed: the link detector's 2.25 s and the
watchdog's 4 s stand. Every engine tail had one origin. The receiver and the next sites of the route
also *relay* the diff, so their failure interrupts a transfer to other sites.

## Changes

The costs come from single traced incidents. The changes were not benchmarked one by one.

1. **A dead receiver was not suspected while its diff was due.** Acceptors waited out the diff's
   stall timeout, 1.55 s, for bytes that the dead site should have relayed. The watchdog now tests
   for a stopped process first. The discarded visit is then repeated bit for bit, so its diff has
   the old hash and was taken for the stalled one; a new announcement now replaces that entry.
2. **A livelock that stopped the walk for good.** A holder had half a diff, and fetched the weights
   once the diff stalled. The reply's first chunk restarted the stall timeouts of all diffs, the dead
   one included. The fetcher concluded that the weights were on their way and dropped its request,
   every 1.7 s, without end. Each round counted as progress, so the holder never resigned, and its
   repeats kept the watchdog quiet. Now only its own bytes revive a stalled diff.
   - The 9 s stall of the first run fits this bug, but had no trace. Wrong guesses about it: a stale
     link-state view, missing acceptors and a stuck decoder thread. Logging the holder's lineage and
     requests once a second settled it in one look.
   - The simulator had not found it. The reply must span a poll of the fetcher, and simulated diffs
     take milliseconds. The regression test passed on the old code at 20 Mb/s, and fails at 2 Mb/s.
3. **Acceptors waited for each other: 11.6 s.** The author died after its diff had reached only the
   receiver. The next holder asked one acceptor after another. Each had the *following* diff, took
   the weights to be on their way, and held the request for 1.8 s. A server now waits only if its
   diffs lead back to weights that it has. After a stalled push, a site asks the newest author and
   receiver first.
4. **A diff now stalls after 0.2 s, not 1.55 s, once any site has become unreachable** since its
   announcement. A wrong guess costs one redundant diff, and only during a fault.
5. **A fetch whose relay died waited 3.8 s.** It is now repeated as soon as a site on its expected
   path is unreachable. A holder that has had one failed request asks the author next.

## What remains

- All six recoveries over target in the last run overlap the spreading of a version, when 600 nodes
  on one host each decrypt, verify and store 3 MB within about 8 s. The host is then short of CPU:
  the median visit, which uses no network, took 0.88 s instead of 0.50 s. Separate machines should
  not show this, but that was not measured, so bandwidth contention is not excluded.
- If a silent relay swallows whole proposals, all acceptors can end up asking one slow author for
  snapshots. That contributed to the 9.47 s above. Staggering those requests was not tried.
- A holder that makes apparent progress is trusted without limit. An absolute deadline would have
  masked the livelock, but it would also cut off legitimate transfers of large adapters.

## Memory in the soak

Node RSS rose in steps of 1.9 MB at about 44,000 and 78,000 handoffs. `tracemalloc` showed no growing
allocation site. The cause is `pathlib`, which interns every file name: the interpreter rebuilds its
table of interned strings when the free entries run out, and a loop of path joins shows that
allocation at 1,922,641 bytes. The store now joins blob paths as strings, and no longer calls
`sys.intern`. The soak was not repeated after this change.

The first soak died in the sampler, at an idle worker that exited between two calls.
