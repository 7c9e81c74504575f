# No acceptor was replaced while an import was awaited

**Found by** an independent test of the operator's tools. Four acceptors of nine sites stopped one by one before the upload. The quorum
was lost, and the import was never carried out.

**Cause.** A holder that waited for a rollback's weights wrote no record.

**Fix.** It writes a `membership` record if the committee must change.

**Cost.** None.

**Test.** `test_stopped_acceptors_are_replaced_while_an_import_is_awaited` in `tests/simulator/test_committees.py`.
