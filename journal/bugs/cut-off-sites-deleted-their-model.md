# Sites that were falsely stated to be stopped deleted their model

**Found by** a review of the documented limits, and shown in the simulator. After `recover --absent-sites-stopped`, sites that were only cut off went on saving. They then adopted the recovery, and dropped those saves without an alarm.

**Cause.** The recovery's declared loss covered whatever a removed site held.

**Fix, in part.** A removed site keeps the saves that a recovery drops, raises the alarm and allows `export --step`. Nothing can stop the second model during the partition: see `../ended-generations.md`.

**Cost.** A removed site that was really stopped also raises the alarm, if it is started with saves that the recovery lost.

**Test.** `test_sites_that_were_only_cut_off_keep_their_saves_and_raise_the_alarm`.
