# An older version replaced a newer one

**Found.** An independent test of note imports. It happened with all-digit dates, `1.10` after
`1.9`, a missing version, and files beside subdirectories. A document that was created again after a
deletion was never imported.

**Cause.** Every version was a float, a number was tried before the format, a missing version
compared as equal, and a deletion had no version.

**Fix.** The format comes first, and a version keeps its kind. An order that depends on the reading
asks. So does a differing row without a version, unless its text is known to be replaced. A deletion
takes its own time or the Bundle's, and otherwise the stored version.

**Cost.** A deletion without any time cannot be ordered against a version that the store never saw;
the run [now asks](fhir-deletion-without-a-time.md) in doubt.

**Test.** `tests/notes/test_note_versions.py` and `test_only_a_later_version_follows_a_deletion`.
