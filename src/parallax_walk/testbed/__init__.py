"""Local clusters, link shaping, faults, the simulator and the history checker."""
