"""Converts the stores and lists of earlier releases, and looks up their digests."""
