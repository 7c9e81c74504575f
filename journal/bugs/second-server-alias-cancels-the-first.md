# A second alias of one host cancelled the first

**Found.** An independent test of the import fixes. After `a=b` and `a=c`, every run from either host asked again.

**Cause.** The answer was stored under its left host, and two answers to one question count as none.

**Fix.** It is stored under both hosts.

**Cost.** None.

**Test.** `test_server_has_several_aliases` in `tests/notes/test_fhir_histories.py`.
