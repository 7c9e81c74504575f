# Different `fullUrl`s split the versions of one resource

**Found.** An independent test of FHIR histories. An undone link or an outdated text applied.

**Cause.** Versions were compared by the server of each entry, and a URN counted as a server of its own.

**Fix.** The hosts on one page are one server, and a URN names none. If a later version of another host would undo a
link or outdate a document, the run fails and names `--server-alias`.

**Cost.** Two servers with such equal ids must be imported in separate runs.

**Test.** `test_versions_with_other_full_urls_are_one_resource` and `test_patient_of_another_server_outdates_no_link`
in `tests/notes/test_fhir_histories.py`.
