# Copying the ledger

## Problem

Sites passed on only a gapless prefix of the ledger. Restores can erase every copy of one row, and that
row then stopped all copies until retention passed it. The prefix had already needed two special cases:
former acceptors collected rows committee by committee, and a site behind full disks asked the acceptors.
Separately, the truncation after a recovery was a single callback, which a failed write dropped.

## Options

| Option | Result |
|---|---|
| Skip a gap after a timeout | Not built alone. A row on a site that is merely offline would never spread |
| Ask every site before skipping | Not built. 600 stalled sites would send 360,000 requests |
| **Ask neighbors for the missing ranges, whatever they are** | Scattered rows spread like any other, so the collection by committee is gone. A lost row costs one small request to each neighbor every 3 s |

The gapless prefix remains only as a hint for whom to ask first, and passes a gap after 30 s.

The scan that finds the gaps also truncates, and is simply repeated after a failure. Truncation alone
turned out not to be enough: a site that took no part in a recovery can hold another branch below the
recovery record. The scan therefore follows parent hashes backwards and removes a row that does not match.
Deleting more on suspicion could remove true rows that have no other copy, so the first version removed one
row per scan. After a real fork that took minutes, during which the audit failed. The site now asks for the 256
rows up to the mismatch, and replaces its own by those whose hashes lead to the recovery record.

A received row that does not link to a stored one first raised the fork alarm at once. The fuzzer then
stopped the whole walk with damaged rows, so the alarm now needs a valid certificate on the other history.
