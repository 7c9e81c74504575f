# Structured output

## Problem

Extraction to JSON is the typical task, and `response_format` got 400. So did the parameter with which clients turn reasoning off.

## Library

llguidance was the only one tried. It has no dependency, builds masks lazily instead of compiling each schema against the
vocabulary, bounds its own work, and reports keywords that it cannot enforce. With SmolLM2's 49,152 tokens, measured once each:

| Input | Time | Outcome |
|---|---|---|
| The vocabulary, once per worker | 0.57 s | |
| An object with two fields | 2 ms | |
| An enum of 7,000 codes, 62 kB | 40 ms | Accepted |
| 2,000 properties, 57 kB | 0.66 s | Accepted. The slowest found, which sets the limit of 64 KiB |
| 30 nested alternatives, 2^30 combinations | 30 ms | Refused |
| A chain of 2,000 `$ref` | 36 ms | Accepted |

On a real node with SmolLM2-135M-Instruct, 22 tokens took 2.69 to 2.76 s with a schema and 2.65 to 2.78 s without. Refusals took
13 to 32 ms. The OpenAI client's `parse` and LangChain 1.8's `with_structured_output` worked, the latter by hand only.

## Choices

- The schema is compiled in the worker, not the node, although a refusal then waits for the worker's current step.
  A crash in native code must not stop a process that votes. The time is charged to the key, like tokenization.
- Whitespace is one optional space after a comma or colon. Free whitespace has no bound.
- Some schemas fail only in the middle of a text. An exception there would have failed the whole batch, with other keys' rows, so a completion carries its own error.
- Bans such as `no_repeat_ngram_size` could exclude every allowed token, so they are off under a schema.
- Only the two names of the reasoning switch pass to the template. Arbitrary `chat_template_kwargs` would include `chat_template` itself.
  No pretrained reasoning model was available, so the switch is tested on templates written for the test.

## Validating the finished text

The first design trusted the grammar. Sampling at temperature 2 then showed five ways past it: 29 February of a common year, second 60,
`\"` under `[^"]`, a repeated key under `minProperties`, and bounds beyond 2^53. Refusing each keyword would have refused dates and
int64 bounds, and left the sixth way open. So every finished text is now validated by a second implementation.

| Option | Result |
|---|---|
| `jsonschema` | Not run. It matches patterns with Python's `re`, which backtracks and lacks `\p{L}`, inside the worker that all keys share |
| **`jsonschema-rs`** | No dependency, a linear-time regex engine, and exact numbers. 0.06 ms to compile five fields and 0.09 ms to check them; 1.8 and 0.4 ms for 500 |
| Generate again after a violation | A stream has sent its text, and greedy decoding would repeat it |
| Forbid the token that closes a repeated key | The model would write a misspelled key instead, which looks like a right answer |

A refusal is right but unhelpful, and dates are common in extraction. Dates and times therefore also get an exact pattern in the grammar.
That raised the compilation of 500 `date-time` fields from 0.08 to 0.20 s.

Two surprises: by default the library reads any file or URL that a `$ref` names, so it gets a retriever that refuses. And it checks the schema
against its draft, which refused `"description": null` and the earlier drafts' forms that llguidance accepts. It now tries the drafts in turn.
