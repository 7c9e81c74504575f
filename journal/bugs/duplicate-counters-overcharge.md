# Spending that 0.4.0 announced twice is charged twice (open)

**Found by** an independent test of upgrades. Under 0.4.0, five of six sites got older state directories back, kept their budget files, and recovered.
When the sixth returned after the upgrade, the five were overcharged: one by 0.29, which is 9% of its budget.

**Cause.** Each 0.4.0 process announced, in a counter of its own, what the members' total lacked. After the restore, the lost cost was announced again.
The absent member still had the first counter, and counters add up. 0.4.0 overcharges in the same way. Later releases are counted by run, and so only once.

**Why no fix is safe.** A site that lost its budget file too, and repeated the steps, has the same file and the same counters, byte for byte:
`tests/releases/write_budget_counters_0_4_0.py` writes both. For that site the sum is right, so taking the file's total or the larger counter would let it pass `epsilon`.

Nor can the [declaration of 0 at the upgrade](upgrade-skips-declaration.md) select the file's total. Nearly every site declares 0, also one whose
operator is unaware of a restore, and the counters are the only protection of that site.

**Tests.** `test_counters_of_0_4_0_add_up_because_a_duplicate_equals_a_repeated_step`, and the expected failure after it, in `tests/releases/test_budget_file.py`.
