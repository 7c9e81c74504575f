"""The parallax command."""
