# A header on every note counted as repetition

An independent test of versions saw 11 or 12 of 12 healthy versions held as `repetition`.

A repeated string is normal if two sites have it in a tenth of their notes, but it was sought only in the scored
rows. Those are one window of each long note, and with pinned texts no note at all. Now a site searches up to 256
whole held-out notes, or training notes if it has none, whatever the loss source. It reads none with privacy or
without its consent. Pinned texts that have the string still make it normal.

Cost: those notes are read for each version whose samples repeat.

Test: `test_header_is_found_in_long_notes`.
