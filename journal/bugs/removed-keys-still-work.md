# Removed keys still worked

**Found by** an independent test of the API, and by a review of the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| A signing key that the issuer had removed worked once more, hours after one failed fetch | A failure marked the issuer as down until the next fetch, and tokens did not wait for that | A failure counts for 10 s |
| Removing the last API key opened the API at the next start | Only the process remembered that keys were required | The file `keys-required` in the access log's directory does, which is neither wiped nor restored with the state |
| Old keys worked while the disk of `node.toml` hung | The reload returned its last value after 1 s, as is right for a certificate | Requests wait for up to 10 s, and then get 503 |

Refusing to start without keys was rejected: it would take the site out of the walk because of its API.

**Not fixed.** A token works until it expires although its issuer has revoked it, and signing keys serve for 6 hours while the issuer is down.
A node that verifies tokens itself cannot learn either without the issuer; see [single sign-on](../single-sign-on.md).

**Cost.** Returning to a node without keys needs the deletion of that file. A node with keys answers 503 while it cannot start the thread that checks
`node.toml`. While the issuer hangs, a token that arrives more than 10 s after the last failure waits for another fetch.

**Tests.** `test_old_failure_does_not_admit_a_removed_key` in `tests/serving/test_oidc.py`, and `tests/serving/test_key_changes.py`.
