"""Faults for clusters of real node processes."""
