# A slightly lower epsilon made a declaration count as the whole budget

**Found.** An independent review: a declared 41% became 101% when epsilon went from 8 to 7. Release 0.4.0
also gives 100%, already at 7.5, although its manual said "much lower".

**Cause.** The lower epsilon selects a higher Renyi order, and a cost at one order bounds no higher one.

**Fix.** A filter is valid at any order that does not depend on the releases. A split with a declaration
keeps that declaration's order, with the limit that the new epsilon and delta have there: 41% is 58% at 7.
The budget counts as spent only where that limit is exceeded or not positive.

**Cost.** Steps are planned at the default order, so such a site uses up the rest in fewer visits.

**Test.** `test_declaration_stays_usable_under_a_slightly_lower_epsilon`, against Opacus.
