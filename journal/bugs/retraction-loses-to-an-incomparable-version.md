# A retraction lost to a version that did not compare with it

- Found by: An independent test of the importer.
- Symptom: Exit status 0, and the text stayed in training, after local times east of UTC, a repeated hour, a date in the
  future or another source's counter.
- Cause: Any two versions of one type were ordered, and a time without a zone was compared with the import's clock.
- Fix: Such pairs stay unordered and ask, and the stored note is withheld until the answer. See [doubtful
  versions](../doubtful-versions.md).
- Test: `tests/notes/test_unreliable_versions.py` and `tests/notes/test_faulty_histories.py`.
- Cost: A question in each such case, and a row for each outdated retraction or future version.
