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

## Asking instead of guessing

A second audit found what the rules above could not see: a patient column named `EMPI_ID`, parts
numbered by `BLOB_SEQ_NUM`, and a title `Format,Text,Rows` above a header without a known name. All
three have columns that the reader ignored. Longer lists of names would fail at the next hospital, so
four patterns that matched hundreds of names became seven names, and any other column stops the run
until someone explains it.

- **The answer is stored for the set of column names,** not for each name. Otherwise one
  `--patient-column ''` would make every later export's `mrn` meaningless.
- **A table with fewer columns reuses an answer,** because JSON objects omit fields. The first version
  also reused it when the missing column was the patient; it now records the columns that had a role.
- **A quoted line break in a table of one column is asked about,** unless every row is quoted. No other
  column can contradict a stray pair of quotes.
- **A row that cannot be parsed now fails the run.** Among 151 machine-made variants of a CSV file, JSON
  Lines and a Bundle with statuses and versions, five lost a row with exit status 0: a trailing comma in
  a line, and four spellings of a FHIR status. Such a row could be a retraction. Versions in a local
  date format are refused, because the order of day and month is not known.

## What stays undetectable

Two exports without patients that reuse one note identifier look like an amendment. A patient whose
record number changes is not recognized if no stored note arrives under the new number.
