# Note identity, the site's withdrawals and erasing in place

## Problem

Store version 2 knew a note by its text and its patient. An audit imported what hospitals export each
night, and every case ended with exit status 0: an amendment was trained beside the text that it
corrected, a document that was entered in error stayed in training, new record numbers doubled the
units and put 175 of 1,000 texts in both splits, and a removed patient returned in a rebuilt
directory. Every import renumbered all notes, and every removal rewrote the file.

## Identity

A note is known by its identifier, and by its text and patient only if it has none.

| Question | Options | Choice |
|---|---|---|
| Scope of an identifier | Per patient cannot show a move. Per site turns two systems' equal numbers into amendments | Per site. If both the text and the patient differ, the import asks, unless other notes of the run show a merge |
| An old export after an amendment | Remembering replaced texts would refuse a correction back to an earlier text | The last import prevails, unless rows have versions |
| An old export after a retraction | The same rule would bring back a wrong note | A retraction stays until a later version |
| One patient, one text, two identifiers | One row would lose the note when either is retracted | Two notes |
| A note moves to another patient | A merge, or a note that was filed wrongly | A merge if the old number is left empty, or is absent while the new one is new. A wrong merge makes one unit of two people, which keeps the guarantee; a missed one does not |
| A merge across the splits | Moving notes would spend one unit's data from both budgets | The notes of the other split are withheld |

Without identifiers, only texts that exactly one other patient has are evidence. A single match cannot
be a merge: the first patient with "No show" would absorb every later one.

A rebuilt directory first inherited only the splits of patients. A test with new record numbers
showed notes crossing, so it now inherits the split of each unique text. The second attempt let
withheld notes decide their patient's split, which moved trained patients to the held-out split.

### Notes that a merge leaves unused

A clean export would use them, so using them was considered again. Every way breaks another promise.

| Option | What it breaks |
|---|---|
| Move them to the patient's split | Their text spends from both budgets, and the model may be scored on what it was trained on |
| Move them only towards the split that has spent more | The bound would hold at the current Rényi order. But the import would need the budget and the manifest, a later change of `epsilon` could reverse the comparison, and notes would cross the split |
| Keep them as a second unit in their own split | One patient is then two units, and spends from both budgets for good |
| Give the patient the split that has more of the notes | Nothing, but it only lessens the loss, and adds a way for a patient to change splits |

So they stay stored and unused. The share follows the number of merges: 0.1% and 0.7% in the simulated
years below, and 1% to 4% in a test with 35 merges among 2,500 notes.

## A changed export

A test as a hospital's operator, with an export whose columns all have local names, found four faults.

| Export | Result | Change |
|---|---|---|
| One more column, or another case of a name | It counted as another table, and the error asked for `--text-column`. With that and `--ignore-other-columns`, notes were stored without their patient or status, with exit status 0 | A table with most of the remembered columns keeps their roles. A named column that is gone is asked about |
| The status `unsigned` | The only answer that kept a draft out was "retracted", which also kept the signed note out | `--draft-status` |
| Times such as `03/10/2026 08:15` | No option could read them | `--version-format` |
| A night without rows | Exit status 1 | No error, except in the first import |

Of 112 variants of that export in CSV and JSON Lines, two were stored differently without a message:
those with decomposed accents. Texts are not normalized, because that would change the digests of stored notes.

## Numbering

Readers need numbers without gaps. Rebuilding them took time in proportion to the store. Now a deleted
row gives its number to the last row, within the split and within the unit, and new rows are numbered
at the end of the transaction, when their unit's split is known. A unit's notes are no longer
consecutive, so their indices are looked up one at a time.

The import decides row by row in Python, with about ten statements for each. Set-based SQL was faster
in version 2, but two changes of one note within a run then need a rule for every pair of changes.

## Erasing

`secure_delete` zeroes freed cells, but SQLite does not promise that it covers the copies that moving
cells between pages leaves. Version 2 therefore ran `VACUUM`. The table of texts is now only appended
to, and a text is overwritten with zeros at its own length, so no cell moves. The cost is that erased
space is not reused. A counter of deletions is committed with them, and a second one follows only
after the write-ahead log is truncated; `data status` shows the difference. A converted store is
rewritten once, because its free pages may hold copies.

## The site's list

| Option | Assessment |
|---|---|
| Refuse a directory that was not prepared with the list | Safe, but stops training for a mistake that the node can correct |
| Filter while reading | Counts and indices would have gaps, and the text would stay |
| The node applies the list to the directory (chosen) | One code path for `remove`, `prepare` and the node |

Each directory has its own key, so the list needs values that do not depend on one. A store's digest of
an identifier is now the encrypted hash, which the key converts both ways. The withdrawals of version 2
are one-way digests. They are listed with their key, which suffices for an import but not for a
directory that already exists under another key; the node refuses that one.

## Measurements

2,000,000 notes of 1,500 bytes with 200,000 patients and note identifiers, from CSV. One run each, on
a machine that other jobs loaded heavily.

| Operation | Version 2 | Version 3 |
|---|---|---|
| First import | 96 s, 308 MB | 207 s, 263 MB |
| Remove one patient | 29 s, 1,040 MB | 0.5 s, 62 MB |
| Convert from version 2 | | 39 s, 264 MB |
| First removal after that, with the rewrite | | 20 s, 93 MB |

The first import is slower by two more indices and the lookups of each row. A profile showed no single
large item: SQLite took a third, in ten statements. Three changes followed, timed one after the other
on 200,000 notes, in single runs that vary by a tenth:

| Change | CPU seconds |
|---|---|
| None | 25.7 |
| One statement instead of four shows that a record matches nothing | 20.7 |
| Cache the patients, and list the named patients and pending notes without a statement per row | 20.9, so no measurable gain by itself |
| Build the two indices on numbers after a bulk import | Numbering fell from 3.2 to 1.3 |

Alternating runs on 2,000,000 notes, with the machine loaded to four times its cores:

| Import | Seconds |
|---|---|
| Version 2, which ignores the status column | 128, 131, 109 |
| Version 3 before | 284, 238, 270 |
| Version 3 after | 204, 186, 175 |

The remaining factor of 1.45 is spread over the interpreter (40%), SQLite's searches in the indices on
random digests (28%), the CSV parser and hashing. Building those indices at the end would need an import
without lookups, and real exports repeat a text within their first rows.

A simulated year has 365 exports of 1,000 new notes, with amendments, retractions, merges and a weekly
withdrawal. Times include about 0.5 s for the command's start.

| History | First 30 nights, median | Last 30 | Most memory in a night | Removal, median |
|---|---|---|---|---|
| 20,000 notes | 0.86 s | 1.09 s | 104 MB | 0.53 s |
| 2,000,000 notes | 1.25 s | 1.17 s | 177 MB | 0.56 s |

With both histories, the stored notes and units equal those of one clean export. Merges across the
splits withhold 2,718 of 376,558 notes and 3,128 of 2,357,207,
which a clean import would use. Another 25 seeds of 25
nights, with notes of up to 40 kB, also gave equal stores and left no replaced text in any file.

The first simulation drew merged patients in proportion to their notes. One patient then grew to a
fifth of the store, and a night had 368,690 rows. Merges are now drawn uniformly.
