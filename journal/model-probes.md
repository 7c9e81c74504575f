# Probes: proving that a site computes the consortium's model

## Problem

The manifest pinned files, but libraries and the device decide what the files compute. With equal hashes,
transformers 5.10.2 read `2 50 mg tablets` as `250mgtablets` where 5.27.1 kept the spaces, and `doctor` passed.
Clipping replaces a NaN gradient by 0, so a faulty GPU would have sent noise and spent budget unnoticed.

## Options

| Option | Result |
|---|---|
| Require equal library releases | Says nothing about a device, and forces 600 sites to upgrade together. The releases are stored only to name the remedy |
| A hash of the logits | Every other kernel changes the last bits |
| One tolerance per number format | Honest bfloat16 differences were 0.03 nats per token or less for the small random models, 0.06 for SmolLM2-135M and 1.0 for pythia-14m. A constant refuses honest sites of one model, or checks nothing for the others |
| Only a finite gradient | Passes a backward pass that is 10% too small, and the bfloat16 faults below |
| A tolerance measured for each model (chosen) | The authority multiplies the output of every layer by 1 + a uniform error, up to 2^-14 in float32 and 2^-8 otherwise. The tolerance is 4 times the largest mean absolute change in 3 draws |

The float32 error is about 1,000 times that format's rounding. The margin is for other summation orders, and
for routers: an error that flips an expert at some site has then flipped many in the measurement. A factor of 3 left
pythia-14m at 0.54 of its tolerance, which seemed too close with no GPU measured.

The reference runs each row alone. Every other path is compared with it, so the same code lets `init` refuse a release that
computes one path wrongly, and lets a site without pinned probes compare its paths with each other. Stopping such
sites instead would have stopped every existing consortium at the upgrade. The probes take 2 kB of the manifest.

## Honest differences

`benchmarks.learning.probe_tolerances`, one run each, on one Xeon. Probes were pinned with transformers 5.27.1, AVX-512, AMX
and fused attention. The comparisons changed the attention kernel, the instruction set (to AVX2), the release (to 5.0.0), or two of them.
Shares are the largest that any path used.

| Model | Type | Log-probabilities: tolerance in nats, share | Gradient: relative tolerance, share |
|---|---|---|---|
| 17 small random architectures | float32 | 0.0004 to 0.06, 0.001 | 0.05% to 25%, 0.002 |
| | bfloat16 | 0.05 to 0.18, 0.35 | 5% to 227%, 0.27 |
| distilgpt2 | float32 | 0.0065, 0.003 | 0.26%, 0.06 |
| | bfloat16 | 0.59, 0.18 | 29%, 0.18 |
| SmolLM2-135M-Instruct | float32 | 0.0032, 0.002 | 0.31%, 0.015 |
| | bfloat16 | 0.33, 0.18 | 31%, 0.16 |
| pythia-14m | float32 | 0.022, 0.003 | 16%, 0.004 |
| | bfloat16 | 2.2, 0.46 | 375%, 0.37 |
| | nf4, pinned with 5.0.0 | 2.1, 0.36 | 585%, 0.21 |

pythia-14m is so ill-conditioned that in 16 bits only its tokens and a finite gradient are really checked.
**Nothing ran on a GPU,** because none was available. That includes whether bitsandbytes quantizes equally there.

## Faults

| Fault | Difference, as a multiple of the tolerance |
|---|---|
| Llama 4 with attention chunks of 16, transformers 5.10.2 | 740, in packed notes |
| Gemma 3n, transformers 5.0.0, without pinned probes | 630, in a single completion |
| SmolLM2, transformers 5.0.0 | Other tokens. This was unexpected: 5.22.2 and 5.27.1 split whitespace before a digit differently from 5.0.0 and from `tokenizer.json` |
| SmolLM2 in bfloat16, rotary frequencies 20% lower | 0.63 in log-probabilities, 1.68 in the gradient |
| The same with a tenth of the rotary base | 0.43 and 1.13 |
| A small Granite hybrid, transformers 5.0.0, suspected of wrong batches | Passes. Its batched and single completions agreed to 1e-6, so this configuration has no such fault |

The inference worker at first checked no gradient. The two bfloat16 rows showed that it must.

## Wrong guesses

- Rows of 64 tokens took twice the work, and found the two rotary faults no better (1.27 and 1.15). Their packed
  row was also wider than the rows of a site with short notes, which could then fail for memory that it never needs.
- Padding the packed row with token 0 refused an honest Gemma 3n with a gradient that was not finite. That is its pad token, with
  an embedding of 0. A private step pads with text, and so does the probe now.
- Comparing the paths of the built-in model without pinned probes took 26 s at an adapter of 168 MB, with rows of 64. Only test clusters have such
  manifests, so their workers skip it. With the probes of `init` it takes 0.1 s per worker, and a fork server runs them once.
- Passing a `strftime_now` function to the chat template fails, because transformers 5.27 turns it into a string. A macro in front
  of the template now formats the pinned date.

## Differences that are removed instead of tested

| Source | Change |
|---|---|
| Kernels from the Hub, which some imports fetch despite `USE_HUB_KERNELS=0` | The package `kernels` is hidden from the process |
| cuDNN attention, with published wrong results on H100 and B200; TF32 convolutions | Both are off. The cost on a GPU is not measured |
| FP8 and MXFP4 checkpoints, which transformers expands on a CPU but not on a new GPU | Always expanded. Refusing them would have stopped consortia of CPUs. Tested for FP8, with a mocked GPU |
| A floating-point `cumsum` in sampling, whose order varies on CUDA | Sums of 64-bit integers. 16 rows of 49,152 logits take 6.3 ms instead of 5.1 on one core, and 112 instead of 106 with `top_p` (three alternating runs). Sampling on the CPU would have given GPU sites those times |
