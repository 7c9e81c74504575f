# A site's evaluation on its own notes

## Problem

In a run of six corpora, one site's loss rose from 5.00 to 5.16 while the largest site's fell from
5.48 to 3.15. No site could see this. An exact figure costs no privacy budget only if nothing that
leaves the site depends on it, including timing.

## Options

- **A command that loads its own model.** It is best isolated, but needs a second copy of the base
  model, which an 8B model on a 24 GB GPU has no room for, and gives the dashboard nothing.
- **Reusing the publication check's sample.** With privacy it is drawn rarely and at random sites.
- **Evaluating every version.** It takes about 100 s on a CPU, and versions come every two minutes.
- **On the operator's request, in the inference worker.** Chosen. Reports to other sites go first, but
  can wait for one step, and analysts share the worker. So the schedule is a function of the request:
  reserved times for reading and encoding, and `note_count` rows padded to the full window. A site
  without held-out notes runs it all before it reports the error. Failures have HTTP status 200,
  because `/metrics` counts statuses. As in the private step, a reservation that overruns doubles.
  The test compares schedules; wall-clock timing was not measured.

## Results

`benchmarks/serving/local_evaluation.py`, pythia-14m, four nodes, no privacy, 256 notes, 94 to 119 s each.

| site, step | base | version | stock PEFT | PEFT on fresh texts | accuracy | stock PEFT |
|---|---|---|---|---|---|---|
| labels, 71 | 8.0076 | 0.4690 +-0.016 | 0.4690 | 0.4509 | 13.67% +-2.2 | 13.67% |
| labels, 130 | 7.7058 | 0.0113 +-0.004 | 0.0113 | 0.0110 | 98.44% +-0.8 | 98.44% |
| labels, 221 | 6.9441 | 0.0082 +-0.003 | 0.0082 | 0.0040 | 98.05% +-0.9 | 98.05% |
| plain text, 308 | 4.3602 | 3.3907 +-0.072 | 3.3907 | 3.6363 | | |

The base losses also equal PEFT's. On plain text the fresh texts are 0.25 higher, which is 3.4 reported
errors. They have a sampling error too, and the benchmark gives no patient ids, so texts of one document
can be in both splits. The two causes were not separated.

With its notes replaced by kernel documentation, a site was reported as worse off: 4.81 for the base
and 6.49 for the version, a change of +1.68 +-0.08.
