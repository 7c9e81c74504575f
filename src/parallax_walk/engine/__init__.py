"""One site's behavior, written against a Host that is real or simulated."""
