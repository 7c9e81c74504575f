"""Holds and moves weights: the cache, files, pushed diffs and fetches."""
