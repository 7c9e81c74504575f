# An issuer that replaced a key without a new id locked out its users

**Found by** an independent test of single sign-on. For up to 5 minutes new tokens got 401, which ends followers and bulk jobs, and the old key's tokens still worked.

**Cause.** The node read the keys again only for an unknown `kid`.

**Fix.** It also does so if no known key has signed the token. If the issuer is then down, the answer is 503. An independent test found that the first fix gave 401.

**Cost.** The refusal of such a token takes up to 2 s, which is the least time between two fetches.

**Test.** `test_key_is_replaced_without_a_new_id` in `tests/serving/test_oidc.py`.
