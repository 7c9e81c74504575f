# One merge rule, and patients from explicit links

This replaces the merging of `note-identity.md`. The readers are in `source-contracts.md`.

## Problem

Release 0.5.0 applied each row at once, and inferred merges from counts of moved notes. Of 200 small histories with
identifiers and versions, 47 ended differently under another delivery. Refiling a patient's two notes merged two people,
and removing one then erased the other with exit status 0. Each repair added state, and the package grew to 12,843 lines.

## Decision

- A run is staged, then merged. A note's state is its heads: the changes whose version interval no other follows.
  Heads that disagree refuse the run, and the answer is stored for that pair of changes.
- SQL handles a note's first change and a repeated one. Only the other notes go through `merge/rule.py`.
- A unit is a component of links. Sharing a note only makes two numbers a pair. A group that pairs connect is a question
  if two of its patients have notes or are withdrawn. A removal withholds the rest of its group.
- The list is encrypted with the key of the first store that writes it, so a backup of `digest.key` recovers a lost key file.
- A copy of the list is in the user's state directory. If the change times of all three key files are new, the restore is reported.

`python -m tests.notes.test_deliveries 200` at `63efa37`, with seven deliveries of each history: 1,129 of 1,400 were accepted
as tables and 1,267 as FHIR. No two accepted ones differ, also after a removal and a replay. Each refusal is a question about
moved notes, so acceptance still depends on the delivery; with `--moved-notes merge` or `refile` it does not.

## Options

| Subject | Rejected or failed | Chosen |
|---|---|---|
| Which numbers of a note are pairs | All: a note that was once misfiled pairs its wrong owner with each later number, and the natural answer merges two people | Neighbors in version order. Questions depend only on connectivity |
| Rows skipped for a withdrawn patient | Listing their identifiers: a note that is refiled a day later stays out only in a nightly delivery | Only commands list identifiers |
| A withdrawn patient's new number | Withdrawing it, as 0.5.0 did, is a guess. Storing its notes unused keeps text that may have to be erased | Refuse. It costs two or three questions in a modeled year |
| Equal versions, other text | Always asking stopped every feed with dates as versions | `--conflicts later-run`, which converted sources have |
| Equal versions, other patient | A conflict: many systems change no version in a merge | The later run prevails, as a stated precondition |
| File names as versions | Comparing them across runs silently dropped a retraction from another directory, and then let an old night return | Across runs, a name neither outdates an unknown change nor restores a replaced text |
| Links in the list | After a restore, the link preceded the replayed notes, and a held-out note became a training note | The list also has the splits of those notes |
| Guard | One share for the whole run let a README erase all 20 letters beside 300 rows. A share of the store misses a truncated night | A snapshot's share is per source, and truncations count against the notes that the run repeats |
| Name of the list's copy | By key alone, a test copy of a directory withdraws patients from the site. By path alone, a new site inherits an old one's | Both |
| Removal without `node.toml` | Exit status 3 for all breaks every job that prepares before the site exists | 3 only for another user than the owner; otherwise a notice |

## Speed

`python -m benchmarks.learning.compare_importers OLD NEW`: 200,000 notes, alternating, on one core of a machine with a load
near 80. The stored units are equal in every run. Seconds:

| First import | 0.5.0 | New | Ratio of medians |
|---|---|---|---|
| CSV at `38c6a58` | 41.5, 33.1, 50.7 | 18.1, 25.0, 21.1 | 1.96 |
| CSV at `63efa37` | 62.3, 49.1, 51.0 | 30.9, 26.2, 23.4 | 1.95 |
| FHIR at `38c6a58` | 49.2, 45.4, 60.4 | 16.9, 23.9, 18.9 | 2.6 |

A repeated full export is 2.5 (CSV) and 3.4 (FHIR) times as fast, and a night no faster. It needs 150 MB instead of 99, and the
store is 6% larger. One run of 2,000,000 notes took 221 s as CSV and 273 s as FHIR, in at most 371 MB.

Reading is half of the time, and the rest has no peak. In single profiles, binding `bytearray` instead of `bytes` cut the
staging inserts from 3.7 to 2.4 s, and a covering index cut two statements from 1.8 to 0.7 s. The first full export after the
upgrade takes every note through Python, in 49 s with the conversion. So does a source whose every version changes nightly.

## Size

The target was 6,400 lines, and the result is 9,900: readers 3,590, merge 1,880, migrations 1,270, store 970, withdrawals 860,
and 1,340 for the commands, the read API and synthetic notes. The estimate had 650 for the merge and patients. The rule is that
small, but splits, notes without identifiers, snapshots and withdrawals are not. The lookups of old digests had to stay.
