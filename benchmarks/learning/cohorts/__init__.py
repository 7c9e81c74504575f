"""Learning with many concurrent visits, in sliding cohorts."""
