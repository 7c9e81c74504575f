"""Conversions of what earlier releases stored. They run when the data is opened."""
