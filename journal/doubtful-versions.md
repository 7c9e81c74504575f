# Doubtful versions ask, and withhold their note

This extends `merge-rule.md` and `source-contracts.md`.

## Problem

The merge ordered any two versions of one type. Real exports have local times, a repeated hour, dates with the day and the month
exchanged, and the counters of two systems. Each let a note outlive its retraction with exit status 0. But a question on an ordinary
night stops a hospital's nightly job, so the rule may not simply distrust every version.

## Decision

`_may_be_reversed` in `merge/rule.py` leaves two changes unordered if their versions may be wrong, and the existing questions follow.
It uses three facts that 0.6.0 ignored: the source of each head, the import's clock, and which change arrived first.
A refused run then withholds the stored note in a second transaction. The state is in four optional tables, so the format stays 5,
and 0.6.0 still opens the directory; a withheld note stays withheld there.

## Options

| Subject | Rejected or failed | Chosen |
|---|---|---|
| A time without a zone | Widening it by 26 hours: every feed that deletes and inserts a note would ask. The machine's zone is often not the export's | Within one export, only an hour that some zone repeats is in doubt |
| A date in the future | Refusing the night: one typing error would stop all other notes, and a local time with `Z` is in the future every night | It is stored and marked, and orders nothing against a retraction |
| Two dates in the future | Ordering them, as one wrong clock would allow. 7 of 400 random histories then lost a change | They ask too |
| A retraction that arrives after a later version | Always asking is the only rule that sees every wrong date in the past, but then the result depends on the order of the exports | It asks within the error that the source can have, or if it quotes the stored text. A repeated one is recognized by a mark |
| The zone of each version | A flag in the version changes its bytes, so no stored head would equal its repeated row | One property of the source. Dates do not count: the first attempt made a FHIR source with one date "mixed" |
| A tie with a deletion | Always asking stops every feed with dates, where a note is signed and retracted on one day | It asks only if the note had another version for the deletion to mean |
| Withholding | Storing the doubtful deletion as a head would keep a faulty export's row for good. By the note's row, an amendment ended it | By key, until an accepted run has the retraction or `--deleted-notes keep` |
| Number formats | Normalizing them changes the digests of stored patients. Treating all punctuation as a format refused signed hashes and `1234-1` | The contract has wrappers and thousands separators, and the store each plain spelling |
| One text of a removed patient under a new identifier | Always asking meets every rare template | It asks if either patient has at most two notes, as for cohorts |

## Verification

`tests/notes/test_faulty_histories.py` draws zones, repeated hours, future dates, missing versions, a second source with counters,
undone merges, reformatted numbers and reissued identifiers. Each question gets its true answer, and the store must then equal the
hospital's notes. The first rule passed all the hand-written cases and failed 18 of 100 histories, each by a lost correction.
The second failed 9 of 400, two of them by a lost retraction: an answer also overruled a second, equal row of the same day.
The third passed 700. An independent test then found 23 further cases, most of them outside the model.

A modeled year has 5,000 notes, 50 a night and a removal each week. Every run ended equal to one clean export, and no removal asked.

| Questions of the imports | No versions, seeds 1 and 2 | Local times | Dates |
|---|---|---|---|
| 0.6.0 | 3, 4 | 4 | 3 |
| `c2acafc9` | 3, 4 | 4 | 3 |

`python -m benchmarks.learning.compare_importers OLD NEW`, alternating on one core of a machine with a load of 25 to 55. Seconds:

| First import | 0.6.0 | New |
|---|---|---|
| 200,000 CSV notes, at `573bf4e5` | 12.6, 14.2, 16.9 | 14.6, 14.5, 15.1 |
| 200,000 FHIR notes, at `573bf4e5` | 15.0, 11.3, 11.7 | 14.5, 14.3, 12.6 |
| 2,000,000 CSV notes, at `c2acafc9` | 185, 149 | 179, 194 |
| 500,000 CSV notes of 50,000 patients, at `1b291c1e`, alternately on an otherwise idle virtual machine whose speed varied by half | 47, 44, 67 | 46, 59, 52 |

Runs of one program differ by up to a third, so these do not show whether the cost is below a tenth. It was measured again as CPU time, with notes of 200 bytes,
for which the cost per row weighs most. The machine's load was 20 to 140.

| First import of 2,000,000 CSV notes, CPU seconds | 0.6.0 | New | Ratio |
|---|---|---|---|
| Alternately, at `d8e0f607` | 105, 145, 168 | 124, 192, 188 | 1.18, 1.32, 1.12 |
| Alternately, the new one first, at about `4d47fc66` | 126, 162, 176 | 168, 159, 191 | 1.33, 0.98, 1.09 |
| Both at once on one core, at `d8e0f607` | 132, 193, 191 | 137, 199, 199 | 1.04, 1.03, 1.04 |
| Instructions for 20,000 further notes, by cachegrind, at `8f9164e8` | 5.83 billion | 6.09 billion | 1.04 |

CPU time also follows the machine's load: 0.6.0 alone took 105 to 193 s. The two methods that cancel this agree on 4%. The alternating runs do not confirm it, and five of six were worse.

On an otherwise idle machine with 32 vCPUs, four alternating runs imported 2,000,000 notes of `compare_importers`, the three files at once. Seconds:

| First import | 0.6.0 | `bea26478` | Ratio of medians |
|---|---|---|---|
| CSV, 1,500 bytes | 196, 202, 183, 209 | 183, 186, 206, 217 | 0.98 |
| FHIR, 1,500 bytes | 184, 189, 181, 193 | 180, 173, 190, 208 | 0.99 |
| CSV, 200 bytes | 141, 150, 132, 151 | 133, 151, 146, 160 | 1.02 |

Single pairs range from 0.92 to 1.13. With the instruction count, that puts the cost below a tenth.

After the later fixes of the importer, two processes of each release ran `compare_importers PROGRAM --note-count 2000000 --format csv --run-count 1` on such a machine, all four at the same time. Seconds:

| | 0.6.0 | `b3eb6538` | Ratio of means |
|---|---|---|---|
| First import | 194, 194 | 211, 210 | 1.08 |
| A night's 1% | 16.2, 15.8 | 11.5, 11.3 | 0.71 |
| The first export again | 154, 144 | 170, 174 | **1.16** |

**The repeated export misses the limit of a tenth,** and the cause was not profiled. All four stored the same units, with at most 410 MB of memory. The nights overlapped different work of the other release, so their ratio shows no gain.
This is one round of 493 s, without alternation. A second was killed at its timeout of 660 s and left no figures. It kept four cores busy throughout, so both releases were probably slower in it.

A modeled year without versions, at `8f9164e8`, asked twice with either release. At `0e38fd2b`, both asked 2 and 3 times for two seeds, and 3 times for
each year of nightly snapshots that start with 500 notes, ordered by identifier, by patient or newest first. An import after a removal,
which hashes the other spellings of each new number, was not timed.

## The preconditions that stay

| Breach | Detected now | Why the rest leaves no sign |
|---|---|---|
| A second FHIR server without URLs | Another patient with another text, a lower `versionId`, a Patient with only other identifier systems | With an equal patient id and a later version, a document equals an amendment |
| A second JSON system with a subset of the fields | An identifier with another text and patient, also in a retraction; a snapshot's share | An omitted field is a null of the first system |
| One identifier in two sources | Always | |
| One record number for two patients in two sources | The FHIR Patient above | Two sources usually share their patients |
| A changed number without a link | Shared identifiers, another format, two texts, or one of a removed patient | With only new notes it equals a new patient: the importer reads no name or date of birth, so the same rows would need two results, and calling every new number old would end all new budgets. One text that precedes a removal equals a template, unless both numbers have no other |
| An old export under a former number that the directory never saw, beside the current one | | With some of the texts, it equals a new patient with templates |
| Unordered changes out of order | A replaced text or a dropped link that returns, a new text after a deletion | An unseen older row equals a later one. So does an equal version with another patient, which many merges write |
| A further retraction with the row of an earlier one | One more such row, another quoted text, a previous export without it, or an export of other notes | The file equals a repeated or overlapping export: see `unseen-rows.md` |
| A text without a version that is not the oldest | Once the note is stored with a version, and whenever a retraction is in doubt | Before that, the file equals the log of a system that sets the version only at the first change |
| A future version that is not the latest | Beside any version in the past, and across runs | Two future versions in one export equal those of a source that shifts all dates, as de-identified exports do |
| Two amendments in one export and one repeated hour | Across runs, and if either is a retraction | The file names no zone, so it equals a correct export from each zone that does not repeat that hour. Asking would stop such a night |
| A stored line that arrives as a draft | It stays: `bugs/reopened-line-disappears.md` | |
| A wrong date in the past | See the table above | In one export, it equals a history with a recreation |
| Only some lines of a note | The unchanged first row alone, a gap, ten halved notes | A changed first line equals a note that was rewritten in one row |
| A file that is cut between rows | A snapshot's share | It equals an export after the last notes were deleted: `bugs/snapshot-cut-between-rows.md` has two failed attempts. Without `--snapshot`, the file equals a night with fewer changes |
| A cut last cell, in a source without final line breaks | If it shortens a stored note | A new note has nothing to compare with |
| Deletions in an ignored column or another file, and unquoted fields with `--trailing-separators` | | The operator has declared that they have no meaning |

Of the earlier open cases in `bugs/`, `two-servers-share-a-patient-id` is the first row and `two-number-changes-in-one-run` the sixth.
A review of 0.6.0 found that its contracts had already closed the other cases of tables and FHIR that `bugs/` marks as open.
Those of stores from 0.4.0 were not tried again: their entries show byte-identical directories for two different histories, or a fact
that the release did not record.

At `0e38fd2b`, 0.6.0 and this code took turns on one directory, in both orders: removals, a link, `--confirm-restore`, a kept note, snapshots, a restored backup and a successor directory.
Both read exactly the expected notes after every step. Release 0.6.0 copies the entries whose kind it does not know.

A rollback of the whole file system restores every time and inode, so only the neighbors can show a lost removal: see `removals-after-a-rollback.md`.
