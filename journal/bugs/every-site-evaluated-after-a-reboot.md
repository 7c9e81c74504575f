# Every site evaluated the staged version after a reboot of all

- **Found by** a search for the CPU time that delays the first save after a reboot of 600 nodes.
- **Symptom.** If a verdict was pending, all 570 running sites evaluated the version instead of 48. Each paid for it from its held-out budget and flooded its report, and the first visits waited for the same cores.
- **Cause.** A site evaluates if it is among the first 48 *available* members of a shared order. A process that has just caught up knows few available members, or only itself, so it was always among them. A site that was cut off reasoned the same way.
- **Fix.** Where only some members evaluate, a site trusts its rank only while it reaches a majority, and from 25 ms per member (at most 15 s) after it has rejoined. No site starts once it has the planned number of reports. The order is now drawn once per version, instead of at each change of the view.
- **Test.** `tests/engine/test_evaluators_after_restart.py`: 12 of 40 sites evaluate, and all 40 did before.
- **Cost.** After a restart a verdict can come up to 15 s later. After a replacement of the committee with four members absent, it waits 40 s for the read leases anyway.
