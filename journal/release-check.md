# Checking release 0.6.0

These checks were made by a model that wrote none of the engine.

## Order of fsyncs

The simulator checks that the engine waits for its writes, on a simulated disk. It cannot show that the real store syncs what the engine assumes.

| Option | Why not, or why |
|---|---|
| Require any fsync between a proposal's arrival and the vote | A node syncs many times a second, so an unrelated fsync would hide a missing one |
| Cut a machine's power | Each cut tests one moment |
| Decrypt the socket writes with logged TLS keys | It needs a TLS decoder in the check, and a message is queued before that write |
| **Replay strace's output on a model of a disk** | Chosen. It tests the moment of every promise, by content |

`benchmarks.faults.fsync_check` gives a file's data to the model at the file's fsync, and its name at the directory's. After each, SQLite opens the surviving database.
The node copies each message to `/dev/null` when it encodes it, which is before the socket gets it. strace delays each fsync by 5 ms.

Not covered: the contents of weight files beyond their being synced whole. Files count as synced at a process's start.
A caller's reply to its own round never becomes a message, so it is checked only as part of the quorum.

Private nodes walk, lose the holder and its receiver, and then all reboot. Each row is one run on the engine of `392e7b6a`, and gives the numbers of checked promises. None was broken.

| Sites, depth | fsyncs | Votes | Witness replies | Saves | Promises to candidates | Receipts: weights, backups, reservations | Private updates |
|---|---|---|---|---|---|---|---|
| 8, 0 | 8,845 | 911 | 835 | 120 | 41 | 793, 0, 949 | 123 |
| 8, 4 | 7,400 | 927 | 599 | 121 | 40 | 551, 7, 940 | 127 |
| 20, 8 | 12,797 | 3,141 | 1,995 | 124 | 73 | 452, 258, 1,113 | 133 |

Each planted bug was reported, in one run of six sites and 24 saves:

| `--bug` | Broken promises | Among them |
|---|---|---|
| `no_database_fsync` | 627 | 113 votes, 178 witness replies, all saves |
| `no_file_fsync` | 363 | 187 votes, all saves |
| `no_directory_fsync` | 327 | 149 votes, all saves |
| `no_wait_for_write` | 682 | 185 votes, 155 witness replies, all saves |
| `no_wait_for_reservation` | 3 | Private updates. Sites reserve ahead, so most never wait |

**The check itself was wrong once.** It reported five and six private updates without a reservation in two runs at depth 0. It had counted updates by the ids of their diffs,
and a diff that is repeated on a new tree gets another id. The site in the second trace had 18 ids for 17 updates, so its later updates were compared with the next visit's cost.
Updates are now identified by their base, and that trace passes. The first trace was not kept.

### The budget file

Workers write it, so the check now traces their fork server too, and merges each site's calls on that file by time. SQLite opens the surviving file with its journal, and the copies do not count.
When an update first leaves, that file must have its data position, and a higher cost than at the visit's start.

Each row is one run on `8f5ea7fb`, on two cores. No promise was broken.

| Sites, depth | The nodes' fsyncs | Votes | Witness replies | Saves | Private updates with their charge on disk |
|---|---|---|---|---|---|
| 8, 0 | 8,852 | 874 | 833 | 120 | 120 |
| 8, 4 | 7,895 | 939 | 723 | 120 | 123 |
| 20, 8 | 15,021 | 1,074 | 2,150 | 120 | 123 |

The planted bugs `no_budget_fsync` and `no_wait_for_charge` each ran on six sites at depths 0 and 2. Every one of their 108 private updates was reported, and no other promise.

**The check was wrong twice more.** Two runs of 20 sites each reported one update without a reservation. In the kept trace it was a [stored visit](stored-visits.md) that a new process sent again: it had cost 4.32% under a reservation of 4.48%.
The rule paired it with that process's first charge, which was the next visit's 5.43%. It now has its own charge. That trace passes, with two more updates checked than before, and `no_wait_for_reservation` is still reported.
And one traced node did not start, which stopped its run. It had ended while copying its state directory, in which the worker of its killed predecessor can still replace a file. The copy now leaves that file out.

## Upgrade from 0.5.0

Eight private nodes of 0.5.0 were enrolled with that release's commands, on the built-in model, with short rows and a version every 8 s. They published versions, and one site removed a patient.
An acceptor was killed and stayed absent. The others stopped, rebooted and followed the changelog, with no declaration.

| | Before the last fixes, 16 cores | `392e7b6a`, 4 cores |
|---|---|---|
| From the start until all seven had trained | 16 s | 42 s |
| From the absent member's start until it had trained | 9 s | 13 s |
| Saves of both releases, all in the ledger without a gap | 391 | 444 |
| Reads, none of which went back | 186 | 227 |

In both, a version of 0.5.0 gave the same tensors and greedy answer, no spent share fell or jumped by more than 1.5%, and a full export did not bring the removed patient back.
The switch to `auto` then published a version, and every audit passed. `doctor` fails at a neighbor of the absent member, as it should.
In the second run one site had a visit of 7 s on the shared cores just before the switch, and did not train again in the remaining 37 s, which fits the 60 s that a slow site stays off the route.
`parallax fleet` calls that `trainer_failed`. Two attempts on two cores were stopped unfinished. In one, a query got no answer for 75 s while 24 workers shared them. No pretrained model was upgraded.

`pytest tests/releases`, which opens what 0.1.0 to 0.5.0 stored, passed at `4e56f0e5`.

## Installation and defaults

The demo passed once each from a fresh clone with `make demo`, from a wheel (`81b8f653`) and from a `git+file` URL (`4e56f0e5`), each in a new environment.
`make demo` passed again on `392e7b6a`, in that clone.

Three sites with 9,000 to 13,000 ontology definitions each were enrolled with the operator guide's commands, with pythia-14m and default settings (`4251fbb8`, one run, two cores in all).
They published step 16 after 5 minutes and step 41 after 8, and answered a query. Stock PEFT measured 4.42, 3.98 and 3.81 on unseen texts for the base model and those versions.
`init` had promised these three sites that 29 would train at once, and now qualifies that.
On `392e7b6a`, while 600 other nodes shared those cores, step 5 was published after 7 minutes, with a loss of 4.26. Its evaluation took 4 to 5 of them. Only step 0 was queried in that run.

## Earlier bugs

143 scripts reproduce the bugs of earlier releases. On `392e7b6a`, with a load average of up to 570, 131 passed at once.

| The others | Result |
|---|---|
| Three import notes that the importer now asks about | With the answer given, each claim holds |
| One expects a rolled-back version to stay the best, which was itself a bug | That version is kept, and a rollback restores it |
| One changes the times of a 0.3.0 state directory before an upgrade and a reboot, which [now counts as a restore](bugs/overwritten-0-3-0-state-counts-as-a-reboot.md) | The walk resumes with the changelog's step, and from 0.5.0 without it |
| Four could not download their model, for an error in the hub's HTTP client | They pass unchanged once the model is cached |
| One gave restored sites 60 s to train, in which the loaded machine made less than one round | It passed before, and again with less load |
| One timed out in its set-up. In another run, its pinned texts made the check hold many versions | Its claim held in two other runs |
| One allows 8 s between saves while a site is suspended again and again, and saw 16 s | **Unexplained**, since that run kept no logs. Three more runs saw 0.4, 0.6 and 5.6 s. The last gap ended 0.4 s after a link to that site timed out |

An earlier run found 22 of 23 sites ready after all had rebooted. Its cause was not recorded, and two later runs had all 23.

## Not repeated on the final engine

`consortium-private-faults` ran on 600 nodes at `d79f1dc8`, and the installations from a wheel and a URL at the commits above.
The final engine had the 600-node outages, [real power losses](separate-machines.md) and the [promise check](release-promise-check.md).
