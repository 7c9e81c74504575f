# A document without a version stays out after the retraction of an earlier run

**Found.** An independent test with random FHIR histories. A document without `meta.lastUpdated` was deleted or entered
in error, and a later run omitted its new text.

**Cause.** Only a later version brings back a retracted note, so that an old export cannot. `response.lastModified`
orders documents within one run, and is not stored as their version.

**Open.** Without any time, the rule is right: an old export looks the same. With `response.lastModified` the order is
known, but a fix must compare that time with stored versions and retractions. A refusal would stop
ordinary newest-first histories. `--restore-withdrawn` stores the document.

**Failed attempt.** Storing `response.lastModified` as the version admitted the document, but broke the repetition of a history
whose latest entry has no text.

**Test.** The expected failure `test_unversioned_document_follows_the_retraction_of_an_earlier_run` in
`tests/notes/test_fhir_histories.py`.
