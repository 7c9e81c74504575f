# Imports that are certain or store nothing

## Problem

Files as hospitals export them were misread with exit status 0. Two stray quotes in a tab-separated
file put 890 record numbers into one note. A title `Format,Text` was taken for the header, and patient
names became notes. An earlier check with 130 machine-made variants had found none of this, because
each variant changes one thing and none of them had two valid readings.

## Decisions

- **One transaction.** Committing in batches let a file fail after its first rows were stored. The
  first import uses a rollback journal, so it writes each page once; later ones use the write-ahead log.
- **Two kinds of bad row.** `NULL` or a superseded document is certain, and is only reported. A wrong
  field count suggests that the neighboring rows are misread too, and fails the run.
- **Ambiguity is refused, not resolved.** Reading a tab-separated file without quoting by default
  would cut the quoted notes of a spreadsheet's export. The reader checks whether the lines inside a
  quoted field look like rows: the same number of separators, and an identifier in the same column.
- **The encoding is never guessed.** With `--encoding`, a file that is valid UTF-8 and not ASCII is
  refused.

## What failed

- The first quoting check looked only at a record's later lines. The last line of a record always has
  the columns after the note, so it refused 8 of 15 correctly quoted random tables. Requiring the
  first line to look like a row too left 14 refusals among 750 correctly quoted tables, whose notes
  consist mostly of separators, quotes and line breaks. None of 1,500 tables was misread.
- The first reader of `{"data": [...]}` accepted any list of objects. It would have stored the `text`
  of each annotation in `entities` as a note. Only known list names are read.
- Among 209 machine-made variants of note files and a site list, one was misread: full-width digits
  made a second patient. Identifiers are now normalized with NFKC.
- Inserting a batch as one `VALUES` list through a temporary table gained nothing over `executemany`:
  2.65, 2.80 and 3.57 s against 2.46, 3.33 and 2.91 s for 200,000 notes, alternately on a busy machine.

## Cost

2,000,000 notes of 1,500 bytes into a new store, 0.2.0 and this design alternately, in seconds:

| Source | 0.2.0 | Now |
|---|---|---|
| JSON Lines | 67.6, 61.3, 66.3 | 84.0, 83.7, 77.8 |
| CSV | 75.8, 79.5, 71.6 | 98.0, 101.3, 93.4 |
| Parquet | 57.2, 54.4, 56.9 | 68.9, 73.0, 71.1 |

The medians are 25 to 29% slower. A row now has a second unique index, a keyed digest and the content
checks, and a profile shows no single large item. Parsing in several processes would be the next step;
it was not built, because a site imports its whole history once.

## What stays undetectable

In a table with one column, a stray pair of quotes is valid CSV with no other column to contradict it.
A patient column with an unusual name is not recognized; the report counts the notes without a patient.
