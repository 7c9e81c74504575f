"""The durable state directory."""
