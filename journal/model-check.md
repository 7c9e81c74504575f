# Making the model check reach five of seven

## Problem

Several slots in flight and a rotating committee go beyond single-decree Paxos, so the protocol needed
an exhaustive check. The first model took one step per message and per learned commit. At two of three
acceptors, with three records, two ballots and two terms, it already had 6,012,882 states and took 82 s.

## Options

| Change | Result |
|---|---|
| Keep the sites sorted, and store sent messages as bit sets | In the first model; not enough. |
| Create a holder's whole line of records at once; learn a commit only just before the site's next message; merge prepare with the first promise; bound handoffs instead of all records | 83,718 states with one handoff and two ballots, which is also three records. The changes were made together, and the new bound excludes three handoffs with no regeneration. Five of seven with two handoffs still ran for more than 100 s. |
| Keep no state for a restorable site, and skip sites identical to their predecessor | Five of seven with one handoff and one ballot: 5,164 states. Two terms became feasible. |

The last reduction rests on messages staying deliverable: an emptied site can relearn and reaccept
any state that it ever had, so no snapshot needs to be modeled. Current sizes are in
`docs/verification.md`.

## What the model did not find

The model found no violation in `protocol/`. Reading the engine against it found one. The engine took
generation, term and ballot as the identity of a line of records, to fill gaps in its ledger. In the
model, records are identified by ancestry, and two rival closing records both have speculative
children in ballot 0 of the next term. A site that had seen the losing branch stored it as committed.
The simulator and a partition on separate machines hit the same bug. A model of the voting rules says
nothing about shortcuts taken around them.
