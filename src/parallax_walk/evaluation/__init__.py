"""Measuring a staged version before it is published."""
