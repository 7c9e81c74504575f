# Witness rounds, and replacing a committee with 60% of the members

## Problem

In 0.5.0 a save needed four acceptors and its receiver. The other 595 sites of a large consortium knew nothing that
could rule out a later save, so once four acceptors had rebooted, the walk asked every member. Some member of 600 is
always down. On 24 real nodes, one absent member and a clean reboot of the others stopped training for good. Four of 30
sites that were cut off did the same, if all four were acceptors. For that price, four disk images could still lose a save.

## Decision

The members run Paxos among themselves, with the committee as its leader. A *configuration* is a ballot of that outer
Paxos, a witness round is its second phase, and a replacement its first. docs/protocol.md has the rules. The tolerance of
unnoticed rollbacks is the overlap of the two quorums, less one.

Rules that avoid a round for each save were ruled out by a bounded model before any code was written:

| Rule | Unnoticed rollbacks that fork it |
|---|---|
| A clean shutdown seals a voter id, and a sealed disk may vote again | 1: the same image is used twice |
| A majority witnesses in memory only | 0 |
| No round if all seven acceptors voted | 0: a cut-off committee saves while it is replaced |
| Answers to a survey stay valid after their sender has left | 1 |
| A majority stores each save, and 60% promise | 4 of 16, 61 of 600 |

## Choices within the rule

| Question | Chosen | Rejected, and why |
|---|---|---|
| Size of a witness quorum | A majority, and at least four | A plain majority: with 3 to 5 members it tolerates one rollback less than 0.5.0 |
| Fewer than seven members | Continuous acceptors that intersect every quorum still close their term, now without a survey | Only replacements: five sites would stop when one reboots while another is down |
| Where unwitnessed rows live | In the ledger, hidden from readers, and truncated if abandoned | In memory: a blackout would leave gaps before the replacement. In one stored value: about 200 kB for each write at 100 updates a second |
| What a member reports | Its newest certificate, and separately the newest that it stored for a round | Only the former: the newest certificate often has its weights on just the four acceptors that were lost |
| Stock reads | One round trip to the acceptors, under a lease that a round renews | A round for each read: up to a second more, and rounds without end in a paused walk |
| Lists of members | In each record, as joint consensus | From the site's manifest: two sites with different manifests could form disjoint quorums |
| The first start | Acceptors that are continuous since their enrolment, every member, or an operator's statement | 60% of any disks: nine enrolled disks of ten cannot be told from images of them |
| Interval between rounds | 20 ms per member, at most 1 s | A fixed second: a consortium of five would wait needlessly |

## Wrong guesses

The models found the first five, and tests or reviews the others.

1. One pass of promises was assumed to be enough. A member that is wiped after its promise can rejoin the old configuration while a slow
   candidate still counts it. That forks with noticed wipes alone. The candidate now asks a second time.
2. Added members start empty, so they were going to count as witnesses although they had lost state. That forks across two
   replacements. They now rejoin through the old list, unless a replacement has inherited the new one.
3. At the first start, a quorum of unrestored acceptors looked sufficient. It tolerated no rollback; all seven are needed, and they keep their sites.
4. The candidate chose the new acceptors after the last answer. It could then name the new voter id of a disk that had lost a higher promise.
5. A quorum read was to let a wiped site count again. It rules out only publications, so the site now also needs every accepted record.
6. After an upgrade, 60% of the members prove nothing about the last saves of 0.5.0. That replacement also needs four acceptors.
7. A replacement first adopted any accepted record, to lose less work. One vote does not show that the update's size was checked.
8. A new list was added to records at once. One added site that had not started then stopped a consortium of three.
9. Rounds went to every child regardless of its replies. On a link of 1.5 kB/s they queued without bound.
   After two unanswered requests, a link now gets one every 10 s.
10. Classifying the acceptors in every poll took a tenth of the simulator's time, until the result was cached.
11. Seven unrestored first acceptors and an answer from every member were enough for a first start. Images of those seven then restarted
    a walk of 80 sites beside 73 evident restores. A replacement quorum must now show no wipe or restore.
12. A member that had never run was treated like a wiped one. Eight members that had started with six paused for good after a reboot,
    with all eight running. Such members now count if every member answers.
13. A round's result named one record by its hash, so a member that had missed the request could not use it. On a full link its saves
    piled up. The result now names a line of records and a slot.

## Cost

`python -m benchmarks.faults.witness_cost` ran 50 real nodes on three cores, with visits of 2 s, unshaped links and no privacy. Each column has
the range of three runs of 30 s. The rates are those of the median site that is no acceptor. The host was busy with other work, and
the runs of 0.5.0 came first instead of alternating, so small differences mean little.

| | 0.5.0 | With rounds (553bca89 and the build just before it) |
|---|---|---|
| Saves in 30 s, of 15 possible | 15 | 15 |
| From proposal to `saved`, median | 74 to 103 ms | 177 to 184 ms |
| Running: CPU, ms a second | 5.7 to 6.0 | 6.3 to 7.0 |
| Running: database writes a second | 0.33 | 0.50 |
| Running: kB sent a second | 3.2 to 4.1 | 3.5 to 5.2 |
| Running: frames sent a second | 6.9 to 7.2 | 3.9 to 5.6 |
| Paused: CPU, ms a second | 3.0 | 3.3 to 3.7 |
| Paused: writes | 0 | 0 |
| Paused: kB sent a second | 1.3 to 2.4 | 2.5 |

A round costs each member one write and three frames: the request, the reply and the result. Sending the result with the next request would
save a frame, and delay every save by an interval.

On 600 real nodes on 32 cores, three runs of `fleet-outages.json` at a quarter of its length (e3ec2866) had a median of 0.65 to 0.97 s from
proposal to `saved`. After all had rebooted, saves resumed 18 to 24 s after 60% were running, and stock reads after 12 to 18 s. After the loss
of four acceptors, saves resumed within 8 s.

The cost is largest where every quorum needs a slow disk. With four simulated sites, one of which takes 1.4 s for each write, a version is
published about every 20 s instead of every 11 s, because it is evaluated only once it is witnessed. Evaluating it from its certificate was not tried.

## Why no rule survives the rollback of every disk

Take the state of all disks at some moment, followed by a power loss. The walk must resume from it by itself, or every patch night needs
an operator. Now let the walk go on, save and publish, and then restore those same disks and reboot. Each process reads the same bytes
and receives the same messages as in the first case, so it does the same: it resumes, without the later saves and at the older published step.
Only the time of day differs, and a long power failure explains that too. The same holds if the sites that were not rolled back are all absent or
all stale, as when all founders are restored and only a site that was added later knows more.

Any remedy therefore needs evidence outside the images:

| Evidence | Result |
|---|---|
| The other members | The witness rounds, up to the overlap of the quorums |
| A copy of the site's last run on another disk | Built: [last-run-copies.md](last-run-copies.md) |
| The operator deletes `restore-marker` | Kept |
| Neighbors remember each other's count of writes | Not built. It shows only images from different moments, and the rounds already cover those up to the limit |
| A reader that proves a later version | Not built. A client's `min_step` already refuses the older one |
