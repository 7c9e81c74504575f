# Withdrawing an import of step 0 made clients refuse step 0

**Found by** an independent test of the clients. The sites went on serving step 0, but each user's client stored it as withdrawn, for good.

**Cause.** Clients compare an export's `values_hash` with the withdrawn hashes. The sites exempt a run's base model from that rule, and the clients could not recognize one.

**Fix.** The signed model card says `is_base_model`, and clients then compare only its own hash. An exemption of step 0 alone would have missed later runs, and `update_count` is also 0 for an import at a run's start.

**Cost.** One more field in the card.

**Test.** `test_withdrawn_import_of_the_base_model_leaves_the_base_model` in `tests/serving/test_client_withdrawals.py`.
