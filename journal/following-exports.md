# Exports that follow the walk

## Problem

A version is published every few minutes, and `export` fetched one. A serving engine could follow only through a
script of the user's, and llama.cpp could not read the format at all.

## Names in vLLM

| Option | Result |
|---|---|
| One name, reloaded with `load_inplace` | vLLM's tracker reports that the prefix cache then [mixes both adapters](https://github.com/vllm-project/vllm/issues/42125), and that the flag [makes every step reload the adapter](https://github.com/vllm-project/vllm/pull/36373). A running answer would also change version midway |
| One name, unloaded and loaded | The same cache key, and a moment with no model |
| **`parallax@STEP`, as at a node** | An answer has one version, and names it. A client must look up the highest |

The follower compares `/v1/models` with what should be loaded each second, instead of remembering its calls.
That also covers a restart of either side. vLLM itself was not run: the test's server is a mock.

## Leases

A site keeps the eight steps that were last pinned. A follower pins every step, so in eight publications it would
have displaced every analyst's lease. Downloading `latest` needs no lease, but can skip a version. So the download takes `lease=false`.

## Where GGUF is made

The conversion needs the architecture and the head counts, because llama.cpp orders the rows of Llama's query and key differently.
The manifest has neither, and the node process does not load the model. The client could fetch `config.json` from the hub,
which hospitals may not reach. It reads the base GGUF instead, which the user has anyway, and which also shows a wrong shape.

`GGUFReader` took 4.6 to 5.0 s for SmolLM2's 49,152 tokens, and the whole export 10.4 s on busy cores, against 1.8 s for PEFT.
Skipping the arrays takes 0.11 to 0.13 s.

Only architectures with a test against the real server are accepted: on random models of six, 12 greedy tokens and their
log-probabilities agree. With the row order inverted on purpose, the tests of `llama` and `qwen2` failed.

## On real nodes

Three nodes trained SmolLM2-135M-Instruct for 25 steps. llama.cpp b9222 with a float32 base gave the node's 32 greedy tokens
for 10 of 10 prompts, and for none without the adapter.

With the built-in model and a version every 2.5 s, the follower was killed 17 times in 35 s, and one of its two sites once. It delivered all 28
versions in order, 0.2 to 1.5 s after their publication (median 0.5 s). A reader of `latest` never found it incomplete.
