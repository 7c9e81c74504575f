"""Token consensus. Pure: no I/O, clock or random source."""
