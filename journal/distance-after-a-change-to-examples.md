# Distance vouches after plain text is replaced by examples

**Found** by reading the publication check, and reproduced in its model. If a private consortium replaces its plain text by examples, versions are still
published by their distance until the next measurement shows the examples. On examples, a distance within the limit bounds nothing.

**Open.** Whether a note is an example is private, so a site cannot act on it without a noisy release. No fix was built. Ending publication by distance after
every data command needs no release, but would end it for good at sites that import nightly. A cheap release of the share of examples after each data command is left to try.
A rollback, a new `training.sequence_length` or pinned texts force a measurement.

**Test:** `test_distance_stops_vouching_when_plain_text_is_replaced_by_examples`, an expected failure.
