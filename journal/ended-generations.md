# Keeping an ended generation from going on unnoticed

## Problem

`recover` fences a majority. From nine members on, the others can include four acceptors, who lack only one witness. If a fenced site returns to a disk image on their side,
the earlier generation saves and answers again. When the partition ended, those saves were deleted without an alarm. `--absent-sites-stopped` with sites that are only cut off ended the same way.

## What cannot be prevented

Take an image of site x after its last message to the cut-off side. In one history x then takes part in a recovery and is restored. In another, x and the rest of the majority lose power, and x boots first.
Every disk and message on the cut-off side is the same in both. The walk must run in the second, because a majority is connected, so it runs in the first.
Likewise, sites that are falsely stated to be stopped get no message, and are a majority. Either the walk or `recover` would have to need more than a majority.

## Options

| Option | Result |
|---|---|
| A rebooted disk counts only within a replacement quorum | Not built. It prevents the revival, but after any outage of half the sites the walk would need 360 of 600 instead of 301 |
| `recover` needs a replacement quorum, or `--absent-sites-stopped` | Not built. Every recovery after a real loss of sites would carry the option, which also turns off the check for an absent majority. It would prevent nothing that the operator's statement does not |
| **The neighbors expose the image** | Built. It covers every image that is older than the partition, such as a nightly one, while one neighbor on the cut-off side has kept running |
| **The cut-off side keeps its saves and raises the alarm** | Built, for the rest |

## Exposing the image

Each neighbor's status already states how far its stored ledger reaches. A site remembers the highest witnessed position of each neighbor, and sends it back as `RowsSeen`, first on a new link.
A later process that started with less counts its disk as restored, and so in no quorum. The message names the process that reported the position, [which ignores it](bugs/restart-taken-for-a-restore.md).

- The first attempt sent it only when the returning site's status showed less. The witness request won that race, by 5 ms in the simulator.
- It also asked whether the others had a quorum without that site. Outdated advertisements made the whole majority look reachable for a moment.
  The condition is now that nothing was witnessed for 10 s. A running walk therefore sends no further message.
- With up to eight members nothing is sent. An exposed image would count in no replacement, and up to three are tolerated there.

**Cost.** From nine members on, an image that returns to a stalled walk counts like a restored backup, so a pause can need more sites, or `recover`. 0.6.0 ignores the message.

## The alarm

A declared loss used to cover everything that the absent sites might hold. But if a witness quorum had its state at the recovery, one of them has acknowledged every save.
The recovery record then states the last step that can have been saved, in an appended field, and a site with a later witnessed step keeps its files like one after a false first start.
The step is stated only where a revival is possible, so other recoveries are unchanged. A clock was the first idea, and would have needed a stored time of each save.

No such step exists if most sites were wiped, or with `--absent-sites-stopped`. In the second case the absent sites are removed, so a removed site now keeps whatever a recovery drops.

**Cost.** The alarmed sites, which include one of the bare majority, take no part. The new generation pauses until an operator has chosen, and may need a second `recover`.

**What stays.** Until the partition ends, the cut-off side answers from its own model, and the image has forgotten what it spent in the new generation.
After a recovery in which no majority had its state, or at a site that runs 0.6.0, the saves are dropped under the declared loss.

## On real nodes

Nine nodes, one run each. With an image from 15 s before the partition, the cut-off side answered no fresh read, and all nine then joined the new generation without an alarm.
With an image from the moment of the cut, a reader went back to step 13. No save was lost, and all five sites of that side raised the alarm.
