# Short binary identifiers of 0.4.0 collided with other numbers

**Found.** A reading of the code during the first fixes to note imports. After the upgrade, the binary
identifier 31 named the stored patient 1.

**Cause.** Release 0.4.0 digested the hexadecimal bytes, and did not store the column's type.

**Fix.** The first such row asks for `--earlier-id-type`. If it was binary, colliding numbers keep
their earlier form, also in `data remove`.

A text column's 3132, or `--patient 3132`, still matched the binary 12. Asking at each such number would
stop every site with a patient 31. So conversion tests the digests of all 10,000 encoded forms and of their
neighbors at a distance of 10. It asks if the store and the site's list have 16 more forms than neighbors of their length, or
if the store has only forms. Each such source has its own answer.

**Cost.** 30,000 digests and one scan of the identifiers, once. A tiny store with only numbers such as 31
and 35 asks needlessly.

**Not fixable.** A few such identifiers, until a binary export has been answered. From one copied directory,
0.4.0 writes byte-identical files for the binary 12 and the text 3132, and removing either lists the same
entries. So a question there would also stop the ordinary removal of patient 35 or 3132.

**Test.** `tests/releases/test_notes_0_4_0.py`.
