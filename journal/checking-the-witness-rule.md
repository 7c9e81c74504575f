# Checking the witness rule

## Problem

Release 0.6.0 moves the commit point from four acceptors to a majority of members, and lets 60% of the
members replace a committee. The core of that rule is Paxos. Its edges were only reasoned about: changes of
membership, members that lost state, the first start and the upgrade. The simulator's checker could not judge
the new engine either. It called any two certified records in one slot a fork, and accepted every pause that
named an absent site.

## The model

`models/witnesses.pml` was written before the code. It treats a committee as a source of one line of
certificates, which `token_protocol.pml` justifies, and lets a replaced committee go on certifying forever.

| Option | Result |
|---|---|
| Add members to `token_protocol.pml` | Not tried. That model needs 4 to 6 million states for the committee alone |
| One step for each member and message, with sorted members | Chosen. 10 members with 3 rollbacks take 6.0 million states |
| Changes of membership with 3 members in each list, 2 of them exchanged, and 4 records | Stopped after 9 minutes without a result |
| The same with one member in each list | 0.1 million states, and every mutant of the joint rule is caught. Chosen for the tests |

What it showed, each now a mutant in `tests/model_check/test_witnesses.py`:

- **One pass of promises forks after noticed wipes.** A member promises, is wiped, rejoins under the old
  committee and witnesses a save, while a slow candidate still counts its promise. 0.5.0 survives any number of
  noticed wipes, so that was not acceptable. The candidate now asks twice.
- **A replacement may name only voter ids from before its second pass.** Otherwise a delayed candidate names a
  process that has forgotten a higher promise, and in a small consortium that completes a quorum which readmits
  wiped members. This needs two ballots. The first test size had one, and passed.
- **The margin is exactly the overlap of the quorums.** With 5 members and quorums of 3 and 4, one rollback is
  safe and two lose a save.

Two wrong guesses:

- The first check of changes of membership was partly vacuous. Added members start empty, could rejoin only
  through a round of the new list, and were needed for that round. A mutant that survived gave this away. The
  same deadlock would have stopped a real consortium that grew from 3 to 7.
- The repair was to let the oldest list alone confirm a rejoin or a lease. It passed at the tests' size, and went
  into the code. It failed once a replacement could choose a newer parent than any answer, and also in a search of
  23 million states: one configuration inherits both lists while a later one needs only the new list. A round may
  now skip only the lists that its own configuration appended.

Reasoning, not the model, found that a plain majority tolerates fewer rollbacks than 0.5.0 at 3 to 5 members. The
witness quorum is therefore at least four. Reading the code found that the first replacement after an upgrade could
miss a save of 0.5.0, which only four acceptors and a receiver are sure to have.

The four simpler rules that fork are mutants too, reduced to what they have in common with this model: a bare
majority of disks, witnesses that forget at a reboot, finality without a round, and an answer that is no promise.

## The checker

| Question | Option that was rejected | Chosen |
|---|---|---|
| When is a record final? | When an engine says so | At each such claim, the checker decodes the synced bytes of all disks and counts them against thresholds of its own |
| When is a fork exempt? | After any four unnoticed rollbacks in the schedule. That would also excuse forks that have nothing to do with them | Only if the documented number of disks each went back across one of the conflicting records, or across its promise |
| When is a pause true? | If it names absent sites, as in 0.5.0. The old rule passes that | Only if the true state of the machines lacks the quorums |

Two certified records in one slot of one configuration are never exempt. The old exemption, with its conditions on
receivers, traces and the first start, is gone.

Random schedules rarely hit the worst case for rollbacks, so `tests/simulator/test_disk_images.py` builds it: a bare
witness quorum saves, and as few of its members as possible answer. With one rollback fewer than the limit the walk
paused instead of resuming, at every size. A certificate had exposed the acceptors' images, so they no longer counted.
The run at 600 sites had the same weakness at first, and now keeps those acceptors off.

The first draw of fleet faults reused the old sizes, and 42 of 60 schedules ended in a pause. Below 14 members nobody can
replace four absent acceptors, so those schedules tested `recover` again. Most fleet schedules now have 14 sites or more.
1,000 schedules then had 681 replacements, and half still needed the operator, mostly after losses beyond the quorums.

## The sweeps

About 9,000 schedules ran while the engine changed. The target of 40,000 on the final engine was missed: it takes 59 CPU-hours.

| Seeds | Cause | Fix |
|---|---|---|
| 112178 | **Spending was undercounted.** After a lossy recovery, a witness quorum of intact tables was trusted once every member had answered. Two such quorums share one site, so one image could hide a reservation | It always takes a replacement quorum |
| 100143, 101605, 102476, 103751 | A batch of reservations waited forever after its committee shrank. With lookahead, the waiting holder also paid for a new visit every 6 s | Retries go to the whole committee, a stall costs one visit, and the checker counts repeated charges |
| 139, 539, 752, 791 | A founding acceptor was removed, and the status never advised a recovery | It does |
| 3347, 111266, 103035, 111039 | The status advised a recovery although absent or full disks could complete a quorum. The first two came from the previous fix | It counts them |
| 111014 | Images of 28 of 29 sites erased a batch of reservations from every disk | None. `recover --force` ends it, and the checker accepts that only after restores of a majority |
| 102293, 103643 | The checker's error: it gave no time for declarations after a late recovery | The settling time starts again |
| 111892 | The checker's error: all seven disks forgot an acknowledgment and kept their vote, which masked it | Each kind of knowledge is compared by itself |

The scripted cases found five more regressions. An added site that had not started stopped all saves. Imaged founders ignored a member that
their manifest named. Two rival resumers never reported missing weights. A holder's records for reservations kept the acceptors from
noticing a stall. Late evaluation reports decided the next verdict.

At 600 sites, two early builds never trained again after the blackout, because no reservation table was complete. The first guess was that
the pieces were on different disks, which only complete tables shared. That gap was real and is closed, but the trace showed another: a batch from the
cold start was in none of the running tables. Those builds had many collectors at a cold start, and the limit of 64 batches probably evicted it. That was
not confirmed. With one collector, the one further run resumed.

The fix for seed 112178 has a price. In a promise check on 10 real nodes (seed 9301), five sites that had not been restored
were asked for a declaration, which that check forbids. The likely cause is a lossy recovery with fewer intact tables than a
replacement quorum. The check was left as it is, and fails there.

The exemption first allowed four rollbacks at any size if the histories parted at a founding record. A review showed that this hid a real loss at
80 sites, where 7 images and 73 evident restores started the walk again. The rule now counts evident restores, and the allowance is gone.

## What cannot be fixed

Four of the five old expected failures restore, bit for bit, a state that all reachable disks once had after a blackout.
Two restore every disk. One restores all founders while a later member is off, and one restores the four of seven sites
that ran while the others were off. A program that resumes after that blackout must resume after the restore, because its
input is the same. Only state outside the images can tell them apart. The tests assert the loss without such state, and the pause with it.
The fifth, images of enrolled sites, is fixed: a first start after a reboot waits for every member or for an operator.

## Cost

A schedule took 1 to 2 CPU-seconds in 0.5.0. On a saturated machine it now takes 4.6 with the larger networks, and 5.3
with the budget code. The two figures are from different machines. The profile is flat, with 73% in the engine's poll. An
interpreter built with profile-guided optimization gained 7% on one schedule. Shorter schedules would raise the count and
not the coverage, so they were left as they are.
