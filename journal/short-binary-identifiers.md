# Short binary identifiers of 0.4.0 collided with other numbers

**Found.** The developer of the first notes fixes, who left it open. After the upgrade, the binary
identifier 31 named the stored patient 1.

**Cause.** Release 0.4.0 digested the hexadecimal bytes, and did not store the column's type.

**Fix.** The first such row asks for `--earlier-id-type`. If it was binary, colliding numbers keep
their earlier form, also in `data remove`.

**Cost.** A text column's 3132 still matches the binary 12 of 0.4.0. That store equals one in which
3132 itself was stored or removed, so no rule is right for both.

**Test.** `tests/releases/test_notes_0_4_0.py`.
