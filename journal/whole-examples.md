# An example is used whole or not at all

## Problem

A prompt that exceeded the row lost its oldest exchanges and then its middle, and its answer was still trained. At the default
of 256 tokens, that applied to 249 of 300 notes of about 1,300 tokens. The model learned to state findings that its prompt no longer
contained, and evaluation scored the same shortened prompts, so no figure showed it.

## Options

None was compared by training: each of the first three gives wrong rows by construction, or is impossible.

| Option | Result |
|---|---|
| Cut only the oldest exchanges of a conversation | The note is usually the first message, and the questions follow it |
| Split a note into windows with the same answer | Most windows lack the evidence |
| Choose the row's length from the notes | The shapes of a private step would reveal them |
| Raise the default length | Plain notes fill every row, so each private step would take that much longer |
| Leave the answer out, and say which length admits it (chosen) | Removes about 90 lines, and tokenizes each example once instead of up to four times |

Each answer of a conversation is judged alone, because its row is exactly the prompt that serving builds for it.

The fixed limit of 33 messages existed to bound a private step's reading time. It would now have excluded conversations
at any length, so it grows with `training.sequence_length`, and the reserved time is measured with it.

## Where the count appears

The exact count is a query on the notes, so it is in `doctor` and the local evaluation, which only the site's operators see.
Analysts can read the status. With privacy it therefore has only the refusal that follows from the noisy length survey. A row that
is left out is empty, like an unreadable one, so the sensitivity and the shapes of a step are unchanged.

Without privacy, failing a visit whose rows are all empty looked attractive. The data position advances only with a saved visit, so the
site would have met the same rows forever. The status shows the share instead.

## Cost

A visit of 0.5.0 that shortened a prompt no longer replays. A site whose examples are mostly too long stops private training until the length is raised.
