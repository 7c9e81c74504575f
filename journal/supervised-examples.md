# Finding the answer's tokens in a chat template

## Problem

The loss must cover an example's answers only, and its prompt must have the tokens that serving
builds. Templates are arbitrary Jinja programs that trim text, add a default system message, or
rewrite earlier turns.

## Options

| Option | Outcome |
|---|---|
| The `{% generation %}` markers of transformers | Rejected: a template without them marks nothing |
| Tokenize the template's pieces and the contents separately | Rejected: tokens at the joints differ from serving's |
| Character offsets | Rejected: not every tokenizer backend has them |
| **The common prefix of the tokens with and without the answer** | Chosen: it calls the function that serving calls |

The choice tokenizes a prompt twice, so a private step reserves twice the reading time.

## Decisions

- **Strings go through the template too.** TRL joins a string `prompt` and `completion` without one.
  Analysts query an instruction model through its chat endpoint, so that is the form to train.
- **A long prompt loses its middle.** Cutting the end, as for plain text, would remove the answer,
  and cutting the start would remove the system message.
- **No example fails.** An error would stop a site without privacy at the same data position for
  ever, and under privacy it would show that the unit was sampled. Special tokens are escaped, and an
  example that the template rejects becomes one exchange.

## Second design: the served prompt, then the answer

An audit of 0.3.0 found a stop token after cut answers, earlier answers without a loss under Qwen3's
template, an end-of-turn token that did not stop serving, and empty answers after a prompt that ends
in a space. One cause: the row was the template's rendering of the *finished* conversation, and the
common prefix only hoped that the served prompt was its start. This replaces the choice above, and
"No example fails".

A survey of the 220 templates in TRL 1.21.1 showed how often that hope fails. In 30, the served prompt
is not even a text prefix of the finished exchange: it opens a reasoning block that the exchange lacks.
GLM's end a turn only with the next `<|user|>`. Six multimodal ones render string content as nothing,
so the user's message vanished in serving too. Llama 3's prompt ends in two line breaks, which
SmolLM2's tokenizer splits differently before a letter.

| Option | Outcome |
|---|---|
| Keep the common prefix, and refuse rows where it is not the whole prompt | Not built: it refuses every row of those 30 templates |
| Substitute TRL's `_training` variants | Not built: the model's own template is what exports are served with, and several variants have the same mismatch |
| Serve a prompt that runs up to the answer's text | Not built: it would hide the empty reasoning block, but differ from stock `apply_chat_template` |
| **Served prompt + opening + answer + closing, found once with placeholders** | Chosen: the prompt is equal and the answer whole by construction |

`benchmarks.learning.chat_templates` gives each template an `eos_token` that it does not end turns
with, which is the hard case and inflates the first line:

| Templates in which | 0.3.0 | Now |
|---|---|---|
| generation stops elsewhere | 175 | 0 |
| a prompt differs from the served one | 52 | 0 |
| an answer has no loss | 28 | 0 |
| an answer is not whole | 10 | 0 |
| serving refuses a system message that training accepted | 6 | 0 |
| anything fails | 209 | 0 |

The first run had 5 failures, in the case of a long prompt and a 400-token answer. Those templates
have a long default system message, so the answer was refused, as designed, in a row of 1,024 tokens.
That case now has 2,048.

- **The joint.** Encoding the answer alone adds a space with SentencePiece. It is encoded after the
  prompt's end, or after a character that it does not merge with. With prompts that end in a space,
  pythia-14m after 150 steps gave 8 of 8 exact answers; 0.3.0 gave 0, two of them empty.
- **One answer a row, if they cannot share it.** Marking whichever earlier answers are a prefix of a
  drawn one would train the first answer most often.
- **A prompt is still shortened, and counted.** Refusing would drop most clinical notes at 256 tokens.
  It is cut in the messages' text, not in tokens, so the template's own tokens stay.
- **An untrainable answer is an empty row**, not an error, for the reasons above. `doctor` counts them,
  because `data prepare` does not know the model, and a count from a private step would be a release.
- **Time.** A wrong guess was that one long prompt is still the slowest example. It takes 1.7 ms, and 32
  messages with the same characters 3.1 ms, so `list_slowest_examples` gives both to the sampler.

Three real local nodes trained SmolLM2-135M-Instruct without privacy on two-turn conversations about
four diagnoses, half of them with a wrong first answer of weight 0. One run had the model's own
template (26 visits), and one had Qwen3's with an `eos_token` that ends no turn (27 visits). In both,
24 of 24 served answers were right, stopped by themselves, and equaled stock PEFT's on the export.

## The benchmark

docs/supervised.md has the figures. The first version had only labels and plain notes. After 4 private
visits the median chat answer had fallen from 37 words to 2.5, so the base model's own conversations
were added to the data. They help without privacy, but chat still swings between versions.

The private walk did not learn the task in 28 visits. A guess is that each step overshoots on its
site's most frequent label, which is most of the clipped gradient. A batch of 64 at a rate of 0.002
instead of 0.005 was also at chance after 28 visits, so this is unconfirmed. A walk without privacy
takes four steps a visit and needed over 100 steps, so the private runs may simply be too short.

Seven nodes of this model on one 8-core machine could not keep the 30 s deadline and filled its 32 GB,
which is why the benchmark has a mode with one process.

## The benchmark with privacy, release 0.3.0

One run of SmolLM2-135M-Instruct in one process, at the default settings. Chance is 25%, and chat counts
right answers to 12 unrelated questions.

| Visits | Examples read | Accuracy | Chat | Median words in an answer |
|---|---|---|---|---|
| 7 | 1,790 | 25% | 7 | 1 |
| 21 | 5,369 | 27% | 9 | 10 |
| 28 | 7,158 | 25% | 7 | 6 |

After 28 visits the model still gave nearly every definition the label of the last site that it visited.
The conclusion that private training cannot learn the task was wrong: a separate, longer run of the same
release reached 93% on a labelling task in 503 visits.
