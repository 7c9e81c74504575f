"""A recorder and a checker of the promises that share no code with the testbed's checker."""
