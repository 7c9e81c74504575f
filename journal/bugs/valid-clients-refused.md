# Valid clients were refused

**Found by** independent tests of the API.

| Symptom | Cause | Fix | Test in `tests/serving/` |
|---|---|---|---|
| Every key got 503 after a link to `node.toml` was switched to a broken file and back | The file equaled the last one that had loaded, so nothing cleared the error | A failed load forgets that file | `test_key_changes.py` |
| Tokens got 503 behind a proxy with a password | urllib3 ignores the credentials in the URL | They are sent as a header, and kept out of messages | `test_oidc.py` |
| Tokens got 401 if one key id was listed for two algorithms | The keys were a map by id | Each key of the id is tried | `test_oidc.py` |
| The message of the OpenAI client's `parse` could not be sent back | Its field `parsed` was unknown | It is ignored, since it repeats `content` | `test_structured_output.py` |
| With a hung second URL, queries failed and a bulk job stalled although the first site was healthy | The client asked the busy first site not to queue, spent its whole timeout at the second, and never returned | The round that may queue always takes place. A request leaves a site that has answered none of the [polls](../client-withdrawals.md) for 15 s | `test_hung_sites.py` |

**Cost.** A site that stalls for 15 s loses a running request to another site.
