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

## Sizes checked for release 0.2.0

The quorum was five of seven, and the model had a fixed number of restorable acceptors.

| Quorum | Restored | Handoffs | Ballots | Terms | Reader | States | Seconds | CI |
|---|---|---|---|---|---|---|---|---|
| 5 of 7 | 2 | 1 | 1 | 1 | no | 5,164 | 0.13 | yes |
| 5 of 7 | 2 | 1 | 2 | 1 | no | 4,102,622 | 222 | no |
| 5 of 7 | 2 | 2 | 1 | 2 | no | 4,217,712 | 259 | no |
| 5 of 7 | 2 | 3 | 0 | 2 | yes | 4,366,813 | 332 | no |
| 3 of 4 | 1 | 3 | 0 | 2 | yes | 110,863 | 4.12 | yes |
| 3 of 4 | 1 | 2 | 1 | 2 | yes | 1,603,515 | 51.2 | no |
| 3 of 4 | 1 | 2 | 2 | 2 | no | 22,093,648 | 761 | no |
| 2 of 3 | 0 | 1 | 2 | 2 | no | 83,718 | 1.48 | yes |
| 2 of 3 | 0 | 3 | 1 | 2 | no | 144,546 | 3.42 | yes |
| 2 of 3 | 0 | 1 | 3 | 1 | no | 717,612 | 13 | no |
| 2 of 3 | 0 | 4 | 1 | 3 | no | 1,442,874 | 36.1 | no |
| 2 of 3 | 0 | 2 | 2 | 2 | no | 1,786,723 | 34.6 | no |
| 2 of 3 | 0 | 2 | 2 | 3 | no | 2,181,555 | 45 | no |
| 2 of 3 | 0 | 3 | 2 | 2 | no | 22,437,571 | 621 | no |

Five of seven with three handoffs, one ballot and two terms did not finish within 15 minutes.

## Modeling any number of restores

Once a voter could no longer forget, the token model needed no restores at all. Resumption went into a
second model that decides a single slot, because the first already checks chains and terms.

| Attempt | Result |
|---|---|
| Full state for the holder and the receiver, and a survey that interleaves with everything | No search finished in 100 s, even with two of three and one ballot |
| The two sites reduced to one flag; survey and promise merged; restores only just before a promise | 1,284 states, but false forks with two ballots: a process could promise before another participant's process existed |
| A survey that names all processes first, and a candidate that promises its own ballot first | 11,127 states with one ballot, and true findings with two |

The model found three forks in the rules as they were first written, each with detected restores only.

- An acceptor that could not write was left out of a resumption if it had rebooted. It could still vote
  in an earlier resumption that had named it. Now every acceptor must take part.
- The `witnesses` rule allowed spare participants, so a restored one could replace a witness in the
  certificate. It now names exactly a quorum. That trace needed a recovery whose fence arrives late,
  which the final model leaves out, so this rule has no mutant.
- The `first_start` rule counted acceptors that could not write.

The first invariant was too strong. It required that all voters of one record had forgotten their votes,
but forgotten promises also allow a fork, if votes of processes that have ended are still in flight.
