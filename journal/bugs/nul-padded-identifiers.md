# NUL-padded identifiers did not match

- Found by: An independent test of notes.
- Symptom: `--patient` matched no patient from a fixed-width binary column.
- Cause: The padding made the value unprintable, so it was read as hexadecimal digits.
- Fix: Trailing NUL bytes are removed. A value of 2, 4 or 8 bytes with under four characters may be a
  little-endian integer, so its column decides, and the source remembers that. An unprintable value means
  integers. A longer text, or only numbers without leading zeros, means text. Otherwise the run asks.
- Cost: The first import reads such a column twice. A first export of integers whose bytes are all digits,
  such as 49 to 57 alone, is read as text.
- Test: `tests/notes/test_parquet_exports.py::test_nul_padding_of_a_binary_identifier_is_ignored`.
