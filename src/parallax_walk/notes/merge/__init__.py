"""Merges the changes of a run into the store, whatever their order."""
