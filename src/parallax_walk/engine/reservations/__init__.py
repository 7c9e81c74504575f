"""Privacy reservations: requesting them, batching them, and storing those of all sites."""
