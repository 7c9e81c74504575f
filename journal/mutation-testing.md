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
| With a second round, and the rules of a recovery moved in | 3,133 | 69 |
| With voter ids in certificates, the renaming of weights, and `spending.py` | 3,242 | 103 |
| With tests for four of those | 3,242 | 99 |

The first run showed that no direct test covered `recover`'s statement about loss, most of
`is_conflict`, the check of a vote's signature, or which ancestors a certificate commits. The second
found the most dangerous gap: a holder could be made to spend a token twice. That needs a closing record
that an election proposes again, so that the record is the tail for a second time. The code was right,
and `closing_record_is_proposed_again.txt` now shows why. Another survivor replaced the signed bytes of
a vote with a constant, and passed because the tests signed with the same function.

Two of those four hid a restore: a vote lost its voter id, and a survey used only the last certificate.

None of the last 99 changes a safety rule:

| Kind | Count | Examples |
|---|---|---|
| The same results | 32 | `+=` on a list that is empty; an unreachable `assert_never`; a shortcut before a check that is repeated; `>` or `>=` where equal values are the same object |
| Evaluation reports, privacy spending, and `__repr__` | 55 | `protocol/versions.py` and `spending.py` hold no rule of consensus, and `tests/protocol` does not enter them |
| Progress or memory | 7 | The limits on remembered tokens and pending saves; which of two valid quorums an election prefers; a row that the ledger sync fetches otherwise |
| Arbitrary values | 5 | The author and the size in the genesis record; the length of an election's id |

## Engine

The engine faces its direct tests and about a minute of scripted simulations, because every survivor
costs one run of them: the full run took about 15 core-hours. The whole simulator suite would notice
more, at several times that cost. Of 2,689 mutants, 817 were not noticed. Reading them found safety
in five places:

| Survivor | Change |
|---|---|
| A recovery planned without a fenced majority, or with another step, holder or staged version | These were rules that the entry point had missed. They moved to `protocol/recovery.py`, where no mutant survives |
| A second recovery did not wait for the leases again | A test |
| A neighbor answered a starting site without the rows that it had | Tests for queued rows, and for idle, full, damaged and hung disks |
| A fork that the ledger reported, or the fork before a recovery, was ignored | Tests |
| The `saved` event had another step or epoch | A test |

The seven modules that store state, build records or acknowledge saves were mutated again after that.
Four survivors of that run were then killed by two more tests. The other nine modules only choose when
to give the protocol an input, and their counts are from the first run.

| Modules | Not noticed | Kind |
|---|---|---|
| `environment` | 0 | |
| `writer` | 16 | The log of a failed write, the time of a retry, the limit of the queue. None lets an output pass its write |
| `replica` | 49 | Log events, and requests for a poll that the next tick makes anyway |
| `receiver_role` | 53 | Log events; storing weights more often than needed; who hears of a commit first |
| `recovery`, `fork_checks` | 22 | When a survey ends or a request repeats; the text of an error |
| `elected_records` | 55 | Which site an election names, and when the walk starts. This includes the route's limits after an election, which belong to the fairness bound and not to consensus |
| `regenerator`, `watchdog`, `resumer`, `weight_search`, `notices`, `surveys` | 353 | Timeouts, backoff, pre-votes, the order of candidates, the text of a pause |
| `holder_role`, `proposer` | 162 | Heartbeats, repeats, resigning, the depth of the pipeline, log events |
| `quorum_reads` | 39 | When a round starts |

None of these 749 changes a safety rule. Many do change how soon the walk resumes, and some would stall
it or end the process in a situation that these tests do not reach: no test of this set has a holder
resign. Progress is left to the drawn schedules, which require it after every run of faults.
