# What the fixes of 0.7.0 cost

The baseline is release 0.6.0 (`cd6ee57b`). Each figure is copied from the linked entry, which has its method. *Real* means real node processes, and a list has the runs in order.
*Not measured* means that the figure follows from the rule or the code. Costs of a few bytes or one more file read are only in the entries.

No stored format, wire version or protocol level changed. New fields, messages and tables are appended, and release 0.6.0 ignores them.

| Kind | Change | Cost | Basis |
|---|---|---|---|
| All | [The releases on 32 cores](full-size-runs.md#from-step-0-with-the-defaults): 600 sites, defaults, the first 200 s, `8f5ea7fb` | A gain: 15.8, 14.1, 16.0 updates a second instead of 12.6, 12.1, 13.3. An update takes 9.2, 9.3, 9.0 MB instead of 8.3, 8.6, 8.5, and a median read 175, 193, 170 ms instead of 159, 163, 163 | Real |
| | [The same under churn](full-size-runs.md#under-churn): depth 256, `9a23e740` | A gain: 218, 217, 215 sites compute instead of 107, 107, 116. They take 72, 71, 71 GB instead of 53, 58, 59, and the token was regenerated 1, 1, 3 times instead of 1, 0, 0 | Real |
| | [The importers compared](doubtful-versions.md#verification): 2,000,000 CSV notes, `b3eb6538` | A first import takes 211, 210 s instead of 194, 194, or 8% longer. A repeated export takes 170, 174 s instead of 154, 144, or **16% longer** | Real, one round with all four at once |
| | [The releases compared](full-size-runs.md#default-settings): 600 sites, defaults, `ad4a6429` | 7.3, 7.8, 7.4 MB an update instead of 6.4, 6.4, 6.6. A median save takes 1.6 s instead of 1.2 to 1.3. The rate shows no change from step 5,400 on: 43.8, 30.9, 36.9 a second against 33.8, 36.7, 34.2 | Real |
| Rate | [A snapshot for each round](full-size-runs.md#the-two-designs-for-backups), against diffs alone | The median rate of 600 sites is 8% lower, on machines with more steal | Real |
| | [The same](round-snapshots.md#decision) | 2 to 5%, and 8% in one run with a slow region | Simulated |
| | [A save needs a backup](backup-evidence.md#cost) | None beyond the spread among 600 sites without faults: 12.5, 12.9, 13.6 a second against 11.8, 13.1, 13.0 | Real |
| | [A tour's last sites keep their share](bugs/last-sites-of-a-tour-lost-updates.md) | 4 to 11% with unpredictable visits and short rounds. None under churn or with 0.5 s visits | Simulated |
| | [Repairs of a late log](faults-at-full-size.md#2000-sites) | 2,000 sites made 33.9, 18.0, 21.1 updates a second against 41.8, 32.0, 26.6 before them. They also had more steal, so the cause is open | Real |
| | [Exclusions end within a number of turns](bugs/exclusions-without-a-bound-in-handoffs.md) | Where turns take under 0.6 s, a trainer that always hangs takes over 5% of the time | Not measured |
| | [A trainer outranks inference](bugs/site-lost-every-visit-unnoticed.md) | While a CPU site trains under lookahead, its queries get a quarter of the core instead of half | Not measured |
| | [Doubtful versions in an import](doubtful-versions.md#verification) | 4% more instructions. 2,000,000 notes take 0.98 to 1.02 times as long on an idle machine | Real |
| Bytes | [A snapshot for each round](round-snapshots.md#on-real-nodes) | 4% of the traffic of 600 sites. Among 20 sites, 8.6, 9.9, 8.9 MB an update instead of 5.2, 4.6, 4.8 | Real |
| | [The prefetch of checkpoints](checkpoint-prefetch.md#with-a-cost-of-cpu-time) | 6.6, 6.3, 6.1 MB an update instead of 5.7, 5.5, 5.8 among 120 sites. It is now sent only from depth 48 on | Real |
| | [Ready sites first](ready-sites-first.md#results) | With long visits a handoff crosses 3.3 links instead of 1.5. The effect on learning is not measured | Method not stated |
| | [Rounds carry the log's rows](bugs/save-did-not-wait-for-rows.md) | About 1 kB a link, for one record in five among 17 members | Not measured |
| | [Clients poll for withdrawals](client-withdrawals.md#cost) | One request to each URL every 5 s. A follower sends two a second to each | Not measured |
| Delay | [A round waits for its snapshot](round-snapshots.md#on-real-nodes) | At most 1 s. Among 20 sites a median save takes 0.95 to 1.02 s instead of 0.51 to 0.54, and among 600 about 0.2 s more | Real |
| | [A lost backup is made again](backup-evidence.md#cost) | One restart in six needed a download, for which all saves wait: 0.2 s there. For 84 MB at 20 Mb/s that is up to 34 s | Simulated; the 34 s not measured |
| | [A diff is appended in transit](diff-quorum.md#what-it-costs) | A save's p99 is 2.1 to 2.4 s instead of 1.9 to 2.05. [An undeliverable diff](bugs/diff-in-transit-never-arrived.md) stops saves for about 4 s instead of 0.4 | Simulated |
| | [Retries back off](bugs/retries-deepened-an-overload.md) | While no link changes, a lost diff is sent again after 9 s instead of 1.2, and a read's second retry comes after 1 s instead of 0.5 | Not measured |
| | [Queued checkpoints are awaited](bugs/checkpoint-timeouts-filled-a-shared-link.md) | A lost one is requested again after 26 s, for 16 MB at 20 Mb/s | Not measured |
| | [A busy coordinator yields](bugs/overloaded-coordinator-was-replaced.md), and [limits follow the commits](bugs/late-log-fetched-complete-weights.md) | A slow acceptor keeps its seat 1.5 s longer, a suspended one 5 to 15 s, and four equally starved ones up to ten times as long | Not measured |
| | [Only drawn sites evaluate](bugs/every-site-evaluated-after-a-reboot.md) | After a restart, a verdict comes up to 15 s later | Not measured |
| | [A rebuild asks restarted sites](bugs/rebuild-ignored-a-restarted-site.md) | A recovery whose source fails takes up to 30 s longer | Not measured |
| | [A charged visit outlives a restart](stored-visits.md#options), also [the holder's](bugs/stop-abandoned-the-holders-visit.md) | A stop takes up to one visit longer: 4.7 s instead of 1.2 with early visits of 4 s | Real |
| | [An import keeps a charged visit](bugs/imports-dropped-charged-visits.md) | One that amends or retracts notes can last until the site's next turn | Not measured |
| | [A removal finds reissued notes](bugs/removal-missed-reissued-notes.md) | 2.7, 2.1, 2.3 s instead of 2.1, 1.8, 1.7 with 500,000 notes | Real |
| Availability | [No record is witnessed without a backup](backup-evidence.md#what-is-gated) | Above 16 members, saves and publications wait for one without a deadline | Not measured |
| | [A wiped site revives no generation](bugs/wiped-site-revived-an-ended-generation.md) | With 9 to 13 members, wiping a majority needs `parallax recover`, even if four acceptors survive | Not measured |
| | [Neighbors expose a disk image](ended-generations.md#exposing-the-image) | From nine members on, a pause can need more sites or `recover`. Sites that kept dropped saves wait for an operator | Not measured |
| | [A missing share hides no image](bugs/missing-share-hid-a-disk-image.md) | The site neither relays nor answers until its share is back | Not measured |
| | [`--first-start` is refused after a wipe](bugs/first-start-advised-after-a-wipe.md) | One copied state directory rules the option out | Not measured |
| | [The earlier guarantee applies first](bugs/earlier-guarantee-applied-too-late.md) | A site that first starts after a weakening must state its limits once | Not measured |
| | [Neighbors remember removals](removals-after-a-rollback.md#cost) | A site that is rebuilt without its list needs `--confirm-restore` | Not measured |
| | [Doubtful versions ask](doubtful-versions.md#verification) | A question for each faulty export. Modeled years ask as often as before, 2 to 4 times | Modeled |
| | [Unseen rows ask](unseen-rows.md#results) | Of 15,000 random feeds, 636 whose presumed order was right now ask. In 1,204, a question replaces a wrong result | Modeled |
| | [Stricter sources](bugs/added-identifier-column-misses-retractions.md) | A new identifier column needs a full export, and [files below `mrn=78/`](bugs/text-files-ignore-directory-columns.md) one `--ignore-column` | Not measured |
| | [Late returners join the next round](bugs/returning-sites-held-up-the-round.md) | Such a site loses its turn in that round | Not measured |
| | [A suspended holder does not get the token again](bugs/suspended-holder-got-the-token-again.md) | That site waits for the next round | Not measured |
| | [Queued heartbeats keep no token](bugs/queued-heartbeats-kept-the-token.md) | A running holder behind a growing queue loses its visit | Not measured |
| Model | [Uncharged probes after 8 uncommitted visits](bugs/retries-spent-a-whole-budget.md) | Each repair adds one step of noise, which the ledger counts as a visit | Not measured |
| Memory, disk | [Acceptors keep the next diffs](bugs/pool-evicted-the-next-diffs.md) | 170 MB instead of 83 at depth 384, for 16 MB | Not measured |
| | [Workers copy the base model](bugs/overwritten-model-file-changes-answers.md) | 260 MB more for each CPU worker, at 135 million parameters in bfloat16 | Method not stated |
| | [64 pinned steps](bugs/other-pins-ended-a-bulk-job.md) | Up to 56 more version files | Not measured |
| | [A follower keeps what vLLM loads](bugs/slow-vllm-stayed-on-an-old-version.md) | Up to twice `--keep` versions and two more | Not measured |
| Format, protocol | [Order of `saved` events](bugs/committed-updates-without-saved.md) | One of an epoch can follow one of the next | |
| | [Finished JSON is validated](bugs/finished-json-violates-schema.md) | A new dependency, and status 400 for an answer that repeats a key | |
| | [The follower reports withdrawals](bugs/follower-misses-versions-and-withdrawals.md), and [bulk jobs refuse short rows](bugs/bulk-job-answers-cut-prompt.md) | A new kind of output line, and a stricter input format | |
| | [Beside release 0.6.0](../docs/upgrades.md#beside-release-060) | Several fixes hold only once the other members have them | |
