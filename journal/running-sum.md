# A running sum at the acceptors

## Problem

On 600 real nodes [a sum of diffs took 194 ms](where-the-time-goes.md#the-acceptors), and a cohort waited for it.

## Decision

While sites wait, an acceptor adds the logged diffs to one array in batches of four, and verifies the result only when a cohort is due.
