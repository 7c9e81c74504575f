# Pacing the privacy budget

## Problem

At ten updates a second, 600 sites spend their 1,000 planned visits in 17 hours. And when 22 of 24 real nodes closed for the day, one of the
other two spent 27% of its lifetime's budget in 45 s, because a round of two sites is short.

## The rule

Half of the budget is 124 visits, which at 600 sites is step 74,200. Until then and step 75,000 the walk runs at full speed, since early visits teach the most.
After that, a round takes `paced_days` divided by the remaining visits. The holder waits that time divided by the number of ready sites, so
a site's rate does not depend on how many others are open.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who waits | Each site declines until its next visit is due. The walk would report "no site is ready" between visits, and flood readiness changes | The holder |
| The measure of spending | The reservations show true shares, but dropped visits and reports put a share ahead without ending the plan any sooner | Visits, from the data positions in the token. These misjudged a site with four steps a visit as ahead of finished ones, so the token counts visits too once one has had several steps |
| The schedule | An end date, with catching up. It needs trusted dates, and spends in a burst after an outage | A least interval. Lost time extends the duration |
| Stall checks | Exempt a paced walk in the status, the alert rules and the checkers. A paced walk that really stalls would go unnoticed | A record every 60 s |
| Closed sites | A round lasts as long as with all members. Two open sites of 24 would still finish their budget in 100 minutes, and every absent site would lower the rate | A ready minority may lead the median site by 4 visits, and then has the paced rate |
| | No site may exceed 1.25 times the mean. One dead site of three would slow the walk to a visit in 49 minutes | A ready majority is never slowed for the others |

With lookahead, 200 results would wait up to 16 minutes and expire, each already charged. The depth therefore falls by one with each of the last updates
at full speed, to the visit time divided by the interval. For a 20 s visit at 600 sites that is 4.

The first version stored the time of the last update in the record, so that a wait survived a restart of all sites. That costs bytes in every record, and the new
hashes redrew every seeded route, which failed 3 of the first 260 simulated tests. Every site now remembers that time from the commits. A restart of the holder and its successor repeats one wait.

## Measured

On real nodes, one run each:

- 22 of 24 sites close: an open site had 3 visits in 45 s, and its share rose from 12% to 13%.
- Three sites with a planned interval of 5.4 s: 18 updates in 100 s, no regeneration, and versions as before. After `paced_days=none`, 63 updates in 10 s.

## Limits

- A ready majority runs ahead of a closed minority until step 75,000 and half of its own budget.
- With `reference_note_count`, a large site's steps count as more visits than it had.
- A site that was closed from the start looks like a relay. By default the walk starts only with a ready majority.
