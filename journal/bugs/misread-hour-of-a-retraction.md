# A retraction with a misread hour excludes its correction

- Found by: An independent test of the import fixes.
- Symptom: A retraction at 12:30 AM that release 0.4.0 read with `%H` excludes a correction at 9 AM.
- Cause: `--ignore-versions` does not apply to stored retractions.
- Open: If it did, any old export could undo them. Import that note with `--restore-withdrawn`.
- Test: `test_remedy_for_a_wrong_hour_format_corrects_a_retraction` in `tests/notes/test_version_precision.py`.
