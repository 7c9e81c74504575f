# The dashboard mixed runs, users and withdrawn versions

**Found by** an independent test of the dashboard in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| After a withdrawal and a reload, it answered from a lower step | The highest step was a variable of the page | It is in the browser's storage, for each consortium, and every answer is checked against it |
| Two runs were one curve and one table | The summary ignored the run | The curve samples only the current run's slots, and the table names each version's run |
| A run's start was listed as a rollback | Both are records of one kind | A record with no update in its run is a start |
| "This site is better off with step N" stayed after N was withdrawn | The evaluation was stored as finished text | The node checks the version whenever the evaluation is read |
| A withdrawal was reported as a missing quorum | Both have the code `version_unavailable` | The page shows the node's message, unless that advises `min_step` |
| Old fleet rows lost their time | An error replaced the line that had it | Every line names the time of the rows |
| The next user saw the last one's prompt | Signing in only hid the page | A 401 reloads the page. Clearing each element would miss the next one that is added |

**Cost.** A user whose token expires loses an unsent prompt. From the second run on, a refresh reads about 20 more records to find the run's start.

**Tests.** `tests/serving/test_dashboard_changes.py`, in Chromium.
