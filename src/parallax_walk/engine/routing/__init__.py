"""Messages between sites, link state and gossip."""
