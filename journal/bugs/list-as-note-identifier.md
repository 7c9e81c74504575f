# A note whose identifier was a list was stored without one

**Found.** An independent reading of the import, confirmed by a run. An amendment was stored beside the old text.

**Cause.** A value that was neither a string nor a number counted as missing, which a note identifier may be.

**Fix.** Such a row fails the run. A first version also refused `false` and `[null]`, which exporters write for a
missing value; an independent test found that, and they count as missing again.

**Cost.** That export needs `--note-id-column ''` once, or a corrected column.

**Test.** `test_note_identifier_of_another_type_is_refused` and `test_null_marker_is_a_missing_note_identifier`
in `tests/notes/test_ambiguous_sources.py`.
