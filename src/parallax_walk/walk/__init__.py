"""Transition policies and acceptor placement. Pure and seeded."""
