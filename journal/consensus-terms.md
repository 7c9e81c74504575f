# Consensus: one Paxos instance per slot, or terms of many slots

## Problem

The starting design ran one single-decree Paxos instance per handoff, and each record named the
seven acceptors of the next slot. Two calculations ruled it out before it was built.

- An acceptor may vote only with its parent's certificate, so commits are serial. With acceptors
  spread over six regions a commit takes 120 to 130 ms (measured later, proposal to save, on
  `consortium-tiny.json`). Visits there average 50 ms, which caps throughput near 40% of the ceiling.
- An acceptor that is new in a slot needs complete weights (2.8 MB for the 16 MB adapter) where a
  standing one needs a diff (0.45 MB).

## Options

| Option | Outcome |
|---|---|
| Name acceptors k slots ahead | Not built. Slot n+1 could be chosen while slot n is lost, so recovery must fill or void holes across up to k different committees |
| Batch several records into one instance | Not built. No site owns a batch: each record has another author |
| Terms: a fixed committee for many slots, with the ballot handed along with the token | Chosen |

With terms, the records of one ballot form a line, a vote covers all ancestors, and recovery is
the usual "highest ballot, longest log". Replacing an acceptor is one closing record, during whose
commit the token keeps training.

Every proposal carries the newest certificate and all uncommitted records. That costs about 3 kB
at four records in flight, 1.2 ms on a 20 Mb/s link, and removes all gap repair: a retry, a
heartbeat and a first transmission are the same message.

## What the terms cost

- Seven sites see about 450 consecutive diffs each, instead of a few. The privacy page says so.
- The holder and the receiver are not acceptors as such. The receiver's copy is a sixth one.
- A committee is exposed for longer: losing three of its seven pauses the walk. A holder replaces a
  failed member in its next record, so the window is one visit and one commit.

## Mistakes

- **A prefix is not a vote.** The first sketch let an acceptor accept any prefix of a candidate's
  chain whose weights it had. A short prefix in a high ballot would then outrank a longer,
  committed chain. Caught on paper; `Proposal.is_votable` is the rule, and it is a planted bug and
  a model mutant.
- **`(term, ballot)` does not identify a line.** To acknowledge a save after missing some records,
  the replica treated every earlier record with the anchor's term and ballot as committed. Two
  rival closing records each have speculative children in the next term's initial ballot, so a
  discarded record could be stored and acknowledged. Code review against the Promela model and the
  simulator both found it. Adding the closing record's hash to each record fixed it at 34 bytes a
  record; using the replica's previous anchor fixed it at no cost, and was kept.
- **A holder that remembers only its highest proposal** would refuse a valid token after a closing
  record was lost, because the old term then continues. It remembers the set of parents instead.

## Reads

The starting design sent a stock client's read to the holder. With terms, the acceptors alone can
answer: five replies without a pending publication or closing record confirm the published step.
That is one round trip instead of two, and it works while the holder is dead.

## Past terms in an island

The independent check built a fork in the simulator: two acceptors are cut off and replaced, and
three more of that term are later restored, one at a time, into the same island. Each "catches up"
from its stale neighbors, and the five are a quorum of the old term.

| Rule | Three restored | Four restored |
|---|---|---|
| Catch up from a neighbor only with a reachable majority | safe | fork |
| Stand as a candidate only with a reachable majority | stale reads | fork |
| Vote, propose and confirm reads only with a reachable majority | safe | safe |

The last rule is in place. It narrows the hole and does not close it. With five restored, three of
nine runs still failed, because link state briefly shows all sites as reachable, and an island that
holds a majority always failed. The fault model keeps its limit of two. The rule costs the rest of the
current round when half of the sites are gone.
