# Checking and naming base models

## Problem

`init` built the model on the meta device and signed it without running it. It accepted a
checkpoint without `lm_head.weight` (each site then drew its own head), `BertForMaskedLM`, and
default targets that crashed six mixture-of-experts architectures or put noise into Gemma 3's
vision tower. Tensor names were module paths of the installed transformers: a Gemma 3 manifest made
under 5.0 failed under 5.27, which removed the container `vision_model`.

## Checks by behavior

A list of supported architectures would be outdated at the next release, so `init` loads the weights
and observes them.

- **Targets.** A forward hook adds a zero scalar to each linear layer's output, and a layer is a
  candidate if its scalar receives a gradient from text. That excludes vision and audio towers, and
  routers that return tuples. Two rules remain structural, because the CPU cannot show them:
  routers and routed experts, and the state-space projections that fused GPU kernels read directly.
- **Causality.** Comparing logits after changing the last token needs a tolerance, because experts
  and bfloat16 change the rounding. The gradient of earlier logits in the last embedding is exactly
  0 in a causal model, so that is used.
- **Completeness** is checked at every load, so a manifest of 0.2.0 with a missing tensor stops.

Loading and all checks took 3 s for pythia-14m and 6 s for SmolLM2-135M on one thread. Besides the
17 architectures in the tests, 42 more (dense, mixture-of-experts, state-space, RWKV) passed the
checks once as small random models, and their batched completions equalled uncached `generate`.

## Names

| Option | Result |
|---|---|
| The checkpoint's own tensor names | Stable, but needs transformers' private renaming tables. Not built |
| Module paths at `init`, matched by structure at each site | Chosen. Needs no new manifest field, so it also repairs manifests of 0.2.0 |

A tensor's candidates have its shape, indices and layer name; the nearest path wins, and a tie is an
error. A release that renames a layer itself still fails, with a message. Manifests that 0.2.0 made
under transformers 5.0.0 and PEFT 0.18.0 for Gemma 3, GPT-NeoX, Qwen2-MoE and DeepSeek-V3 gave the
same three sampled logits under 5.27.1 and 0.22.0.

PEFT 0.22 extends a bare target such as `up_proj` to the fused experts, so exports of such models
name `shared_expert.up_proj`. Multimodal checkpoints are loaded whole, which gives Qwen3.5 the prefix
`model.language_model` of its checkpoint. The first version kept short targets there. Stock PEFT
then attached an untrained adapter to the text-only class with only a warning (logits off by 2.0).
With full paths it refuses that class.

## Served text

- Tokens were decoded after the last four prompt tokens, which could start inside a character. They
  are now decoded after a fixed prefix. A run of byte fallback tokens is held back until it ends,
  because one invalid byte changes the text of the whole run.
- LongRoPE selects its frequencies by the widest row. A completion that can pass the original
  context runs alone, and its cache is recomputed at the threshold.
- Whether padding and chunked prompts are safe is probed when a worker starts. Mamba and RWKV fail
  the padding probe, and are batched by equal length. The wrong guess was that padding explained all
  of Mamba's difference: it also misread the attention mask of a single row in cached steps.

lm-evaluation-harness through the API and through its own transformers and PEFT backend, on
SmolLM2-135M with a random adapter, agreed within 1e-5 on 12 log-likelihoods, and on 3 completions.

## The 4-bit base

bitsandbytes was chosen because transformers and PEFT load it without conversion. Two surprises:

- In evaluation mode on a CPU with AVX-512 BF16, it repacks weights for a kernel without a backward
  pass. A replay then differed, with only a warning. The repacking is now turned off.
- Its import tries to download a kernel from the Hugging Face Hub, and transformers can too. Both are
  turned off, since no manifest pins that code.

Three nodes fine-tuned pythia-14m in 4 bits on the CPU without privacy; held-out loss on synthetic
notes fell by round from 5.60 to 4.16 and 3.52. No GPU was available, so `benchmarks/learning/gpu_memory.py`
has not run; only its training and inference functions have, on the CPU with a small model. The
5.7 GB are 6.98 billion weights at 4.13 bits, and 1.05 billion in the embeddings and the head at 16.

## Lower bounds

Seven bounds were raised. opacus 1.5.0 excludes NumPy 2;
transformers 5.0 needs later huggingface-hub and safetensors; msgspec 0.19 failed the codec's
tests; rich below 14.3 prints an empty line before an error. PEFT 0.17 and typer 0.15 were known to
fail. typer was raised to 0.26 while that empty line was wrongly attributed to it, so an earlier
release may work.
