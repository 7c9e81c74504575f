# The accountant, and each site's plan

## Problem

0.2.0 gave every site a noise multiplier of 0.8. A 2,000,000-note site could never spend more than a
fraction of its budget, and at epsilon 1 no site could afford one step. Once sites derive their own
parameters, these adapt to the data and to the budget that is left, and taking the best Rényi order
afterwards, as Opacus's accountant does, is no longer a proven bound.

## A filter at one order

The order is a function of (epsilon, delta). For the defaults, order 5 leaves unsampled releases the
most (a limit over order of 0.92, against 0.84 at order 4), but a sampled release with little noise
has a term of exp(order² / 2σ²), which favors the lower order. The rule takes the lowest order within
10% of the best.

The order is an integer, so the divergence is a short binomial sum. It is written out here and tested
against Opacus, whose import would have added torch to `consortium set`. A plan takes 0.4 ms.

Storing the order in the budget file was the first design. After `epsilon` is lowered from 8 to 2,
order 4 has no budget at all, because its conversion alone costs 4.6. The file already lists mechanisms
instead of costs, so any order can count them again, and its format did not have to change.

The price is in the report: one step shows epsilon 4.6 where the best order would say about 2. The
share of the budget is reported beside it.

## Batch

For a given cost, the signal rises with the sample rate only until the noise has to rise with it. A
site of 1,000 notes had a signal of 81 from a batch of 129, and can never pass 97. The plan stops at
80% of that limit, which for the defaults is a noise multiplier of 1.2 to 1.5.

## Spending over time

Large sites are limited by their batch and small ones by their budget. Signal at a site's first and
last visit, for 1,000 planned visits:

| Visit n may spend | 1,000 notes | 20,000 notes | Spent after 10 visits |
|---|---|---|---|
| 1 / sqrt(n + 10) | 81, 26 | 393, 328 | 5% |
| 1 / (n + 10) | 149, 15 | 415, 269 | 15% |

A small site's total information is the same in both, and the second delivers it while the rate is
high and in runs that end early. A 20,000-note site keeps a full step to its last visit. The allowance
is a function of the share that is spent, so migrated files, lost visits and surveys need no counter.

A lost file used to be charged one fixed step per committed step. It now replays the plan, in runs
that grow by a tenth, and overcharges by under 5%.
