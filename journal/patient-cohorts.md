# New patients bring their own budget

## Problem

The budget belonged to the notes directory. Three sites spent theirs, and each replaced all 2,000 patients with new ones: no visit followed.
A hospital with a nightly export stopped for good after its 1,000 visits, although nothing had been released about most of its later patients.

Refunding is the danger. The rule had to survive everything that the single total survives: power losses under reservations, restores of the state, the notes or both,
and two consortia on one directory.

## Options

None of the rejected ones was built. The sizes are counted from the formats.

| Option | Why not |
|---|---|
| A total for each patient | It is exact, but a restore of the disk loses it, and the members cannot hold a number for each of a million patients |
| One rising total, with an offset for each night's cohort. A step samples every cohort that is within the limit | See below |
| **One cohort at a time, each with today's accounting** | Chosen |

Offsets were the first design, and they admit a patient at once with a whole budget. Working through the restores showed their price:

- An offset is needed at each of 17 Rényi orders and in both splits, or a change of `epsilon` retires everyone. With 30 live cohorts that is 9 KB, against 0.4 KB for a reservation today.
- Reserving only the newest offset is unsafe. An unwitnessed offset in a copy that appears late combines with a lower restored total, and refunds the difference.
- The total passes 100%. Declarations, the value that stands for an unbounded cost, the sum over enrolments, the forecast and the noise schedule all assume that it does not.
- The list of charges can never be dropped, so it needs a compaction that preserves every order.

And they gain little. With a steady feed, both designs sample the arrivals of one budget's duration, and each patient gives one budget. Offsets only use a patient sooner, by half that duration on average.

With successive cohorts, the proof is parallel composition, the reservation grows by four integers, and retiring a cohort deletes its charges.

## Where the memory of patients lives

The first plan was a keyed list of first-seen patients beside the withdrawals. It was unnecessary: the table `units` already keeps a row for everyone who was ever stored, in the order of arrival, and a new directory inherits it.
A cohort is a range of its ids. Only patients who turn out to be older get a row elsewhere.

A count of patients cannot detect a restore, because later imports refill the count with other people. A random id for each import can. Hence one row per import, which is bounded by the number of units.

Ending the doubt automatically after a full `--snapshot` was rejected: a source may have dropped a patient who returns later, and no file shows that. An operator confirms instead.

## Choices within the design

- **Joining below one half.** Without joining, a site that loads its sources one after another would train for a month on the first. One half is where pacing begins. In a paced later cohort,
  124 of 1,000 visits come before it, so 12% of a steady feed joins late and loses 32% on average: 4% of all budget (modeled from the schedule).
- **At least 100 patients.** The signal of a step grows with the cohort, so two cohorts of 50 teach less than one of 100. The value is a judgement, not a measurement.
- **An early end at four times.** A pilot of 200 patients must not hold up the 100,000 that follow. At most a tenth of the two cohorts' budget is given up.
- **99.9% counts as spent.** The first version waited until the planner refused a step. After other charges, the planner spreads any rest above 10⁻⁶ over all remaining visits, so a cohort at 99.999% blocked its successor
  for a month of pure noise. The first tests found this.
- **Pacing continues.** Small consortia were never paced, because they finish before step 75,000. With cohorts they do not finish, so the rule now applies to every size beyond that step.
- **The node admits patients, and so does the worker.** With the worker alone, the first visit of every site would change the cohort after its reservation, and wait for another witness round.

## Who is old

The importer's pairs cover a changed number that keeps its note identifiers, or that has no identifiers and keeps two texts. They miss a migration that changes both numbers and identifiers, so texts are compared too.
One shared text cannot suffice in general: a patient with 30 notes would soon meet a rare template and lose the budget. It counts only if either number has at most two notes.

The first rule compared only the texts of the current import, and lowered only the number that received them. On real nodes, 139 retired patients whose two old texts
arrived on separate nights got a second budget. So did those whose texts were filed under the retired number afterwards. The rule is now a relation on everything
that the store has had, and it joins the same components as the links, so no order of imports can matter. A night on the store below costs 1.48, 1.57 and 1.44
CPU seconds instead of 1.09, 1.19 and 1.10.

## Verification

`tests/node/test_budget_cohorts.py` runs seeded histories on real stores and budget files, with one and two enrolments. Every text names its true person. The oracle reads all units that a release could sample,
and charges those persons from the closed form of the Gaussian mechanism.

The oracle found each of four planted bugs within the six seeds: ignoring a lost import (3 seeds), ignoring links and shared texts (2), ignoring the reservation's cohort (3) and ignoring another enrolment's (2).
It missed a fifth, a doubt that ends when the newer notes are put back, which therefore has a test of its own. Forty further seeds showed no excess; one ended early at a question of the importer, and two reached only the second cohort.

On three real nodes, a walk that had stopped with all budgets spent committed its next update 0.5 s and 1.5 s after the import had ended (two runs).
Three sites that had spent their budgets under release 0.5.0 stayed stopped after the upgrade and after a snapshot of the same patients, and resumed with 400 new ones.

## Cost

CPU seconds of `data prepare` for 200,000 notes of 50,000 patients, measured alternately on a loaded machine:

| | First import | Night with 2,000 new notes |
|---|---|---|
| Before | 11.5, 10.8, 10.8 | 1.01, 1.15, 1.00 |
| After | 10.4, 12.2, 13.1 | 0.83, 1.42, 1.37 |

The comparison of texts scans every note's digests once per import, so a night is no longer independent of the store's size. An index by text was not tried.
On that store, counting a cohort takes 0.02 s in the node, and listing it 0.08 s in a worker, once per import or worker. Neither is needed while all units are eligible.
