# Distance vouched after plain text was replaced by examples

**Found** by reading the publication check, and reproduced in its model. If a private consortium replaced its plain text by examples, or added some, versions were still
published by their distance until the next measurement. On examples, a distance within the limit bounds nothing.

**Cause.** Only a measurement released the share of examples, and small sites skip measurements while the distance is small.

**Fix.** Distance counts only together with the evaluators' shares of examples, for the notes that they have now. A site repeats its last released share for free while
the id of its last data command is unchanged. Otherwise it releases that one statistic of a report, with the same sample and noise, charges it, and announces the cost first.
The id changes with every command, whether or not a note changed, so the occasion of a release depends on no note. Shares that show examples hold versions until a
measurement. One site's share above four errors suffices, and all evaluators are asked instead of three.

**Cost.** At most 1/24 of a report after a data command, and at most six times between two reports, so a quarter more at worst. After the sixth, versions wait for
a measurement. Up to 48 sites compute the distance. Members can tell that a data command took place.
Reports have two appended fields, and records one.

**What remains.** A share within the noise passes as plain text, in a measurement too.

**Rejected.** An exact flag would reveal whether one patient's note is an example. Ending publication by distance after every data command would end it for good
at sites that import nightly.

**Tests:** `test_distance_stops_vouching_when_plain_text_is_replaced_by_examples`, `test_distance_stops_vouching_when_examples_are_added`
and `test_example_share_is_released_once_after_each_data_command`.
