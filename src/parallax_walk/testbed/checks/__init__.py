"""Checks of a run against the promises."""
