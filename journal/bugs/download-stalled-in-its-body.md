# A download that stalled in its body held up the client

**Found by** a review of the clients. An export waited for the whole timeout of 120 s although another site answered, and a follower applied no withdrawal meanwhile.

**Cause.** The check for a silent site ended with the response's headers.

**Fix.** It also runs while the body is copied.

**Cost.** One thread for each download. A vLLM server that hangs still delays each of the follower's polls by that timeout.

**Test.** `test_download_that_stalls_in_its_body_goes_to_the_next_site` in `tests/serving/test_hung_sites.py`.
