# The order of turns at any depth

## The problem

Release 0.5.0 kept the next 96 holders in the token, with the late sites and every site's visit time, and repeated that state in each uncommitted
entry of each proposal. A site learned of its visit only once it was on that route, so the depth could not exceed it. A site that was not ready
*yielded*: it kept its turn, told its neighbors on the route when it was ready, and was fetched back. A depth of 200 needs sites to know of their turn
a third of a round ahead, and sites that share a checkpoint must stay together from round to round.

## The decision

The token keeps a route of 16 at every depth. With lookahead, the holder appends the next site of a *tour*, a permutation that each site draws from
the manifest and a seed. The token still marks who has had a turn in the round. So no safety or fairness rule depends on two sites drawing the same
tour, and the proof of the bound on the wait did not change.

| Option | Why not |
|---|---|
| A longer route | 1.25 bytes a site for a whole round, which is affordable. But each round has another order, so no two sites of a cohort share a base for their delta |
| A tour with an index and no marks | A change of the manifest reorders the tour in mid-round, which repeats some turns and omits others. Every site would need the old manifest |
| A tour at depth 0 too | The live planner weighs each diff against the links and follows the measured skew from visit 50 on. It gives depth 0 its 90% of the ceiling, and costs nothing while the holder trains. It stays |
| Data positions in a table at the acceptors | See below |

### Drawing a tour

Every site draws the tour, on its event loop, at about the same moment. The first version called the live planner once for each site, which took too long.
Lowering its search limit helped little, because the time goes into finding the first site of another region. A breadth-first search by links replaced it.

Times are measured on one shared core, in single runs. Handoffs are modeled, without queues or CPU time.

| Mean run in a region | Planner: draw, handoff | Planner with 4 expansions | Breadth-first |
|---|---|---|---|
| 2, at 600 sites | 333 ms, 20.1 ms | 145, 21.0 | **42, 22.7** |
| 6 | 168, 10.1 | 67, 10.4 | **23, 11.5** |
| 32 | 103, 6.6 | 55, 6.5 | **19, 7.3** |
| 2, at 2,000 sites | 2,251, 27.8 | 1,333, 28.6 | **206, 31.2** |
| 32 | 496, 7.3 | 487, 7.5 | **78, 8.1** |

Runs of 1.1 take 36 ms a handoff at 600 sites, which limits the token to 28 turns a second. `python -m benchmarks.handoff.tour_costs` repeats the last column.

### The length of a run

The first rule made runs as long as the depth allowed: the depth divided by the number of regions, up to 32. The argument was that concurrent visits start from like
weights, so their order cannot matter. A learning experiment contradicted its spirit: with runs of 25 from step 0, at depths 16 to 75, a labelling task with skew by
region stayed at 17 to 24% accuracy, against 93% with runs of 1 (pythia-14m, 600 sites, one seed). Runs are now the shortest with which the links' delays take a quarter of the
time between updates, and the first rule is only their upper limit. No holder sees the previous diff under lookahead, so `adaptive` assumes that regions differ.

That share was first 70%, and the first round, which is drawn before any visit has been timed, had the shortest runs. On 600 real nodes that kept 32 vCPUs 85% busy, with 10 s visits at depth 320,
the token then was the limit: a slot took 98 ms, 58 of them on its path, and only 115 sites computed (measured at 6f0191f2). The model has 29 to 36 ms for such runs, and leaves out the CPU time at each relay.
Runs of 3 and 6 from step 0 cost the labelling task little, so the first round of a deep walk now has runs of 6. In a shallow one, the redraw that followed lost the cohorts' bases for no gain.
The gain of this change on real nodes was not measured by itself. With 0.5 s visits at depth 128, the token was still the limit afterwards: 62 ms a slot, 42 of them on its path (7a35fb49, two runs).

### Per-site data stay in the token

The plan was a token of constant size, with the data positions in a table that the acceptors derive from the records. But the restore of a privacy budget, enrolment,
evaluations, pacing and recovery all read positions from any committed entry, at any site. A table would be one more replicated object under the privacy rules.
What made tokens large was repeating the state in every entry of every proposal, and that ended with sparse chains.

The state is 440 to 1,020 bytes at 600 sites and 740 to 2,680 at 2,000, by how unequal the positions are, at any depth. Its positions keep their encoding, so states of 0.5.0 open
unchanged. A holder decodes, plans and encodes it in 0.2 ms at 600 sites and 0.3 ms at 2,000. In a simulation of 600 sites at depth 256, proposals were 3.6 kB each, with their anchor and
certificate, and 0.6% of all bytes. So the target of a token below 1 kB is missed, and a table would gain a fraction of that 0.6%.

A whole turn costs more than its planning. Under a profiler, at 600 simulated sites in their first round, the holder spent about 9 ms before the token left and 7 ms after, for a target of 1 ms.
The largest parts before it were a search for paths to a new acceptor, which now follows the token, and encoding the record. After it comes the tree to the acceptors.
