# Slow sites: early starts, passes and debts

## The problem

Release 0.5.0 had a mechanism for each kind of slowness: yields with readiness notices, a controller for the mean age, a backoff in rounds after failed visits, two
monitors that counted lost turns and undelivered updates as failures, and sites that took themselves off the route when suspended or congested. Each needed the slow site to notice
its own condition. Seven expected failures showed the gaps: a slow budget disk took 50 of 60 s of the walk, a site with throttled uploads had every turn regenerated, and
a healthy site left the route with its only, suspended neighbor.

All figures below are simulated.

## With lookahead: start early, or pass

The token measures one number for each site, the *turnaround* from its ancestor's record until its diff is staged. It covers a slow GPU, link and disk alike.
A site starts that many times earlier. A site that is late all the same passes, and its update commits a round later.

**A pass is no free replacement for a yield.** A yield cost a few updates of age, and a pass costs a round: 600 at 600 sites. If the 12% of sites that are slow passed in every round, the
mean age at depth 8 would be about 80. So known slow sites start early, and the grace before a pass grows with the ratio of a round to a turnaround. A slow site still passes once, before it is known.

**The token waits, and that is its pacing.** At depth d, site i starts when the token is d turns away, so the token reaches it about one turnaround later, in bursts. A holder waits until a typical site
would be ready. No clock or rate has to be agreed.

Wrong guesses, in the order found:

| First rule | What happened | Now |
|---|---|---|
| Scale all start distances down by the mean slowdown, rounded | One site at 30 times the median, which passes anyway, lowered depth 4 to 3 among 16 sites: 279 updates for 370 | A site that cannot start in time counts by the share of its turns that have an update, and the result is rounded up. Within 5% of the healthy rate |
| A slow site never makes the token wait | One that was first in a burst passed although it had started on time | It waits like any other if a round is long enough for its lead |
| Count the end of a tail of diffs in slots | Each reservation record ended it one update early: ages of 3 to 5 at depth 1 | Steps |
| **A late site always passes** | When all 32 sites became 5 or 30 times slower at depth 3, there were 105 and 418 passes in 12 turnarounds. Each pass let one more visit start, so soon every site computed at once at a rate meant for 4 | Holders wait once passes exceed a fifth of the turns. At most 9 passes |

The last would have been a learning failure, not only a slow walk. A longer `sequence_length`, or a stall of the reservations, is enough to cause it.

A site at eight times the median has a quarter of the updates because it keeps the token in its fourth turn. That equals a least round time of two turnarounds,
and applies only where such a site exists.

One of 30 sites was impaired for 100 s, at depth 10 with 2 s visits, in single runs. Its own share is 3.3%.

| Impairment | Updates, of 532 | As an acceptor |
|---|---|---|
| Visits 20 times as long | 514 | |
| Hung trainer | 509 | |
| Writes take 2.5 s | 535 | 537 |
| One link at 3 kB/s, undeclared | 504 | |
| Suspended for 1.85 of every 2 s | 486 | 493 |
| All its links at 3 kB/s, undeclared | 439 | 461 |

The last two miss the target of 95%. With slow links, most passes are those of other sites, probably because it relays their checkpoints or diffs. Control messages overtake those, so no round trip shows
the congestion. That needs routing by measured throughput.

## Delays of the token: debts

What still delays the token is charged to a site, in the walk state: a leaky bucket that drains at 1/32 of the walk's time. It replaces the backoff, both monitors and both self-exclusions.

| Choice | Reason |
|---|---|
| A factor of 32, not 20 | Ambiguous delays are capped at 4 s, so the measure is too low. At 20, a site with undeclared slow links returned after 120 s and cost 40 s more |
| A site returns with a debt | Otherwise it had two free turns after each exclusion |
| A first delay of up to 5 s, or a first failed visit, is free | One regeneration, or one hung trainer, must not break the bound on the wait |
| Only the first regeneration of a turn counts | On real nodes, one outage of 9 s took two elections, and the second charge kept a healthy holder off the route for 160 s |
| A general cause shortens exclusions, and does not lift them | With all lifted, seven hung trainers of eight kept their turns, and the healthy site had one update in 5 s |
| An unstable site has no free delay | Its stalls were the warning. With one, it delayed two more turns first |
| Training as long as the previous visit is free | When all visits became 60 times as long, the median followed too slowly, and site after site was charged. The checker found it |
| Training up to about ten times the median is free | A slow machine keeps its share |
| A wait for weights goes to one site, by the larger part | Splitting it at the commit charged a healthy author too, probably because the slow receiver formed the certificate |
| The wait for a witness round is subtracted, and does not excuse the visit | Excusing it hid a 10 s charge behind a wait of milliseconds |
| A path's cost counts in the walk's time without its penalties | The 2 s penalty of an unstable link ran the clock ahead, and hid the very delay it stood for |

What became worse: a site no longer returns 5 s after its suspensions end, but when its debt is paid or its node restarts. A second hang for the whole deadline costs a site 10 minutes, where it cost 8 rounds.
A site that is suspended half of the time is now excluded, because each of its turns costs a second. Sites behind one congested link can all be excluded.

A slow state disk still takes its own site off the route while a save is pending, because each token would add to its queue.
