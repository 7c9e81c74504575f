"""The parts of `benchmarks.faults.fsync_check`."""
