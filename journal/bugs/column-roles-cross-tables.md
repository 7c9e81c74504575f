# One table's roles disabled the default columns of another

**Found.** An independent test of note imports. Examples lost their answers after a table of notes,
and `--note-id-column ''` kept a second system's amendments from replacing anything.

**Cause.** A column with a default name was never asked about, even if a remembered role disabled
it.

**Fix.** The run asks unless that column was in the remembered table, or for identifiers, unless the
columns are the same.

**Cost.** One question for such a table. JSON objects may omit null fields, so they are asked about
only if every object of the file lacks a field of the remembered table. A night in which that field is
always null has the same bytes as such a second system, so it asks too, once for each set of fields.

**Test.** `tests/notes/test_source_answers.py`.
