# A correction with the version of a retraction was dropped

- Found by: An independent test of the importer.
- Symptom: A note that was retracted and signed again on one date, or deleted and inserted by a feed, was lost even with
  `--deleted-notes keep`.
- Cause: A deletion won every tie, and every conflict in a source without versions.
- Fix: The tie asks if the deletion may be of another text of the note. Random histories then found the same loss beside
  an undated or a future retraction, and an answer that also overruled a second retraction of the same day.
- Test: `tests/notes/test_unreliable_versions.py` and `tests/notes/test_faulty_histories.py`.
- Cost: A question if a stored note is amended and retracted under one version, and the retraction does not quote the
  new text.
