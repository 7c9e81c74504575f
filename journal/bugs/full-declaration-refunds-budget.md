# Declaring 100 under a lowered epsilon refunded the budget

**Found by** an independent test of the budget. A restored site declared 100 at epsilon 4, as the manual advises. Back at 8, it trained to a true 185%.

**Cause.** The declaration stored the lower limit, or nothing if the files already exceeded it, although 100 means that no bound is known.

**Fix.** It stores a cost that exhausts every limit.

**Cost.** Raising epsilon no longer lets such a site release again. A 100 that an earlier release stored keeps its old meaning.

**Test.** `test_declaration_of_the_whole_budget_holds_under_every_limit`.
