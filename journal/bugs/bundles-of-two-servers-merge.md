# Equal subject ids in the Bundles of two servers became one patient

**Found.** An independent test of the import fixes. A reading also suggested, and a run confirmed, that a server
behind a proxy failed every export with an absolute link or replacement.

**Cause.** The store recorded only whether a subject's host was that of its own entry, so each server's patients
counted as local. No answer could say that two hosts are one server.

**Fix.** The store records the host itself. That alone would ask about every patient after a server moves, so
the question has a remembered answer, `--server-alias HOST=HOST`. It applies to links and replacements too.

**Cost.** One question for each further host of a server.

**Test.** `test_equal_subject_ids_in_bundles_of_two_servers_ask` in `tests/notes/test_nightly_exports.py`, and
`test_second_host_of_a_server_is_asked_about_once` in `tests/notes/test_retractions.py`.
