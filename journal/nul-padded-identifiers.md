# NUL-padded identifiers did not match

- Found by: An independent test of notes.
- Symptom: `--patient` matched no patient from a fixed-width binary column.
- Cause: The padding made the value unprintable, so it was read as hexadecimal digits.
- Fix: Trailing NUL bytes are removed, unless the value may be a small little-endian integer.
- Cost: Under four characters in a value of 2, 4 or 8 bytes still need the hexadecimal form.
- Test: `tests/notes/test_parquet_exports.py::test_nul_padding_of_a_binary_identifier_is_ignored`.
