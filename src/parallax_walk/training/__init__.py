"""Training and inference in worker processes."""
