# Two tests assumed a timing

**Found by** a full run of the tests on a loaded machine.

- `test_holder_waits_for_the_receipts_while_commits_lag` judged the updates whose parent was 1,600 ms ahead of the certificate. The rule allows a second and two typical intervals, so the test assumed an interval of at most 300 ms.
  A change of the order of turns made it 324 ms for one update, which obeyed the rule. The test now computes that limit for each update. It is lower than before for 24 of the 29 late ones, and higher by at most 36 ms for four.
  The test also requires that many updates were late, and fails if the holder ignores the lag.
- `test_trainer_that_hangs_at_its_fork_server_is_killed` started a visit as soon as the hung worker was gone, sometimes before the client had read the reset of its connection. It now waits for the client.

**A review of that wait,** by someone who had not written it, found the test as strict as before. The limit for the kill is unchanged, and both cases still fail if the fork server does not kill. The wait has a deadline, and requires
that the client drops the dead worker by itself, with no visit to show it. The race hid no bug: a visit that is sent to a worker which has just died fails, as after any crash.
