# A JSON system with fewer fields inherited status codes

- Found by: An independent test of notes.
- Symptom: A second system's draft was stored and its final report retracted.
- Cause: Any subset of known fields counted as the same source, because exporters omit null fields.
- Fix: A new subset inherits only if its file also has all fields of a known source. Files with one
  note each count as one file. Otherwise the run fails if it used an inherited answer.
- Cost: A small export in which every object omits a field asks once for that set of fields, if it
  needs custom status codes or a version format.
- Test: `tests/notes/test_source_answers.py::test_json_export_with_fewer_fields_inherits_no_status`.
