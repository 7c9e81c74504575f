# Which adapters can be imported

## Problem

0.3.0 refused three PEFT options and ignored all others. PiSSA, OLoRA and aLoRA adapters, and one for
another base model, passed as plain LoRA: an audit measured a loss of 11.1 where PEFT had 5.3. One
weight of 1e6 made the 16-bit grid so coarse that all others became zero.

## Options

| Option | Outcome |
|---|---|
| A longer denylist | Rejected: PEFT 0.22 has over 40 options, and each release adds some |
| Compare logits with PEFT's at import | Rejected: it needs the model on each machine that runs `import` |
| Convert PiSSA and OLoRA | Rejected: it needs the base weights and twice the rank, and PEFT does it already |
| **An allowlist; any other option must be null, false or empty** | Chosen. A later PEFT option with another default is refused by name, which is the safe error |

rsLoRA and another `lora_alpha` only scale factor B, so they are converted. The test compares logits
with stock PEFT's.

A name does not identify a base model: two sites keep one model in two directories, and two models can
share a directory name. An export therefore carries the file hashes. They are in a file of their own,
because PEFT warns about unknown keys in its configuration.

## The grid

Refusing by each tensor's relative error would refuse a healthy adapter with one barely trained layer.
The step is instead at most 1/64 of the median magnitude of the smaller factor, with 32-bit integers
where 16 are too few. An outlier of 1e3 among weights of 0.05 is kept with an error below 5e-4. One of
1e6 would need more than 2^24 steps, and is refused with its tensor's name.
