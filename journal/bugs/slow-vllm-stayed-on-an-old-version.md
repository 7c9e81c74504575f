# A vLLM with slow loads stayed on an old version

**Found by** an independent test of the [fix for a hung vLLM](hung-vllm-delayed-withdrawals.md), which had caused it.

**Symptom.** With loads that took longer than 5 s and than the publication interval, `export --follow --vllm` delivered every version, and vLLM got none of them.

**Cause.** A slow load now continued in the background, and the retention did not know of it. It deleted the directory that vLLM was reading, so the load failed.
Where `--keep` was large enough, loads succeeded but nothing was unloaded, because that waited for the newest step, which was never the loaded one.
A list that took over 5 s also counted as empty, so the directories of loaded adapters were deleted.

**Fix.** A directory stays while its step is in vLLM's last list, or in a load that the list may predate. A withdrawn one is still deleted at once.
Until the newest step is loaded, the `--keep` highest loaded steps stay, and the others are unloaded.

**On three real nodes,** with a version every few seconds and a mock whose loads took 20 s, five of five slow loads failed before the fix with `--keep` 1 and 3, and none after it.

**Cost.** The directory holds up to twice `--keep` versions and two more. A slow vLLM skips the versions that are published during a load, as in 0.6.0.

**Tests.** `test_vllm_advances_although_each_load_outlasts_the_retention` and `test_loaded_version_keeps_its_directory_while_the_list_hangs` in `tests/serving/test_follower_sites.py`.

**After a restart.** An independent test of this fix found that a restarted follower deleted the loaded directories while the first list was slow. It now counts every directory of the earlier process as used until that list arrives.
The test is `test_loaded_version_keeps_its_directory_while_the_list_hangs`.
