# A hung vLLM delayed each poll of the follower by two minutes

**Found by** reading the follower's loop, and reproduced with the mock of vLLM.

**Cause.** The loop that applies withdrawals waited for each request to vLLM, whose timeout is 120 s.

**Fix.** It waits 5 s. The request then continues in a thread, at most one for each route, and a later poll takes its response.
A shorter timeout alone would never finish a slow load. A hung load does not hold up an unload.

**Cost.** A load of over 5 s prints a warning.

**Test.** `test_hung_vllm_holds_up_no_withdrawal` in `tests/serving/test_follower_sites.py`.
