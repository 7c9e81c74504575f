"""Adapter weights: integer grid, diffs, hashing and export. NumPy only."""
