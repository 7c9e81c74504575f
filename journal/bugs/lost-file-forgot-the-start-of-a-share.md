# A lost budget file forgot where a run's share began

**Found by** an independent test that lost the budget file after a handover. The share counted from 0 again, and the site stopped at 61% instead of 80%. In a later run the error was the opposite: the site took its share a second time.

**Cause.** Only the budget file had the start.

**Options.**

| Option | Why not |
|---|---|
| Take the share anew | Every first run would exceed its share after a new disk |
| Store it in the notes directory | That is usually on the same disk |
| A field of the reservation | A site recognizes its witnessed reservation by equality. Release 0.6.0 drops the field, so the site would release nothing beside it |
| **A field beside the reservation, which no comparison includes** | Chosen |

**Fix.** Each request for a reservation carries the current run's start at the reserved Rényi orders, and the members keep the newest. The filter does not read it.

The first version sent one order, which bounds no higher one. An independent test lowered `epsilon` from 8 to 3 after the loss: the start then followed the spending, and the site ignored its share.

**Cost.** Up to about 430 bytes in the entry of a site that has a start, and one byte in the others. The state's format stays, because 0.6.0 ignores the field. While members run 0.6.0 the start can be lost, as before.
At an order between the reserved ones, a restored start is an upper bound.

**Tests.** `tests/node/test_share_start.py`, and `test_first_run_keeps_its_share_if_an_inherited_budget_file_is_lost`, whose reading now includes the field.
