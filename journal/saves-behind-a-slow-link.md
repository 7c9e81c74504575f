# Saves behind a slow link

## Problem

On 600 real nodes of release 0.6.0, with visits of 0.1 s, eight unequal regions on a sparse backbone, one of them behind a single link of 20 Mb/s, and 32 faults, a save took 7 s at the median and 40 s at p99.
Of the committed updates, 5% never got `saved`. The target is 5 s at p99, and no missing save at a running receiver.

That run's scenario was not available, so this one follows its description:

    python -m benchmarks.handoff.create_scenario --sites 600 --sites-per-region 75 --private --adapter-mb 16 \
        --train-ms 100 --slow-link-mbit-s 20 --faults 32 --duration-s 300 --publish-interval-s 120 > slow.json
    python -m benchmarks.faults.simulate_save_delays slow.json auto --duration-s 200

**The figures below are simulated,** one run each, without a cost of CPU time. `benchmarks.handoff.summarize_bench` gives the same delays for real nodes of any release.

## What the saves waited for

**A wrong guess:** that they waited for the slow link. They hardly use it: rounds and their results are control messages, and a receiver's diff has a higher priority than checkpoints.
My first scenario had a backbone of 1,000 Mb/s, on which no acceptor was short of bandwidth, and 200 such sites saved within 1.8 s at p99 although the slow link was full.

With a backbone of 100 to 300 Mb/s, the saves waited for **a fifth keeper**. [Three acceptors got no diffs](bugs/short-visits-left-four-keepers.md), because the rate was estimated from the short visits.
Receivers then waited 5.7 s and downloaded the weights. That fits the real median of 7 s, but was not shown for that run. Other saves [were dropped](bugs/committed-updates-without-saved.md) at a regeneration or a stall.

## What fills the link

Among 600 sites, checkpoints offer it 90 to 100% of its rate after the first minute, and diffs about 10%. The full link had three effects:

| Effect | Sites | Without the change | With it |
|---|---|---|---|
| [Versions never crossed it](bugs/checkpoints-starved-versions.md) | 120 | The region stored none, and 22 of about 190 reads were refused | All stored, none refused |
| [Queued checkpoints were requested again](bugs/checkpoint-timeouts-filled-a-shared-link.md) | 160 | 1,135 saves in 130 s, and 165 timeouts | 2,055 saves, and 31 |
| An acceptor behind it took 43% for diffs | 160 | 142 saves from 20 to 40 s | 231 |

Only the second pair differs by nothing but its change. A first try of that longer timeout, on 120 sites and a link of 10 Mb/s, showed no gain, because that run had almost no timeouts.

## Result

| 600 sites | Saves | Median, p90, p99 | Never saved |
|---|---|---|---|
| Before the fifth keeper was kept: 40 to 60 s, without faults | 198 | 3.8, 8.3, 9.1 s | |
| All changes: the first 190 s, with 17 faults | 3,912 | **1.5, 2.1, 3.1 s** | 1 at a stopped receiver, and **1 at a running one** |

A typical save now waits 0.25 s for its certificate, 0.9 s for the next round and 0.3 s for that round's quorum. In the few above 4 s, the round's result came late to the receiver, or the commit stalled.

[On 600 real nodes](full-size-runs.md#on-32-cores) the p99 is higher, and misses the target.

## What remains

- The one missing save was not examined. A receiver that never gets its token, as when a relay dies and a regeneration follows, cannot acknowledge it.
  That case is an expected failure in `tests/simulator/test_stalled_receiver.py`.
- The slow region's sites pass more often as the rate rises, since their checkpoints exceed the link. Only fewer bytes for each of their visits would help, such as a cohort of their own.
- At depth 100, one acceptor's checkpoints also queued on the backbone, and their sites timed out after 2 s. Another acceptor may be the better source there, so that timeout was left alone.
