"""Runs the engine on a simulated clock, network and disk, replayable by seed."""
