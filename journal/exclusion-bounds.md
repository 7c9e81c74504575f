# A bound in turns for a site that is off the route

## Problem

The promise is a bound in handoffs. [Debts](slow-sites.md) limited an exclusion to 10 minutes, which is any number of handoffs, and the checkers took each
exclusion from the engine's own record. Once they computed it from the injected faults, they showed healthy sites off the route.

## The bound

| Option | Why not |
|---|---|
| Every k-th round excludes nobody | No state is needed, but a site gets up to two turns, and every faulty site delays the same round |
| Each turn pays off a minimum of the debt | All exclusions shrink in a fast walk, not only the long ones. At 30 turns a second a faulty site would take a quarter of the time (calculated) |
| **The state lists the first slot of each exclusion** | Chosen. A holder ends the exclusion in the penalty itself, so a holder of 0.6.0 follows |

512 turns was the first limit. With visits of 0.4 s, a trainer that stays hung then took its third turn within 300 s, which an existing test forbids. 1,024 holds that test.
Eight rounds keep the share of one faulty site constant in a large consortium.

## Whose fault

A regeneration, or a wait for weights, does not show who caused it.

| Rule for such delays | Result (simulated) |
|---|---|
| Two within the debt exclude (0.6.0) | A site behind a congested link between two others: 179 s. A site that has stalled returns after minutes, against 5 s in 0.5.0 |
| Only while the site advertises a fault | Wrong guess. A site that cannot send or receive weights advertises nothing: 15 regenerations instead of 2 |
| Also if they recur in consecutive turns | The site behind the link was excluded again. Its neighbors had lost their turns too, but repeated regenerations are not charged |
| **The same, unless another site was charged or lost a turn meanwhile** | Chosen. All three cases hold. A first version forgot lost turns that preceded a site's first charge, and excluded it with 1 seed of 4 |

A link counts as congested only if both ends say so. One end alone may have a suspended neighbor.

A shorter life for measured rates would also have ended the charges after a fault. It was not tried: each expiry sends traffic over a slow link again, and finding it takes 8 to 28 s.

## What stays

A site that is suspended half of the time is off the route while that lasts, where 0.5.0 gave it its fifth of the turns. Each of those turns costs about a second, so that
check and the one of 95% of the rate cannot both hold. It is an expected failure.

So is the return after stalls that fall within visits and are further apart than they are long. Such a site does not advertise them, so only its debt keeps it from delaying every turn.
