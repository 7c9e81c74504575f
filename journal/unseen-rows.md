# Rows are counted where versions do not order them

This extends `doubtful-versions.md`.

## Problem

Eight earlier fixes of the merge rule had caused regressions, which others found by importing random feeds with two commits. The property tests had no return to an earlier text,
no overlapping export and no source without versions, and checked only that no retracted text was in use.

`python -m benchmarks.learning.compare_merges OLD/bin/python NEW/bin/python` now makes that comparison. A feed has five nights of one note, as a log or a table, of one night, two or all.
It has times, dates, counters or no versions, and may have future and missing ones, repeated exports, a new record number and a replaced directory. Questions get true or random answers.
The tool counts wrong results against the model, and groups the first difference of each feed with its shortest examples.

Most wrong results had one cause: the rule could not tell a new row from a repeated one, and discarded both.

## Decision

`merge/unseen_rows.py` counts a note's rows in the table `marks`, if one of its versions is missing, in the future, or tied with a retraction. Other notes store nothing more, and the format stays 5.
A row beyond those counts is *unseen*. After the rule has run, an unseen text returns to the candidates unless a trusted version supersedes it, and an unseen undated retraction is a further one.
The existing questions follow. Without counts, as after 0.6.0, a row with a former text is a repetition.

| Subject | Rejected or failed | Chosen |
|---|---|---|
| The extent | A new rule for everything: labels, file names, two sources and old stores are outside the model | It only adds candidates, and only for one source with identifiers |
| How long a row without a version counts | For ever: a return to a text then equals its first row | While each export of the note has it. `keep-stored` makes it permanent |
| Two new texts that only a future or missing version orders | The refusal that has no answer: a log with one wrong date could never be imported | A question of its own, which `use-new` answers with the former presumption |
| Which text `use-new` takes | The unseen one. That turned three refusals in 6,000 feeds into wrong texts, when omitted rows returned | As before |
| A retraction that returns after an export without it | Always asking stops a weekly full log beside nightly changes | It asks, unless the run also has every earlier row and a former text |
| What identifies a row | With its patient, a merge that rewrites a log makes each row unseen | Text, action and version |
| A dated row from before the counting | Unseen, so an old export asked once the note had a future date | The note remembers its last trusted version |

## Results

Seeds 30,000 to 44,999 with true answers, merged without the readers. None of them had been used to choose the rule. The figures are feeds by their first wrong result, before and after.

| Versions | Feeds | Retracted text in use | Replaced text in use | Note missing | Questions |
|---|---|---|---|---|---|
| True times or counters | 1,873 | 0, 0 | 0, 0 | 0, 0 | 0, 2 |
| True dates | 605 | 3, 0 | 4, 1 | 14, 14 | 738, 749 |
| 12% future, 15% missing | 7,573 | 23, 4 | 879, 255 | 524, 252 | 7,845, 10,004 |
| None | 4,949 | 91, 27 | 106, 57 | 565, 375 | 10,602, 11,215 |

The first difference was never a correct result that became wrong. In one feed, a dropped note became a retracted text: its operator imported only the latest row, which had no version and a former text.
The two questions with true times are the cost of `bugs/replacing-directory-drops-a-doubtful-retraction.md`.

**Cost.** 636 feeds whose presumed order was right now ask, against 1,204 in which a question replaces a wrong result. Apart from those two, each has a missing or future version or an earlier answer, or reinserts a note without a version.

A modeled year without versions asked 2 and 3 times for two seeds, as with 0.6.0, and ended equal to a clean export.
`compare_importers` with 200,000 CSV notes, alternately on a machine with a load near 45, at `20eb9e2a`. Seconds:

| | 0.6.0 | New |
|---|---|---|
| First import | 16.3, 17.0, 16.2 | 14.5, 15.4, 16.7 |
| Night | 1.9, 1.6, 1.8 | 1.8, 1.6, 1.8 |
| Full export again | 12.2, 12.9, 14.3 | 14.1, 14.5, 14.6 |

## What stays

Each has an expected failure in `tests/notes/test_unseen_rows.py` or `test_kept_retractions.py`.

| Case | The same files also stand for |
|---|---|
| A further retraction, or a return to a text, in an export that has the same rows as the previous one or a part of them | A repeated or overlapping export. Only the order of the rows differs, which has no meaning |
| An amendment without a version, before its note is stored with one | The ordinary night of a system that sets the version at the first change |
| `keep` takes a correction, and drops its amendment with a future date | A log in which the text with the future date precedes the retraction. The run has asked, and takes the text that cannot be retracted |

Most missing notes are no bug by the manual: a former text that is reinserted without a later version equals an old export, and stays erased until `--restore-withdrawn`.
Without overlap, returning texts or rows out of order, no feed had a retracted text in use, which `tests/notes/test_random_feeds.py` asserts.

The other open cases of the importer were reviewed without a new attempt. Their entries show two histories with equal files:
`bugs/snapshot-cut-between-rows.md`, `bugs/removal-missed-a-reissued-only-note.md`, `removals-after-a-rollback.md`, and the changed number in `doubtful-versions.md`.
