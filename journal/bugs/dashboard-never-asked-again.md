# The dashboard never asked again after a token without a role

**Found by** an independent test of the clients. The tab kept the token, also across reloads.

**Cause.** Only 401 showed the form, and such a token gets 403.

**Fix.** A refusal of the status for a missing role shows the form too, with the node's message. A key with a zero-width space was also suspected, but the form's pattern refuses it.

**Test.** `test_asks_again_after_a_token_without_a_role` in `tests/serving/test_dashboard_changes.py`.
