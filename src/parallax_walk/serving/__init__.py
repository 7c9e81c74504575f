"""The analyst and operator HTTP API."""
