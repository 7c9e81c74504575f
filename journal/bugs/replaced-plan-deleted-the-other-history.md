# Replacing a signed plan deleted the history that it promised to keep

**Found by** an independent test of recent fixes, with real nodes and an offline CA.

**How it showed.** After `reconcile`, phase 2 was planned at a site of one history, and signed. `push` at a site of the other history
found "newer weights", and advised to replace the plan. The replacement said that it kept that site's history, resumed from the first,
and deleted all 35 saved updates of the second.

**Cause.** The check compared the steps of two plans without their histories. The fence that replaces a plan carries the signed record, so
every site adopted its choice. The two histories of a fork had the same flaw.

**Fix.** If a plan chooses a history, `push`, `recover` and `sign-recovery` compare it only with a plan that provably keeps the same one. At any other
node they refuse, change nothing, and say how to carry out the signed plan.

**Cost.** Such a plan must be pushed at a site of the kept history, which alone can tell whether newer weights have returned, or with `--force`.
The choice cannot be changed once phase 2 is signed.

**Test.** `tests/simulator/test_signed_history_choice.py`, and
`tests/admin/test_recover_command.py::test_signed_choice_of_another_history_is_neither_pushed_nor_replaced`.
