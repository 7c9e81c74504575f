# The gradient of fused attention on a CPU

## Problem

The model probes refused pythia-14m: its private gradient for packed notes differed by 15% to 63% from that of separate rows.
The first reaction was to admit such models, and to blame packing. A comparison with float64 showed that plain rows are as wrong,
from some width between 32 and 66 tokens, which the plain probes do not reach. Every earlier release trained with this kernel.

## Cause

The model's attention scores reach 75,000, because all keys share a large component. The fused backward pass computes the scores again.
If it rounds them otherwise than the forward pass did, the gradients of a row's scores no longer sum to 0, and that component multiplies
the remainder. That a scale of 1 removes the error suggests that the two passes apply the scale at different points; the kernel was not read.

## Options

Relative error of the gradient of all `query_key_value` weights against float64, torch 2.13, one text:

| Attention | 32 tokens | 66 | 66, packed | 256 | 256, packed |
|---|---|---|---|---|---|
| Fused, as before | 0.11% | 44% | 17% | 68% | 33% |
| Unfused, with quadratic memory | 0.05% | 0.05% | 0.07% | 0.04% | 0.07% |
| **Fused, with the queries scaled first** | 0.06% | 0.11% | 0.15% | 0.10% | 0.05% |
| Fused, with the first key subtracted from all | 0.004% | 0.007% | 0.005% | 0.005% | 0.005% |

Subtracting a key is the most accurate, but makes the rounding of a packed note depend on the first note of its row.
Scaling first costs one multiplication of the queries. With it, 12 choices of targets and rank use at most 0.01 of the original
tolerance of the probes, so the looser one was withdrawn.

It applies only while autograd records, so answers are unchanged. The built-in model is left alone, so that its stored ledgers replay.
The learning figures for pythia-14m in this journal were measured with the inaccurate gradient, and its effect on them is unknown.
