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

## A share that is missing after a reboot

| Option | Result |
|---|---|
| Start without the evidence | Release 0.6.0. The guard failed open exactly when machines are restored, since a share is often mounted last |
| Count the start as a restore | One file server's outage on patch night would be lost state at every site that uses it, and could not be undone |
| Start, and count in no quorum until the share answers | Not built. The node would overwrite the run that the share must be compared with, so that value would need its own storage across restarts |
| **Exit, and change nothing** | Chosen. The service manager repeats the start. Deleting `restore-marker` ends the wait, as a restore |

A restart without a reboot needs no share, because the volatile counter shows that nothing went back.
