"""Visits: batches, the optimizer, rounding and replay."""
