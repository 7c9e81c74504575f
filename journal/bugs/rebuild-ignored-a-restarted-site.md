# A rebuild ignored a site that had restarted, and a recovery discarded its diffs

**Found by** a review of the design, and then shown on 24 real nodes by an independent test of durability.

**Symptom.** The log's disks were lost. During the rebuild, the site with the only backup of one update was stopped for 5 s.
The walk stayed paused for two minutes after its return, and `recover` in that time discarded saves that its disk held.

**Cause.** One table recorded every failure to get a file, by site, for 120 s. It did not tell a damaged file from a stopped process,
and the planner of a recovery read the same table. Merely leaving stopped sites out of it was no fix: their reports still listed the
diff, so each poll started a rebuild that failed at once.

**Fix.** A rebuild uses only the reports of reachable sites. A failure counts against one process, for 5 s at first and then twice as long
each time, so a restarted site is asked at once. The next rebuild continues from the weights that the failed one had reached.
A recovery forgets all earlier failures, tries each file twice, and waits 30 s for a source that stops during its rebuild.
A random schedule then stopped the planning site itself, and the next plan, a second later and elsewhere, did without its diffs. So a plan that lacks the newest weights
waits in the same way for any site that has stopped since the fence.
Its plan names the sites that still did not deliver. An error of the local job, such as a lack of memory, no longer counts against the source.

**Cost.** A recovery whose source fails takes up to 30 s longer. A failed rebuild keeps one set of weights in memory until the walk resumes.

**Tests.** `tests/engine/test_rebuilds.py`.
