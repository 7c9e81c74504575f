# Recovery in two signed phases

## Problem

Once three of the seven acceptors have lost their state, no quorum can form. A person must restart
the walk, without a fork and with an honest statement of what may have been lost.

## Options

- One signature on a plan computed from the survivors was rejected without being built. Between the
  survey and the signature, which takes hours with an offline CA, the missing acceptors can return
  and save updates that the plan then discards.
- Two signatures were chosen. The first manifest fences the old generation. The survey runs only
  after a majority has stored it, and the second manifest signs the result. The cost is a second
  trip to the CA.

The command keeps no state of its own. It derives the phase from the manifests, so running it again
continues an interrupted recovery, and signing a request twice returns the same manifest. The
authority signs at most one plan per generation.

## Measurements

Twelve recoveries on real clusters of 8 or 12 sites (built-in model, loopback, shared 32 vCPU AMD
EPYC), with acceptors killed during the walk and then either wiped or left down:

| Acceptors lost | Runs | The plan reported a possible loss |
|---|---|---|
| 3 or 4 | 8 | 0 |
| 5 or 7 | 4 | 4 |

The command took 1.6 to 1.9 s, of which 1 s was the observation period. In the 8 runs that reported
no loss, every acknowledged update was in the final ledger. In one run with a possible loss, the
newest weights were gone, and the walk resumed from the weights of the step before.

## What failed

In 2 of the first 7 runs, every site's ledger lacked the slot before the recovery record. The
recovery had adopted a record that closed a term and was never certified. Nodes waited for that
record's certificate before storing it, and the audit required one. Both now accept such a record
when a recovery record descends from it. None of the twelve later runs had that gap.
