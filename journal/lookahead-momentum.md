# Momentum and a control loop for lookahead

The runs are in `benchmarks/learning/cohorts/results.jsonl`.
