# Source contracts and stateless readers

## Problem

The readers of 0.5.0 decided which system had written a file by comparing its header with earlier ones,
and ordered FHIR histories by the position of entries and the names of files. Most of the importer's
expected failures were two different true histories with equal bytes, so no further rule could end them.
The FHIR reader had grown to 1,663 lines and read a run's files up to three times.

## Decision

A source's first run stores a contract, and later runs are compared with it. A reader sees the contract and
the options, never the store, and yields changes with version intervals. What depends on several rows is
staged in temporary SQLite and decided after the last file: the lines of a note, a subject's record number,
two spellings of one number, and rows that lack a value which others have. The order of files therefore
cannot change an accepted result.

An option that only adds to a contract is accepted in any run. One that contradicts it needs
`--replace-answers`, because the likelier cause is a second system. `--ignore-other-columns` acts only while a
contract is open; left in a nightly job, it used to hide a renamed status.

## Options tried

| Question | Rejected | Chosen |
|---|---|---|
| A draft line in a signed note | Skip the whole note. It was built, and left a signed correction unapplied while an addendum was unsigned | Store the final lines. A stored line that becomes a draft is absent until it is signed; 0.5.0 kept it, by comparing with the store |
| `use: old` | A permanent link. A history with an undone merge then gave two patients one unit | Part of the Patient's version. If a later one drops it, the two numbers are a question |
| `replaces` | A deletion at the successor's time, which any later edit of the target would silently undo. A permanent one would lose the target of a revoked successor | An interval from the successor's time on, so a later version asks. Without any version it is permanent |
| An undeclared version `1.10` | A decimal, which is wrong for dotted versions; or a refusal, which is a new question for most such sources | The interval from 1.10 to 2, which conflicts only with a version of the same note |
| A column with a default name and no role | Ignore it whenever the run declares some column. A table that gained `line` and a status then stored its first line as the note | Ignore it only if its own role has another column |
| A missing final line break | Always refuse, which rejects every `"\n".join` exporter | The source's first file decides |
| A JSON field that never occurs beside the status | Compare its values with the declared statuses, as 0.5.0 did; `removed: yes` passed | It must be ignored by name |
| The id of a posted document | Trust it until two texts collide, which needs the store | Declared once, unless it is the entry's UUID |

One omission was found only by the old tests: the first rewrite read a contained Patient's `link` but not its
old identifiers, so a withdrawn patient returned under a new number.

## What became weaker

0.5.0 refused some inputs on evidence that was often, but not always, there. These are now preconditions:
a second server without URLs, a second system whose JSON has a subset of the fields, an export of only a
note's first line (the share of shortened notes still guards ten or more), and a truncated last cell in a source that
never ends in a line break.

## Ordinary exports

288 generated variants of six sample files (separators, titles, encodings, number and date forms) had the same outcome
under 0.5.0 and under contracts as a first import. As a second import, of 69 variants of one table, one with unchanged
content is newly refused: the file without a final line break. Those that change a text without its version, or move one
note to another number, now ask.

A modeled year had 5,000 notes, then 50 a night with amendments, retractions and changed numbers, and one removal a week.
Every run ended equal to one clean export.

| Questions in two years, with seeds 1 and 2 | Imports | Removals |
|---|---|---|
| 0.5.0 | 0, 1 | 0, 1 |
| Contracts | 2, 3 | 0, 0 |
| Contracts, without removals | 0, 0 | |
| Contracts, `--moved-notes merge` in the first run | 0, 0 | 0, 0 |

The new questions arise only with removed patients, where 0.5.0 erased the other number's notes on a guess.

## Speed

Reading alone costs about 45 µs for a CSV note of 1,500 bytes with a version, and 40 µs for a FHIR document, on a loaded machine.
For CSV, decoding takes 4 µs and `csv.reader` 11. The rest is spread over some forty calls, of which parsing the time is the largest, at 4 µs.

| Change | Gain |
|---|---|
| Count a record's separators once before the quoting check looks at its lines | About 1 s of 11 for 200,000 notes of 23 lines; one run each |
| `str.split` for lines, integer arithmetic for times, and cheap tests before three regular expressions | Together about 5 µs of 50; not measured singly |
| Disable the garbage collector | 23.2 s against 22.9 s for the whole import; not kept |

A reader in a second process was not built. It gains nothing on one core, and note text would pass through a pipe.
