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
