# Two advertisements of one sequence never converged

The test with mutated messages found this when new fields changed its draws. A copy of a site's advertisement with `is_trainable`
flipped reached one neighbor before the true one. The digests ignored the content, so that neighbor left the site out of its routes for good.

The digest now covers the content, whose hash also breaks a tie. A false copy loses, or spreads to its site, which outbids it.
The cost is one more hash for each advertisement that differs from the known one.

Test: `test_advertisements_of_equal_sequence_converge`.
