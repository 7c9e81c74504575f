# The notes store and the data order

This entry describes store version 1. [stable-split.md](stable-split.md) replaces its split,
[certain-imports.md](certain-imports.md) its batches, and [note-identity.md](note-identity.md) its
duplicates.

## Problem

A site has up to 2,000,000 notes, in whatever format its records system exports. A visit must start
in constant time, a crash must not repeat or skip data, and notes are added while the node runs.

## Options

Only the chosen option was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
|---|---|
| Byte offsets into the user's own files | No copy, but gzip and Parquet have no cheap random access, and an edited file silently shifts every note |
| A text file, an offset file and a commit marker | Fast, but crash recovery, locking and a duplicate index would all be our code |
| Arrow shards | Memory-mapped, but puts pyarrow in every worker and still needs a duplicate index |
| SQLite in WAL mode (chosen) | Transactions, a reader beside a writer and a unique index, all in the standard library |

With SQLite, 2,000,000 notes of 1,500 bytes took 65 to 85 s and at most 328 MB, and a random read
took 28 to 38 µs. A visit reads at most a few hundred notes, so nothing was tuned further. The store
is 10% larger than the text.

## Decisions

- **Duplicates are found by note, not by file.** A file hash would miss overlapping exports and
  would need separate resume logic. A digest per note covers both, and keeps a held-out note out of
  the training split. The cost: identical boilerplate notes count once.
- **The split is assigned by count, not by hash.** With a hash, a 50-note trial corpus has no
  held-out note 36% of the time (0.98^50).
- **The order is a Feistel permutation of the data position.** It needs no table and no stored
  cursor. An append changes the permutation, so some notes recur early. Avoiding that needs the data
  position at each append, which only the token knows.
- **Text is a BLOB.** Python's sqlite3 module quotes an undecodable TEXT value in its exception.
- **Errors never list column names**, although that would help: in a CSV file without a header, the
  first row is a note.
- **A gzip file is decompressed twice.** The first version streamed it once, but the checksum is at
  the end, so corrupt notes could reach the append-only store before the error.

## Input variants

130 machine-made variants of a CSV, a JSON Lines and a text sample were imported: separators, title
rows, line endings, scripts and so on. None was misread. Non-breaking and trailing spaces inside a
note are kept, as they are content.

The first release reported the lines of a `.json` array as bad rows. Arrays are now decoded one item
at a time with `json.JSONDecoder.raw_decode`, which shares the encodings and the size limit of the
other readers. An 829 MB array of 400,000 notes on one line took 16 s and 241 MB of memory.
