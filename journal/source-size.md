# The size of the source

## Problem

Release 0.6.0 was to end below the 65,906 lines of 0.5.0, despite its features. The plan was that three redesigns would
delete more than they add: the importer, the witness rule and the data plane. **The target is missed.**

| Lines in `src/**/*.py` | `b26e702` | `d79f1dc8` | Change |
|---|---|---|---|
| `notes/` | 12,843 | 10,177 | -2,666 |
| `engine/consensus/`, `engine/reservations/` and `protocol/` | 6,709 | 10,240 | +3,531 |
| `engine/log/` and `engine/checkpoints/` | 0 | 2,173 | +2,173 |
| `serving/` | 3,604 | 5,533 | +1,929 |
| `training/` | 4,877 | 6,480 | +1,603 |
| `testbed/` | 6,846 | 7,985 | +1,139 |
| All others | 31,027 | 37,494 | +6,467 |
| Total | 65,906 | 80,082 | +14,176 |
| Without blank lines, comments, docstrings and imports | 44,576 | 53,579 | +9,003 |

## Wrong guesses

- **The witness rule would be smaller than what it replaces.** The leases, the flood of spending and the resumption
  had 774 lines in six files, which are deleted. Changes of membership, members that lost their state, the first start and the
  upgrade each needed rules that the first model lacked: [witness-rounds.md](witness-rounds.md).
- **The log of diffs would replace the transfers of weights.** Depth 0, versions and recovery still move complete weights,
  so `engine/weights/` kept its size.
- **The importer would halve.** [merge-rule.md](merge-rule.md#size) has the parts that did not shrink.

## Options

| Option | Result |
|---|---|
| Delete unused code | `vulture --min-confidence 60` lists 11 undecorated functions and methods that `src/`, `benchmarks/` and `client/` do not use. Five are callbacks of libraries or of Python, and the others are entry points for tests |
| Merge repeated code | A search for six or more equal lines found 35 pairs. The longest are import lists and option declarations of commands |
| Move the testbed or the migrations out of `src/` | Rejected. It changes the count and removes nothing, and `parallax bench` and `parallax simulate` are documented commands |
| Remove features | Rejected. Programs that follow the manual of 0.5.0 must keep working |

## Old formats

Conversions are in two packages, not one: `migrations/` for the node's state and budget, and `notes/migrations/` for the
notes store, whose tables they share. Signed records and manifests cannot be rewritten without losing their hashes. Their
old fields therefore remain in `protocol/` and `config/`, and `engine/versions/` and `storage/` still read some old values directly.
