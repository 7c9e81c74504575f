# The cost of a poll

This continues [Core-seconds per update](trainer-and-node-cost.md). All figures are measured on one core of a virtual machine whose
other cores were saturated. Equal runs differ by up to 60%, so no single difference below is significant.

## Problem

Every event polls all of a site's components, about 28. Polls took 64% of the simulator's time, which limits the number of schedules.
On 600 real nodes an update cost 1.06 to 1.44 core-seconds, against a target of 1.

In schedules 0 to 7 at `d79f1dc8`, a poll that did nothing took 250 microseconds, and no component had more than 5.3% of the total time.
A poll counts as having no effect if it scheduled nothing and left the protocol's state unchanged.

| cause of a poll | polls | without an effect |
|---|---|---|
| a tick | 17,051 | not separated from the next tick's timer |
| a reply to a quorum read, mostly during a rejoin | 11,051 | 96% |
| the end of a database write | 9,531 | 98% |
| a batch of advertisements | 5,098 | 94% |
| a witness round | 4,125 | 84% |
| a certificate | 3,606 | 74% |
| an update of the list of versions | 3,277 | 97% |
| all | 72,834 | |

## Options

Core-seconds for schedules 0 to 7. Each variant adds to the one above, on `d79f1dc8`. They ran in turn, three times.

| variant | runs | mean | adopted |
|---|---|---|---|
| before | 27.4, 29.1, 20.5 | 25.7 | |
| derived fields are computed once per record and chain; empty components return early | 20.8, 19.7, 19.1 | 19.8 | `e393bef9`, `a6407f78` |
| staging and reservations skip unchanged inputs | 18.7, 21.2, 20.1 | 20.0 | `9f948f47` |
| scoped polls | 13.3, 19.3, 16.6 | 16.4 | no |
| instead of those, Debian's Python 3.11, which has profile-guided optimization | 13.0, 17.7, 20.9 | 17.2 | no change of the code |

Three variants then ran at the same time on one core, which gives them the same noise. Schedules 0 to 3 took 11.9 core-seconds before, 10.5 with derived
fields and 9.4 with scoped polls too, in one run. **The adopted changes therefore gain a factor of 1.1 to 1.3.** The two guards show no gain
here. They took 2.5% of a profile of larger schedules, and more under lookahead.

The adopted changes leave the behavior unchanged. A digest covered each frame with its time, each event, the number of callbacks, the
generator's state and the stored values. It was equal before and after in schedules 10 to 33. `PYTHONHASHSEED` must be fixed for this, because
one message encodes a set of hashes.

**Attributes.** Reading a property of a chain took 79 ns, a `cached_property` 40, and an attribute that `__post_init__` has set 15. Creating the
object and reading once took 151, 903 and 233 ns, so the last form is used. It needs a `msgspec` whose `replace` calls `__post_init__`, but only tests replace a chain's fields.

**Scoped polls** are in [a patch](poll-scopes.patch) on `9f948f47`. Reads, versions and reservations poll only their two or three components, a routine write polls none,
and a busy site's tick follows its last full poll. Before the replies during a rejoin were scoped too, that left 46,800 full polls of 72,800. It changes every schedule's timing. Of the two thirds
of the engine's and the simulator's tests that were run, four failed:

- Three scripted cases no longer caught their planted bugs of the read lease: `publish_without_delay`, `read_without_lease` and `recover_without_delay`. Why was not
  examined. The cases probably depend on a stale reply that arrives before the news of its successor.
- The fuzzer forged `StartNotice.grid_multiple`. The site trained on the right weights and copied the false multiple into its record, so the replay differed. That needs a lying acceptor.

A further tenth to a fifth did not justify weaker tests just before a release.

**Not tried.** Tracking each component's inputs automatically would add Python code to every attribute access. Compiling the engine would make the
simulator test other code than a site runs.

**Wrong guesses.** Removing the polls was expected to give a large factor. But the polls without an effect were 30% of the time, ticks aside, and the others do the
real work, so perfect scoping gives less than 2. Python 3.14 was no faster in one run.

## Real nodes

One profile of 200 real nodes at depth 64, with the 16 MB adapter and scoped polls, on a saturated host. It covers the 188 least busy nodes, at 8 updates a second.

| | share |
|---|---|
| receiving and handling frames | 27% |
| of which signatures, relaying, ledger rows and reservation batches | 1.4 to 2.7% each |
| polls, including the start of a visit and the handoff | 17% |
| the event loop itself, and other callbacks | 24% |
| decoding checkpoints and other jobs | 13% |
| the database and the ledger's scans | 12% |
| the budget files and the `last-run` copy | 5% |

Nothing dominates, and polls without an effect are about a tenth. The effect of the adopted changes on real nodes was not timed alone.
**The target is still missed:** 600 nodes at depth 128 took 1.47 core-seconds per update with them and the scoped polls, of which the nodes had 0.91. The median node makes 14 of 32 cores, or 0.56
core-seconds at 25 updates a second, and a visit takes 0.40. So the target needs fewer wake-ups per node: longer intervals of heartbeats and witness rounds, or reservation batches that
travel with a round. Each of these changes the protocol's timing.

A warm private visit took 163 ms. Under a profiler, 37% of it was the passes, 21% the gradient check and 18% the preconditioner. It was left as it is.

## Memory of a checkpoint

A private 16 MB adapter was assumed to fit int16. After its first visits it has a finer grid, and 5% of its pages need int32. `Weights` then kept the whole int32
array beside an int16 copy. The table is for one checkpoint, in three alternating runs. The times include the copy to the trainer.

| | kept, MB | peak, MB | decoding, ms | the same with int16 weights |
|---|---|---|---|---|
| before | 24.1 | 28.1 | 25.7, 27.0, 28.7 | 11.4, 10.8, 12.1 |
| only the pages are kept (`3951a8e0`) | 8.9 | 28.1 | 33.4, 30.1, 32.0 | 12.1, 13.7, 13.8 |
| before, in another series | 24.1 | 28.1 | 26.3, 28.2, 25.3 | 10.2, 13.3, 11.6 |
| each chunk is paged as it is decoded | 8.5 | 18.2 | 27.1, 29.8, 28.2 | 18.2, 17.4, 15.0 |

The first change saves 15 MB at each site, which is a modeled 9 GB for 600, and costs 5 ms a visit. The second would slow int16 weights by 45%, or need two code paths.

## Growth

[Endurance](../docs/endurance.md#private-updates-under-lookahead) has the run of 102,183 updates. It was made with the derived fields and the scoped polls. Its memory
rose by 6% between 20,000 and 32,000 updates, when the stored rows also became 10% larger, and then stayed between 12.96 and 13.14 MB.
A run of 4 sites at `4e56f0e5`, without scoped polls, was stopped after 51,550 updates. From 10,877 on it rose from 10.49 to 10.57 MB.

A run of 600 real nodes used 52 MB of disk per site for 13,333 updates and 4 versions. In a site's directory of another run, a version took 5.3 MB, the write-ahead log 4 MB
and a row about 0.85 kB. That explains about 43 MB. The rest was not examined.

## A second look at the simulator's cost

At `65edad75`, 863 schedules of a sweep took 12.1 CPU-seconds on average and 8.3 at the median, on a saturated host. The slowest took 153, with 40 sites and three recoveries, and the slowest twentieth took a quarter of the time.
Every wait of a schedule has a deadline in simulated time, and none was found that never ends. The five that were [still running at the end of a sweep](bugs/checker-mistakes-rounded-weights-for-an-earlier-run.md) were not identified.

The profile of five schedules is still flat: polls take 50%, received frames 28%, and no function over 2.2% by itself. So no change that keeps the traces was worth making.
Four interpreters ran six schedules side by side on shared cores, with equal traces, once:

| Python 3.11 | CPU-seconds |
|---|---|
| Built without optimization profiles | 35.6 |
| Debian's | 34.7 |
| conda-forge's | 33.2 |
| The same, with `malloc` on huge pages | 31.3 |
