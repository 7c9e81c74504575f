# The access log lost records, or had wrong ones

**Found by** independent tests of the API, and by a review of the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| Clients without a key pushed real downloads out of the log | A request that disconnected before its 401 kept its route's category | Only an authorized request can have that category |
| `GET /` tested keys without a record | The page checked the key itself, outside the access control | It is an ordinary route, whose refusal has the page as its body |
| A name with a lone surrogate gave 500 and no record | It has no UTF-8 encoding | It is escaped, in error messages too |
| An answer that got 503 or was cut off was logged with 200 | Its one line was written before the outcome | A second line corrects it |
| Records beyond 10,000 vanished during a disk fault | The queue's bound | They are counted by identity, route and outcome, and written as totals |
| One key's flood removed every other key's queries | The oldest file was deleted whole | See [the design](../access-log.md#what-a-full-log-deletes) |
| `/readyz` was 200 with an unwritable log until a query failed | Only a write revealed it | The node tries a write at its start |

**Cost.** Each load of the dashboard at a node with keys records a refusal, since the browser's first request has no key. `access-log` reads the files twice.
A crash between a record and its response still leaves status 200; the other order could hide an answer that was sent.

**Tests.** `tests/serving/test_access_log.py`, and `test_name_with_a_lone_surrogate_is_recorded` in `tests/serving/test_oidc.py`.
