# Sites that shared cores lost most of their visits to the deadline

**Found** with 24 real nodes on one core, where a wave of visits neared the deadline, and then reproduced in the simulator.

**Cause.** The depth sets the number of concurrent visits. If they share CPUs, each takes that many times longer, and beyond `walk.visit_deadline_s` its trainer is killed. Nothing lowered the depth.

**Fix.** From a first overrun on, the walk's state counts visits in windows of the depth plus 1. The depth is halved if half of a window overran, which a few hung trainers cannot cause.
A halving is undone after a window of visits below 0.3 of the deadline, and in any case after 16 windows, because visits may be long by design.
A first version judged that room by the record's typical visit, which lags. It doubled the depth twice in 3 s, and the next wave was killed.

**Tests.** `tests/simulator/test_cpu_shortage.py`: no kills once the depth has fallen, its return within 30 s, and no change for two hung trainers. It was not run on real nodes.

**Cost.** An appended field of the walk's state, absent until a visit overruns. Release 0.6.0 passes it on and ignores it. While the shortage lasts, one wave in about 17 probes the
greater depth and may be lost. If half of a window's trainers hang for another reason, the walk runs at half its depth for two windows, or for 17 if its visits are long.
