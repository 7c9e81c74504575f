"""The consensus timers, in seconds. They decide when a site acts, never what is safe."""

# Polling
BUSY_TICK_S, IDLE_TICK_S = 0.1, 1.0
# A tick that is this late means that the process itself was suspended.
SUSPENSION_THRESHOLD_S = 1.5
# After a suspension, received messages may predate a regeneration that this site has missed.
QUIET_PERIOD_S = 1.0

# Writing. Changes that no message waits for are written at most once per lazy interval.
LAZY_WRITE_INTERVAL_S = 5.0
WRITE_RETRY_INTERVAL_S = 1.0
# A disk that takes longer counts as failed until the write completes.
WRITE_TIMEOUT_S = 30.0

# Holding the token. A repeated proposal is also the holder's heartbeat.
PROPOSAL_REPEAT_INTERVAL_S = 1.0
COMMIT_TIMEOUT_S = 8.0
STOPPED_AUTHOR_TIMEOUT_S = 0.3
# The trainer enforces the visit deadline. The holder does so this much later, for a visit that
# hangs outside the worker.
VISIT_MARGIN_S = 30.0
# The longest wait for the parent's weights, in stall timeouts of a transfer.
MAX_WAIT_TRANSFER_COUNT = 10

# Suspecting the holder
MIN_SILENCE_TIMEOUT_S, MAX_SILENCE_TIMEOUT_S = 4.0, 60.0
# A handoff sent just before its author stopped may still be on its way.
STOPPED_GRACE_S = 0.25
# Time to get a stopped author's record or diff from the other acceptors.
ORPHAN_TIMEOUT_S = 0.7
# A relay may only have delayed a running author's diff in transit, as it may a heartbeat.
UNDELIVERED_TIMEOUT_S = MIN_SILENCE_TIMEOUT_S

# Elections
RANK_DELAY_S = 0.8
# An acceptor ignores a pre-vote request that arrives just before the news of the failure.
PRE_VOTE_RESEND_INTERVAL_S = 0.08
PREPARE_RESEND_INTERVAL_S = 0.2
ELECTION_TIMEOUT_S = 3.0
# A candidate that could not receive weights which exist stands last for this long.
DEMOTION_S = 600.0
# If no trainer is ready after this time, the candidate takes the token itself, to publish the last
# updates and carry out orders.
IDLE_ELECTION_DELAY_S = 10.0

# Surveys
SURVEY_RESEND_INTERVAL_S = 0.5
MIN_REPORT_LIFETIME_S, MAX_REPORT_LIFETIME_S = 5.0, 60.0
SURVEY_TIMEOUT_S = 5.0

# Quorum reads. Those that arrive within the round interval share one round trip.
MIN_READ_ROUND_INTERVAL_S = 0.01
READ_RETRY_INTERVAL_S = 0.25
READ_TIMEOUT_S = 6.0

# Witness rounds. Each costs every member a write, so a larger consortium has fewer.
ROUND_INTERVAL_PER_MEMBER_S, MAX_ROUND_INTERVAL_S = 0.02, 1.0
# A round without a quorum is followed by another after this time, which doubles up to the limit.
ROUND_RETRY_INTERVAL_S, MAX_ROUND_RETRY_INTERVAL_S = 0.5, 4.0
# A site whose subtree has not answered a call completely passes on replies at this interval.
PARTIAL_REPLY_INTERVAL_S = 0.2
# A neighbor that has not answered its last witness requests gets the next one after this time.
SILENT_CHILD_INTERVAL_S = 10.0
# An acceptor asks to renew its read lease when this much of it remains. If no new certificate
# needs a round, the requests wait for the idle interval.
LEASE_RENEWAL_MARGIN_S, IDLE_ROUND_INTERVAL_S = 12.0, 6.0
CONFIRMATION_RESEND_INTERVAL_S = 2.0

# Replacing a committee. Acceptors that are running but cannot vote get longer to recover.
REPLACEMENT_DELAY_S, UNWRITABLE_REPLACEMENT_DELAY_S = 1.5, 12.0
# The time that a call with a quorum waits for the other reachable members.
REPLACEMENT_GRACE_S = 2.0
REPLACEMENT_RETRY_INTERVAL_S = 3.0

# Reporting a pause
NOTICE_INTERVAL_S, NOTICE_LIFETIME_S = 1.0, 5.0
# Covers a regeneration, and the time that a certificate takes to reach every site.
STALL_MARGIN_S = 120.0
