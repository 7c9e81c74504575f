# Evidence of a restored disk image, outside the image

## Problem

A block-level restore followed by a reboot leaves nothing on the machine that a plain reboot would not leave. If every
disk goes back together, the other sites cannot tell either. Only something that the image does not contain can.

## Options

| Option | Result |
|---|---|
| The operator deletes `restore-marker` | Works, and stays. It depends on a person, during an incident |
| The hypervisor's VM generation id | Not built. Linux does not expose its value, and bare metal has none |
| A copy of `last-run.*` on another disk, written at each start | The first version. It misses the commonest case: a nightly image of a node that then keeps running has the same run number |
| The same copy, written with every vote | Not built. It would put a network share on the path of each commit |
| **The copy with the database's count of writes, updated once a second and at a stop** | Detects every image that is over about a second older than the node's last write |

Sites already name such a disk in `notes.privacy_budget_copies`, so there is no new setting. The file may lag and never leads,
so it raises no false alarm. One thread for each copy does the writes, and only if the count has changed.
A share that is missing, or silent for 5 s, does not prevent a start; that start then lacks this evidence. Counting it as a restore
would turn one file server's outage on patch night into lost state at every site that uses it.
