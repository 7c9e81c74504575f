"""Readers for the source formats of `parallax data prepare`."""
