"""Drives the rules of `protocol`, and owns the durable writer."""
