# The first sites of a cohort started late

A request for a checkpoint that precedes the walk's first update cannot allow for a download, because no interval is known. Its cohort of eight
was answered when its sites were due on average, which is too late for the first ones at depth 1. In a simulation of 24 equal sites, one passed in the
first round, and its update was 21 updates old.

A cohort is now also due as soon as one of its sites should have started. The rule existed for the holder only.
