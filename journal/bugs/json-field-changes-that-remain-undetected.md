# Three changes of JSON fields are still misjudged

**Found by** an independent test of the last import fixes. All are open.

| Symptom | Cause |
|---|---|
| A renamed status that first arrives as `N` is ignored, and so are its later retractions. Release 0.4.0 refused such a file | Only retracted or draft values mark a new field as a possible status, and a known field is never one |
| A change from `patient_id` to `mrn` asks nothing | An object with only an identifier, in the first run, stores a source with the default name `mrn` |
| A file of deletions makes the next import of notes ask once | Its implied patient field makes both files count as one table |

No fix was tried before the release. The three previous changes to these rules each refused an ordinary sparse export or
reopened another case, since an omitted field and a renamed one look alike.

**Tests.** The last three in `tests/notes/test_table_exports.py`, which are expected failures.
