# A revoked site kept its links

**Found by** an independent test of membership changes, in two ways. Every command exited 0.

**Cause.** A copy of the authority from before a site's new key revoked only the old key, and `reconcile`
then added the new one. Separately, a signature writes the archived manifest and then `manifest.json`.
After an interruption between the two, the repeated command found nothing to change, and the operator
pushed the old `manifest.json`.

**Fix.** `reconcile` compares both histories with their newest common manifest. A site that either
revoked since then loses all its keys, and a warning states the result for every revoked site. Each
command that reads the authority, and `push` of a file in it, first completes an interrupted signature.

**Cost.** If one copy revoked a site and the other gave it a new key in good faith, the site needs yet another key.

**Tests.** `test_revocation_covers_a_key_that_its_copy_did_not_know` and
`test_repeated_command_completes_an_interrupted_signature`, in `tests/admin/`.
