# Ledger replies piled up on a slow link

**Found by** a simulation of a fast walk in which one site has 0.1 Mb/s. After 46 s, 470 kB of rows were queued for it.

**Cause.** Weights kept the replies waiting. The site then sent an urgent request, whose reply overtook them, and took that
reply as the sign that it could ask at the low priority again.

**Fix.** A site counts its missing replies, and sends only urgent requests until they arrive or have had ample time.

**Test.** `test_ledger_replies_do_not_pile_up_behind_weights_on_a_slow_link` in `tests/engine/test_idle_cost.py`.
