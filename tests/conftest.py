import os

# Tests run in parallel processes, where each library's own thread pool only spins.
os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
