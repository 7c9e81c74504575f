"""Publishing versions and answering reads."""
