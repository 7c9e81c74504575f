# The walk's clock

## Problem

Each record states the walk's time, which decides when a version is staged, when its verdict is due and when a term ends.
A holder added its own time and the declared delay of the handoff. A site that had seen an earlier record with itself on
the route also timed the hops in between. Under lookahead a site seldom has one, so every wait in a queue was lost.

On 600 real nodes (`d79f1dc8`, `consortium-private-faults`, one run of 900 s, host 91% busy), versions that were due every
120 s were staged after 138, 178, 230 and 245 s. A verdict waits for 54 s of the walk's time, and took 84, 98, 115 and 118 s.
Nearly all evaluations of the first two had ended after 62 and 50 s. So the slow verdicts, first blamed on the evaluations, were the clock's.

## Options

| Option | Result |
|---|---|
| Time stamps from synchronized clocks | Not built. Sites promise no common clock |
| The coordinator's clock, carried by the certificates | Not built. It needs a new field, and a handover with each term |
| Each site times the round since its own last turn | Not built. The first round stays slow, and is made up in a few large steps |
| Each site keeps the greatest offset between the records that it hears of and its own clock | Chosen. Every member hears of a record each second, so it needs no message |

An offset only falls if records omit time, so the difference at a site's turn is the lag, which its record adds. The rules around that:

- **Only an update adds the lag.** The pacing of the budget counts from the last update, so the lag shortens no wait.
- **A record is sampled once a later one is known.** It includes the declared delay to its receiver. A site that heard of it
  sooner would add that delay again in each round.
- **A lag above 5 s is discarded.** It is an outage or a jump of the site's clock. Adding it in parts would have inflated the
  estimate of the time between updates for hundreds of records.
- **An election resets the offset.** The first build counted the time before the walk's start, which raised the first estimate of that
  interval from 276 to 743 ms, and a test of checkpoints failed.

## Result

Simulated, 64 sites with 50 ms of undeclared delay on each link: the walk's time is within 15% of true time over 4 s, and was not before.
Measured, 600 nodes at depth 128 (`55ef6be6`, three runs): the version that was due at 120 s was staged at 123 s. Before, such a run staged none in 185 s.

## Limits

The walk's time follows the fastest clock among the sites, by at most 5 s for each turn of that site. As before, a clock that
jumps while its site holds the token or times the route adds the whole jump. No safety rule reads the walk's time.

## Attempts to ignore one fast clock

The ratio of the walk's time to true time, in the simulations of `test_clock_errors.py` and `test_walk_clock.py`, one run each:

| Rule | One of 6 clocks at twice the speed | 64 sites with undeclared delays |
|---|---|---|
| As shipped | 1.96 | 0.97 |
| A lag of at most one typical interval, or 0.1 s | 1.96 | 0.98, 0.97 |
| No lag | 1.96 | 0.78 |
| Each site times only its own turn | 1.08 | 0.11 |

So the cause is not the lag. It is the timing of the route, which in a small consortium spans the whole round. To one site, a fast clock and records that omit time
look the same, and only the median of several clocks tells them apart. That needs a field in the record and a new protocol level, and was not built: the error makes versions more frequent, and no safety rule reads it.
