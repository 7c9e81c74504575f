# Two scripted tests depend on their seed (open)

**Found by** a change that shifted the timing of every scripted simulation's start, and failed both. At `65edad75`, without that change, each also fails for one of the seed offsets 1 to 8.

| Test | Offset | What happens |
|---|---|---|
| `test_site_waits_for_a_late_checkpoint_while_its_turn_is_far` | 3 | The one site that times out is next in turn, so it is right not to wait. The test forbids every timeout |
| `test_recovery_keeps_a_save_on_the_disk_of_its_receiver_alone` | 2 | 6 of 17 receivers have the weights, and the test expects over half. It assumes one update a witness round, but updates come in bursts, and several receivers of a single update lacked them too |

Neither shows a lost save: the second is the known limit that a receiver's disk alone need not keep its save. Both tests are unchanged, and are deterministic with the default seed.
