# Mutation testing of consensus

## Problem

Four safety checks of 0.3.0 could be deleted with every test passing. The planted bugs of the
simulator show only that the bugs which we thought of are caught.

## Tool

| Tool | Result |
|---|---|
| cosmic-ray 8.10 | Read, not run. It starts the test command anew for each mutant, and has no operator that deletes a condition |
| mutmut 3.10 as it is | Forks each mutant from a warm process and runs only the tests that enter the function, about 20 mutants a second on four cores. It skips properties, such as `is_fenced`, and deletes no condition or statement |
| **mutmut with four more operators** | Chosen. `benchmarks/faults/mutate.py` drops either operand of `and` and `or`, fixes each condition to true and to false, deletes statements, swaps `min` with `max` and `any` with `all`, and turns properties into methods in its copy |

Strings are not mutated, and neither are module constants or the one cached function, which decodes
a record. The protocol faces `tests/protocol` alone, so that no rule depends on a lucky schedule.

## Protocol

| Run | Mutants | Not noticed |
|---|---|---|
| The first 28 traces, and the unit tests of 0.3.0 | 3,042 | 553 |
| With traces and tests for the survivors | 3,055 | 89 |
| With a second round | 3,048 | 69 |

The first run showed that no direct test covered `recover`'s statement about loss, most of
`is_conflict`, the check of a vote's signature, or which ancestors a certificate commits. The second
found the most dangerous gap: a holder could be made to spend a token twice. That needs a closing record
that an election proposes again, so that the record is the tail for a second time. The code was right,
and `closing_record_is_proposed_again.txt` now shows why. Another survivor replaced the signed bytes of
a vote with a constant, and passed because the tests signed with the same function.

None of the last 69 changes a safety rule:

| Kind | Count | Examples |
|---|---|---|
| The same results | 32 | `+=` on a list that is empty; an unreachable `assert_never`; a shortcut before a check that is repeated; `>` or `>=` where equal values are the same object |
| Evaluation reports, and `__repr__` | 25 | `protocol/versions.py` holds no rule of consensus, and `tests/protocol` does not enter it |
| Progress or memory | 7 | The limits on remembered tokens and pending saves; which of two valid quorums an election prefers; a row that the ledger sync fetches otherwise |
| Arbitrary values | 5 | The author and the size in the genesis record; the length of an election's id |
