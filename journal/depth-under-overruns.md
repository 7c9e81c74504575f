# A depth that falls while visits overrun: built, and removed

## Problem

Sites that share CPUs slow each other's visits. At a great depth all of them exceed `walk.visit_deadline_s`, and their trainers are killed. The expected failure in `tests/simulator/test_cpu_shortage.py` shows it.

## The attempt

From a first overrun on, the walk's state counted visits in windows of the depth plus 1, and of at least 6. The depth was halved if half of a window overran, and again at a quarter.
A halving was undone after a window of visits below 0.3 of the deadline, and in any case after 16 windows. A first version judged that by the record's typical visit, which lags, and doubled the depth twice in 3 s.

In the simulator, with 12 sites at depth 9 on one core, no trainer was killed after 20 s. The depth returned within 30 s of the shortage's end, and two hung trainers did not lower it. Four seeds agreed.

## Why it was removed

An independent test on real nodes used default settings and no fault: six sites with visits of 14 s, and three with 40 s, against a deadline of 30 s. **The depth fell to 1 and stayed there,
and the walk made 54 updates in 360 s instead of 142.** Four more runs with two or three slow sites among 9 to 16 also ended at depth 1.

**My wrong guess** was that no few sites could fill half of a window. The window opened at an overrun, `auto` starts at a depth where it has only six visits, and sites that are late end up next to each other in a round.
Realistic visits also exceed 0.3 of the deadline, so nothing showed room to return.

Hospitals have slow machines far more often than they share CPUs with each other, so that is worse than the bug.

## What a second attempt needs

Evidence that the overruns depend on the depth. It could count over a whole round, count only sites whose previous visit succeeded, and restore the depth if a halving did not reduce the overruns. None of that was tried.
