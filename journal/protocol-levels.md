# Protocol levels

## Problem

Three consecutive releases changed the wire version, and each needed every site to stop together. Even a compatible change was unsafe: relays encoded
advertisements again, so one appended field made its author outbid the relayed copy without end (113 messages in 10 s at 16 simulated sites, instead of 0).

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who decides the format | Each link. Relays pass payloads on unchanged, so one link's version is not enough | The ledger, so all sites change at one slot |
| Where "enough sites" is checked | In `push`. A refused manifest would block every later change, because the newest includes all earlier ones | In the nodes. An early order just waits, and the command's check is advice |
| How many | A witness quorum. After a blackout, the sites that went on could not replace their committee | A replacement quorum, but all but one where that is everyone. They must be connected without the others |
| How an older site refuses a record | By failing to decode it. That also cuts the witness tree at each older relay, before anyone knows to avoid it | The activating record has the old format, and one rule refuses its level |
| Relaying unknown advertisement fields | Keep each one's raw bytes, which doubles the database | One opaque field. The digest covers only the known fields, so an appended one no longer floods either |
| Sites left behind | Keep them as relays. Link state and envelopes could then never change | Close their links. The existing transfer of a manifest over a refused link still brings withdrawals and certificates |

The first plan let an older site stop working as soon as it saw the order. With too few capable sites, that stops the walk. It now retires only while its own view shows
that the others can go on. It then advertises itself as unstable, which already makes routes avoid a site, so closing its links loses no message.
The holder waits up to 10 s for that, because a site that cannot decode the manifest never retires.

## Measurements

`python -m benchmarks.faults.rolling_upgrade` patches a copy of the package so that no level 2 message decodes at level 1. It upgrades real nodes one by one under
reads, downgrades one, orders the level, and restarts and then upgrades the sites left behind. A fault hits the holder once during the rollout, and once as the order arrives.
One run each, on two cores of a busy machine. A stall is the longest time between two saves.

| Sites (left behind) | Walk | Fault | Saves | Order to activation | Longest stall | Violations |
|---|---|---|---|---|---|---|
| 8 (1) | Sequential | Kill | 190 | 3.0 s | 1.4 s | 0 |
| 8 (1) | Private, depth 3 | Kill | 689 | 5.3 s | 1.1 s | 0 |
| 12 (2) | Depth 3, visits of 50 ms instead of 250 | Suspension for 3 s | 3,477 | 3.2 s | 3.0 s | 0 |

These are at commit `6b87fdc2`, and the last shortly before `8c2512be`. Crashes and a downgrade while the activating record is in flight were run only in the simulator.

The next release is synthetic. It does not change the state directory, so the rule that a release keeps the old stored formats until activation is untested.
