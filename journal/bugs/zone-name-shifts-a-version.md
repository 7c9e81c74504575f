# A version with a zone name depended on the host's zone

**Found.** An independent test of the import fixes. An older row replaced a newer one, or brought back a
retracted note.

**Cause.** The first fix for `%Z` added the host's daylight saving shift to every name but the summer one,
also to `UTC`. The shifted times were compared with those that release 0.4.0 had stored unshifted.

**Fix.** A version keeps its clock time and, separately, the offset of its zone name. Two such versions are
compared in UTC. Against one of release 0.4.0, the clock times are compared, as that release did.

**Cost.** None.

**Test.** `test_utc_version_is_independent_of_the_local_zone` and
`test_zone_name_counts_unless_an_earlier_release_dropped_it` in `tests/notes/test_note_versions.py`.
