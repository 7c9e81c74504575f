# Withdrawn weights were served under another step or hash

- **Found by:** independent tests of the API and of a record of requests.
- **Symptom:** After an import of a version's export, a withdrawal of the version left every site answering from the copy. After a rollback,
  `withdrawn_steps` lacked the second step, so `export --follow` kept it. An export without `provenance.json` could be imported after its
  withdrawal.
- **Cause:** Sites compared one hash, and knew a second step only while it was the newest. An import has another hash.
- **Fix:** Sites [derive the names of the values](../weights-identity.md), and resolve every order to all of them. The API lists the hashes,
  a model card has `values_hash`, and an upload of withdrawn values is refused. A staged version that is withdrawn is held, so it pauses no
  read. The files of a withdrawn rollback target and of a withdrawn discarded best are deleted.
- **Cost:** A site reads each version with a paged hash once more. Version lists have a further field, and the database a further value.
- **Test:** `tests/evaluation/test_withdrawn_values.py`, `tests/evaluation/test_random_version_orders.py`, `tests/adapter/test_identity.py`.
