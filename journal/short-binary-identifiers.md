# Short binary identifiers of 0.4.0 collided with other numbers

**Found.** A reading of the code during the first fixes to note imports. After the upgrade, the binary
identifier 31 named the stored patient 1.

**Cause.** Release 0.4.0 digested the hexadecimal bytes, and did not store the column's type.

**Fix.** The first such row asks for `--earlier-id-type`. If it was binary, colliding numbers keep
their earlier form, also in `data remove`.

A text column's 3132, or `--patient 3132`, still matched the binary 12. Asking at each such number would
stop every site with a patient 31. So conversion tests the digests of all 10,000 encoded forms and of their
neighbors at a distance of 10. It asks only if the store has no neighbor, and has 16 forms or nothing else.
Each such source has its own answer.

**Cost.** 30,000 digests and one scan of the identifiers, once. A tiny store with only numbers such as 31
and 35 asks needlessly. A store that mixes both column types is recognized only once a binary export has
been answered, and the site's list alone is not examined.

**Test.** `tests/releases/test_notes_0_4_0.py`.
