# A late reservation ended every long turn

A holder whose result waits for a reservation proposes a record that names it, and resigns if commits stall. The stall was timed from the
start of the turn or the last commit. After a visit of over about 10 s, that time had already passed when the record was proposed, so the holder resigned at once
and dropped a charged result. A site that no longer reserves ahead, as after several power losses, then spent a visit's budget at each turn and saved nothing.

Every earlier test had visits below a second. It showed in a paced walk, where the wait makes each turn long. The stall is now timed from that proposal too.
