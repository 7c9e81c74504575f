# Journal

Each entry records one design decision as of its time: the problem, the options with their numbers, and what failed.
The [documentation](../README.md#documentation) describes today's behavior. [bugs/](bugs) has the notes on single bugs.

## Consensus and recovery

- [Consensus: one Paxos instance per slot, or terms of many slots](consensus-terms.md)
- [One entry point for consensus](entry-point.md)
- [A record format that can grow](record-format.md)
- [Failure detection and recovery time](failure-detection.md)
- [Rejoining after a restart](rejoin.md)
- [Any number of restores](restores.md)
- [Only proof resumes the walk](restores-and-proof.md)
- [Evidence of a restored disk image, outside the image](last-run-copies.md)
- [Recovery in two signed phases](two-phase-recovery.md)
- [Where the acceptors are](acceptor-placement.md)
- [Copying the ledger](ledger-copies.md)
- [Changing a consortium with signed manifests](signed-manifests.md)
- [Manifests of two histories](manifest-lineage.md)
- [Witness rounds, and replacing a committee with 60% of the members](witness-rounds.md)
- [Backups of diffs outside the log](diff-backups.md)
- [A save rests on fresh evidence](backup-evidence.md)
- [A snapshot for each round](round-snapshots.md)
- [Replacing the acceptors with a rejoined majority](rejoined-majority.md)
- [Keepers that reply late](late-keepers.md)
- [Keeping an ended generation from going on unnoticed](ended-generations.md)
- [Why acceptors change without a fault, and what a change costs](acceptor-changes.md)
- [From a reboot of all sites to the first save](reboot-of-all-sites.md)

## The walk and its speed

- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [Benchmarks at depth 0 before release 0.6.0](earlier-benchmarks.md)
- [What is on the critical path of a handoff](critical-path.md)
- [How the sweep orders a round](sweep-route.md)
- [How often the sweep leaves a group of sites](region-mixing.md)
- [Adapter sizes and walk policies on real nodes](sizes-and-policies.md)
- [Training ahead of the token](lookahead.md)
- [A depth that follows the rate](automatic-depth.md)
- [Twenty updates a second through one token](token-pipeline.md)
- [Bytes and CPU time per update under lookahead](traffic-per-update.md)
- [What the fixes of 0.5.0 cost a handoff](cost-of-the-fixes.md)
- [What the fixes of 0.7.0 cost](cost-of-0-7-0.md)
- [The order of turns at any depth](tour.md)
- [Slow sites: early starts, passes and debts](slow-sites.md)
- [A bound in turns for a site that is off the route](exclusion-bounds.md)
- [A log of diffs at the acceptors](diff-log.md)
- [One checkpoint for each cohort](cohort-checkpoints.md)
- [CPU time outside the data plane](cost-per-update.md)
- [The cost of a poll](poll-cost.md)
- [The token's hop](token-hop.md)
- [The walk's clock](walk-clock.md)
- [Failover at the full rate](failover-under-lookahead.md)
- [Small depths with short visits](small-depths.md)
- [Rounded checkpoints](rounded-checkpoints.md)
- [Core-seconds per update: trainers, idle nodes and proxies](trainer-and-node-cost.md)
- [Ready sites first](ready-sites-first.md)
- [Appending a diff in transit](diff-quorum.md)
- [The token's serial path](token-serial-path.md)
- [A running sum at the acceptors](running-sum.md)
- [Sending most of a checkpoint before it is due](checkpoint-prefetch.md)
- [The cost of a change of the topology](topology-changes.md)
- [Saves behind a slow link](saves-behind-a-slow-link.md)
- [Ending an overload](ending-an-overload.md)
- [A depth that falls while visits overrun: built, and removed](depth-under-overruns.md)

## Weights and links

- [The weight codec](weight-codec.md)
- [Rounding an update to the grid](update-rounding.md)
- [Work in proportion to the diff](paged-weights.md)
- [Prefetches and versions as diffs](weight-transfers.md)
- [A public limit on every update](update-limit.md)
- [Link scheduling: pace in the process, and fragment](link-scheduling.md)
- [TCP slow start on idle links](idle-links.md)
- [A start of all sites on a saturated machine](handshake-overload.md)
- [The trees of staged diffs and checkpoints](bulk-trees.md)
- [Gray links, sites and disks under lookahead](gray-links.md)

## Privacy

- [Differential privacy, on by default](differential-privacy.md)
- [The accountant, and each site's plan](privacy-accountant.md)
- [A review of the privacy guarantee](privacy-review.md)
- [Privacy reservations](privacy-reservations.md)
- [A lost budget file](budget-copies.md)
- [The budget follows the notes](budget-follows-notes.md)
- [Keeping a charged visit across a restart](stored-visits.md)
- [A failure that repeats stops costing budget](repeated-failures.md)
- [A private step whose time does not depend on its sample](fixed-shapes.md)
- [The size of a private step](private-steps.md)
- [The speed and memory of a private step](private-step-speed.md)
- [More signal from the same epsilon](signal-per-epsilon.md)
- [Sparse private updates](sparse-updates.md)
- [Pacing the privacy budget](budget-pacing.md)
- [New patients bring their own budget](patient-cohorts.md)

## Models and learning

- [Checking and naming base models](base-models.md)
- [Probes: proving that a site computes the consortium's model](model-probes.md)
- [The gradient of fused attention on a CPU](attention-gradient.md)
- [The built-in model](tiny-model.md)
- [The optimizer](optimizer.md)
- [Preconditioning, and weighting rows by their error](preconditioning.md)
- [Finding the answer's tokens in a chat template](supervised-examples.md)
- [An example is used whole or not at all](whole-examples.md)
- [Which adapters can be imported](adapter-import.md)
- [Training and inference workers](workers.md)
- [Accuracy by text](accuracy-by-text.md)
- [Momentum and a control loop for lookahead](lookahead-momentum.md)
- [Training on whole notes](whole-notes.md)

## Notes

- [The notes store and the data order](notes-store.md)
- [A stable split, patients as units, and removal](stable-split.md)
- [Note identity, the site's withdrawals and erasing in place](note-identity.md)
- [Imports that are certain or store nothing](certain-imports.md)
- [Source contracts and stateless readers](source-contracts.md)
- [One merge rule, and patients from explicit links](merge-rule.md)
- [Doubtful versions ask, and withhold their note](doubtful-versions.md)
- [Rows are counted where versions do not order them](unseen-rows.md)
- [The neighbors remember that a removal ran](removals-after-a-rollback.md)

## Versions and the API

- [Evaluating a version before it is published](version-evaluation.md)
- [Concentrated damage passed the publication check](damage-passed-by-design.md)
- [What counts as evidence for a publication](evidence-for-publication.md)
- [What a spreading version costs the sequential walk](version-spread.md)
- [A site's evaluation on its own notes](local-evaluation.md)
- [Monotonic reads for stock clients, and what a read costs](analyst-reads.md)
- [Keeping analysts from slowing the walk](api-load.md)
- [Refusing reads beyond capacity](overload.md)
- [Fair inference between keys](inference-fairness.md)
- [Keys that change while a node runs, and who is an operator without keys](api-key-changes.md)
- [Retaining, withdrawing and rolling back versions](version-governance.md)
- [One identity for weights](weights-identity.md)
- [How clients learn of a withdrawal](client-withdrawals.md)
- [Which files `pin-texts` accepts](pinned-text-allowlist.md)
- [The access log](access-log.md)
- [Exports that follow the walk](following-exports.md)
- [Structured output](structured-output.md)
- [Bulk jobs](bulk-jobs.md)
- [Provenance of an export](provenance.md)
- [Single sign-on](single-sign-on.md)
- [Why reads took seconds at great depths](read-latency.md)

## Operating a consortium

- [Protocol levels](protocol-levels.md)
- [Certificates and the CA key travel in manifests](certificates-in-manifests.md)
- [The fleet view asks on demand](fleet-view.md)
- [The next run](next-run.md)

## Verification and scale

- [Making the model check reach five of seven](model-check.md)
- [The deterministic simulator](simulator.md)
- [CPU time in the simulator](simulated-cpu-time.md)
- [Random schedules on the engine of 0.6.0](sweeps-of-the-log.md)
- [Mutation testing of consensus](mutation-testing.md)
- [Independent promise check](promise-check.md)
- [Long runs](endurance.md)
- [Memory and CPU of a node](node-footprint.md)
- [Testing on separate machines](separate-machines.md)
- [Runs at full size after release 0.6.0](full-size-runs.md)
- [Faults at full size, after the speed work](faults-at-full-size.md)
- [Checking the witness rule](checking-the-witness-rule.md)
- [Witness rounds on 600 real nodes](witness-rounds-at-scale.md)
- [The data plane on 600 real nodes](data-plane-at-scale.md)
- [Checking release 0.6.0](release-check.md)
- [Checking release 0.7.0](release-check-0-7-0.md)
- [Random schedules on the engine of 0.7.0](sweeps-of-0-7-0.md)
- [Independent promise check of release 0.6.0](release-promise-check.md)
- [Checking the parts that changed last in 0.6.0](release-changed-parts.md)
- [The size of the source](source-size.md)
