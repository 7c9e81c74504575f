# The next run

## The problem

The base model and the adapter's size were fixed at genesis. Another model needed a new consortium: new enrolments and keys, and a way to
carry the spent budgets over. The goal was one signed change, after which no adapter ever meets another run's base model, no reader's step
goes back, and no patient gets a new budget, whatever fails meanwhile.

The wrong combination is silent when two runs have adapters of one shape, so no design may rely on a size check.

## Options

| Option | Why not, or why |
|---|---|
| A new generation, signed like a recovery | It needs a survey and a fence at a live node, so it is two signatures and not offline |
| Restart each node's process at the change | All sites restart at once, which is a blackout, and sites still disagree about the moment |
| Give the engine a view of the manifest for the run in effect | The view depends on which record is asked: the holder's parent, the anchor and the witnessed record differ during the change |
| Encode the run in the step, as multiples of 10^10 | Labels and recoveries would need no change. But a lossy recovery orders steps by the clock, at 10^6 a second, so one into an earlier run could lower the step |
| **A rollback to new initial weights, with the run in each `Version`** | Chosen. A rollback already raises the step, publishes at once, and drops early visits and momentum |

## What was built

- `Manifest.model` and `training` are always the newest run's, and nobody trains on a record of another run. So the training side never
  handles two shapes, and needed no change. Only inference and export ask for a version's model.
- The trainer changes its model when the manifest arrives, and the inference worker when the record does. That gives the prefetch for
  nothing: a site that advertises itself as trainable under the new serial has downloaded and probed the model. No new message or record kind exists.
- A record's run is that of its published version. It is a random id and the update count at which the run began, so `update_count`, and with it
  every schedule, restarts. A number would be ambiguous once two copies of the authority have each started "run 2".
- The initial weights are seeded by the id. Otherwise two runs of one shape would start from the same hash, and labels, withdrawals and rollbacks go by hash.
- A weight file's name carries the run. A recovery from restored databases and newer files would otherwise publish the new run's weights under the old
  model. It publishes only a version of the weights' run, or else that run's initial weights.
- An answer compares the version's `ModelSpec` with the worker's, with no `await` between that and the request. A change of model fails the worker's running requests.
- The run's budget is a range of spent shares, planned like a whole budget. Planning on the lifetime curve would give a late run only the
  small allowances of its tail. The start is in the budget file and not in the reservation, so losing the file moves the run's cap. The patients' limit does not depend on it.

## On real nodes

Three nodes on two busy cores, set up from the operator guide, went from `pythia-14m` at rank 8 to `distilgpt2` at rank 2, with privacy and `auto` lookahead. This was one run, measured.
One site was killed before the push, and started again. The run began 37 s after the push, which includes that outage and two evaluations of the old run. Versions of both runs were exported with their own base model, and a query of the
old one was refused. With a share of 0.02 from 25.5% spent, the trainer reported its cap of 27.0%.

The first answers of the new run took 42 and 53 s, because the inference worker runs at a low priority and had to load the model. Loading it ahead would
remove that, at the cost of a third model in memory.

## What went wrong

- **A stall under lookahead, older than runs.** One of the first random schedules never committed the run's record. After a restart, the acceptors had the
  target's file but had not verified it. The pushed diff put the weights in memory, so nothing loaded the file, and nobody voted. A rollback takes the same path.
  The log now writes such weights again.
- **The timeout started at a site's first turn,** so it began anew as the token moved. It now starts when the site learns of the order.
- **`export --follow` was overlooked at first.** It would have loaded the new run's adapter into a vLLM server that still had the old base model. It now ends at another run.
- **One more field in `Version` failed five simulator tests** that have nothing to do with runs. An unused field did the same without this change: those tests hold for
  one sequence of record hashes. Records of a first run therefore leave the field out, and keep their bytes. Why those tests are so sensitive was not investigated.
