"""A regular package, because a dependency installs another one named `benchmarks`."""
