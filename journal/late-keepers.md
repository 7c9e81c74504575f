# Keepers that reply late

## Problem

Above 16 members, a receiver acknowledges an update with only its diff if five disks have weights that contain it. The coordinator asked the log's
sites before each round, waited one interval, and put the count into the round. That count was all or nothing: logs that lagged by 1.1 s gave the same
result as logs that were lost, and the remedy for lost logs, a download by the receiver, [loads the acceptors further](bugs/late-keepers-caused-downloads.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Drawback |
|---|---|
| A longer deadline, or one that adapts | It delays the round itself, and with it versions, leases and the token's window. Any deadline has a load that exceeds it |
| No round without five keepers | The walk would stop with four running acceptors, which are a quorum |
| Fewer keepers under load | It weakens a save exactly when the acceptors are in trouble |
| **Cumulative reports** | A late save needs one more round |

## Design

- Weights contain all earlier updates. The coordinator keeps each site's newest report, and a round carries the step of the fifth newest, `kept_step`. That releases every save up to this step.
- A keeper answers a request after its round too, for up to 30 s, with the newest requested weights that it has.
- A report counts only while its process is a running member that can write, has not revoked its receipts, and the committee has not been replaced.
- A receiver restarts its timeout whenever `kept_step` rises. So only keepers that have stopped cause a download.
- Complete weights outside the log count as a report. With four keepers, one receiver's download releases all earlier saves.
- After preparing a copy, a site refuses others for three times as long as that took, queueing included, and at most 10 s.

The protection is unchanged: five disks have reported weights of witnessed records that contain the update, and the receiver has its diff. A site keeps its
newest witnessed weights and all later ones, so a report stays true. The simulator counts these copies by the bytes on the disks at every save.

Release 0.6.0 ignores the appended field and the late replies. Its receivers and coordinators keep their old behavior, which is safe beside the new one.
