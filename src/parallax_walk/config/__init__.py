"""The consortium manifest and the per-site configuration."""
