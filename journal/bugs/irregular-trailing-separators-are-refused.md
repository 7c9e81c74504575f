# A quoted CSV file with irregular trailing separators could not be imported

**Found.** An independent test of the import fixes. If the wider rows came later, `--skip-bad-rows` dropped them,
retractions included.

**Cause.** The check for shifted cells ignored whether the export quotes its notes, and no option overrode it.

**Fix.** A file with a quoted note is exempt, and so is a run with `--quoting standard`. Otherwise the whole file
fails, and no row is skipped.
A row that is no wider than the header, with its trailing separators, is exempt too.

**Cost.** `--skip-bad-rows` cannot leave out a shifted row of this kind.

**Test.** `test_quoting_export_may_have_irregular_trailing_separators` in `tests/notes/test_ambiguous_sources.py`.
