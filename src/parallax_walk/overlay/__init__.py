"""Mutual-TLS links, link-state routing and relaying."""
