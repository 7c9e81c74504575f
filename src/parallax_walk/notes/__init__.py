"""Clinical note datasets."""
