/*
 * What the acceptors' disks alone prove: which record follows the newest certificate.
 *
 * token_protocol.pml checks chains and terms among voters that never forget. This model decides
 * one slot, and lets every acceptor reboot and be restored any number of times. A record is named
 * after the ballot that created it, so record 0 is the holder's update. Comments name the
 * functions of parallax_walk.protocol that are modeled.
 *
 * Parameters, set with -D:
 *   COMMITTEE_SIZE, QUORUM_SIZE
 *   BALLOT_COUNT         ballots after the holder's, at most 3: regenerations or resumptions
 *   HAS_HIDDEN_RESTORES  1 adds block-level restores with a reboot, which look like a power loss
 *   HAS_RECOVERY         1 makes the last ballot a `parallax recover`, whose fence is its promise
 *
 * witnesses.pml checks the rule that counts members. This model checks the three that count
 * acceptors: the resumption of a small committee, the replacement for which every member answers
 * and no acceptor is restored, and `recover`. A replacement appears as a resumption by all
 * acceptors, whose votes stand for its witness round.
 */

#define BLOCKING_COUNT (COMMITTEE_SIZE - QUORUM_SIZE + 1)
#define NO_RECORD 5

#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)

/* Acceptors. Ballots and records are stored plus one, so that 0 means none. */
mtype = { CONTINUOUS, REBOOTED, RESTORED };
mtype continuity[COMMITTEE_SIZE] = CONTINUOUS;
byte accepted[COMMITTEE_SIZE];
byte promised[COMMITTEE_SIZE];
/* Bit sets of ballots: those that name the running process, and the messages that it has sent. */
byte admissions[COMMITTEE_SIZE];
byte votes[COMMITTEE_SIZE];
byte promises[COMMITTEE_SIZE];
bool is_surveyed[COMMITTEE_SIZE];
/*
 * No site knows this: 1 once a restore took a vote or a promise from the acceptor, and 2 once a
 * restore that looks like a power loss has hidden that.
 */
byte loss_level[COMMITTEE_SIZE];

/* Ballots, with 0 for the holder's. */
byte proposed[4];
bool is_started[4];
bool is_resumption[4];
byte best_ballot[4];
byte missing_promise_count[4];

/* The open survey, for ballot `survey`. Its counts are of the acceptors that have reported. */
byte survey;
byte asked_count, report_count, participant_count, continuous_count;
bool has_restored_voter;

byte chosen;
/* The record that `recover` adopted when it reported no loss, or NO_RECORD. */
byte recovered;

/* Zero between atomic steps. */
byte site, number, kept;

hidden int i, j, swapped, voter_count, hidden_count;

#define is_recovery(b) (HAS_RECOVERY && b == BALLOT_COUNT)

#define get_sort_key(s) (is_surveyed[s] << 24 | continuity[s] << 22 | accepted[s] << 19 | \
    promised[s] << 16 | admissions[s] << 12 | votes[s] << 8 | promises[s] << 4 | loss_level[s])
#define swap_adjacent(array) swapped = array[j]; array[j] = array[j - 1]; array[j - 1] = swapped

/* Symmetry reduction. Nothing refers to an acceptor by its index, so they can be kept sorted. */
inline sort_sites() {
    for (i : 1 .. COMMITTEE_SIZE - 1) {
        j = i;
        do
        :: j > 0 && get_sort_key(j) < get_sort_key(j - 1) ->
            swap_adjacent(continuity); swap_adjacent(accepted); swap_adjacent(promised);
            swap_adjacent(admissions); swap_adjacent(votes); swap_adjacent(promises);
            swap_adjacent(is_surveyed); swap_adjacent(loss_level);
            j--
        :: else -> break
        od
    };
    skip
}

/*
 * Two records are chosen, or `recover` drops one and reports no loss, only if a quorum of
 * acceptors lost a vote or a promise in restores that looked like a power loss.
 */
inline check_conflict() {
    hidden_count = 0;
    for (i : 0 .. COMMITTEE_SIZE - 1) {
        hidden_count = hidden_count + (loss_level[i] == 2)
    };
    assert(hidden_count >= QUORUM_SIZE)
}

inline check_recovery() {
    if
    :: chosen && recovered && recovered != chosen -> check_conflict()
    :: else
    fi
}

/* Only the processes that a resumption names may vote in it, and in any other only old voters. */
#define may_accept(s, b) (proposed[b] && !is_recovery(b) && b + 1 >= promised[s] && \
    (is_resumption[b] -> has_bit(admissions[s], b) : continuity[s] == CONTINUOUS))

/* acceptor.accept_proposal and handoff.Tally */
inline accept_proposal(s, b) {
    accepted[s] = b + 1;
    promised[s] = b + 1;
    votes[s] = votes[s] | bit(b);
    voter_count = 0;
    for (i : 0 .. COMMITTEE_SIZE - 1) {
        voter_count = voter_count + has_bit(votes[i], b)
    };
    if
    :: voter_count >= QUORUM_SIZE ->
        if
        :: chosen && chosen != proposed[b] -> check_conflict()
        :: else -> chosen = proposed[b]
        fi;
        check_recovery()
    :: else
    fi
}

/* rejoin.renew_identity: the process is a new voter, which no committee or ballot names. */
inline reboot_site(s) {
    continuity[s] = (continuity[s] == RESTORED -> RESTORED : REBOOTED);
    admissions[s] = 0
}

/* The backup holds no vote, or the vote in ballot `kept` minus one. */
inline restore_site(s, is_detected) {
    if
    :: loss_level[s] != 2 && (loss_level[s] || accepted[s] != kept || promised[s] != kept) ->
        loss_level[s] = (is_detected -> 1 : 2)
    :: else
    fi;
    accepted[s] = kept;
    promised[s] = kept;
    reboot_site(s);
    continuity[s] = (is_detected -> RESTORED : REBOOTED)
}

#define raise_best_ballot(s, b) \
    best_ballot[b] = (accepted[s] > best_ballot[b] -> accepted[s] : best_ballot[b])

#define may_promise(s, b) (missing_promise_count[b] && !has_bit(promises[s], b) && \
    b + 1 > promised[s] && \
    (is_resumption[b] -> has_bit(admissions[s], b) : continuity[s] == CONTINUOUS))

/* acceptor.promise_ballot */
inline promise_ballot(s, b) {
    promised[s] = b + 1;
    promises[s] = promises[s] | bit(b);
    missing_promise_count[b]--;
    raise_best_ballot(s, b)
}

/* A candidate is an acceptor that promises first, and `admissions` marks its process. */
inline start_regeneration(s, b) {
    is_started[b] = true;
    missing_promise_count[b] = QUORUM_SIZE;
    admissions[s] = admissions[s] | bit(b);
    promise_ballot(s, b)
}

/* candidate.select_chain */
inline propose_record(b) {
    proposed[b] = (best_ballot[b] -> proposed[best_ballot[b] - 1] : b + 1);
    if
    :: is_recovery(b) ->
        recovered = (best_ballot[b] -> proposed[b] : NO_RECORD);
        check_recovery()
    :: else
    fi;
    best_ballot[b] = 0;
    for (i : 0 .. COMMITTEE_SIZE - 1) {
        promises[i] = promises[i] & ~bit(b)
    };
    skip
}

/* An acceptor that cannot write reports, but takes no part in the ballot. */
inline add_report(s, is_writable) {
    report_count++;
    participant_count = participant_count + is_writable;
    admissions[s] = admissions[s] | is_writable << survey;
    continuous_count = continuous_count + (continuity[s] == CONTINUOUS && is_writable);
    has_restored_voter = has_restored_voter || continuity[s] == RESTORED;
    raise_best_ballot(s, survey);
    /* `recover` surveys once the reachable sites have stored its fence. */
    promised[s] = (is_recovery(survey) && is_writable -> survey + 1 : promised[s])
}

/* candidate.select_participants */
#define has_blocking_set (continuous_count >= BLOCKING_COUNT && \
    (is_recovery(survey) || participant_count == QUORUM_SIZE))
/* An acceptor that cannot write could still vote in an earlier ballot later. */
#define has_all_acceptors (participant_count == COMMITTEE_SIZE)
#define may_resume (has_blocking_set || \
    !is_recovery(survey) && !has_restored_voter && has_all_acceptors)

/* Also recovery.explain_loss. Nobody votes in a recovery. */
#define has_plan (may_resume && (is_recovery(survey) || participant_count >= QUORUM_SIZE) && \
    2 * report_count > COMMITTEE_SIZE)

inline start_resumption() {
    is_started[survey] = true;
    is_resumption[survey] = true;
    missing_promise_count[survey] = (is_recovery(survey) -> 0 : participant_count);
    for (i : 0 .. COMMITTEE_SIZE - 1) {
        is_surveyed[i] = false
    };
    survey = 0; asked_count = 0; report_count = 0; participant_count = 0; continuous_count = 0;
    has_restored_voter = false
}

/*
 * A reboot or a restore enables nothing before the site's next report, so it happens just before
 * one. A survey that yields no plan changes no site, and ends the search of its branch.
 * The sort order keeps an acceptor that has not been asked at index 0.
 */
inline survey_acceptor() {
    is_surveyed[0] = true;
    asked_count++;
    if
    :: true
    :: if
       :: true
       :: d_step { reboot_site(0) }
       :: select(kept : 0 .. BALLOT_COUNT + 1);
          kept = (kept && has_bit(votes[0], kept - 1) -> kept : 0);
          if
          :: d_step { restore_site(0, true) }
          :: d_step { HAS_HIDDEN_RESTORES -> restore_site(0, false) }
          fi
       fi;
       if
       :: d_step { promised[0] <= survey -> add_report(0, true) }
       :: d_step { promised[0] <= survey -> add_report(0, false) }
       :: else
       fi
    fi
}

inline finish_survey() {
    if
    :: d_step { has_plan -> start_resumption() }
    :: else
    fi
}

inline run_ballot() {
    select(number : 0 .. BALLOT_COUNT);
    select(site : 0 .. COMMITTEE_SIZE - 1);
    if
    :: d_step { may_accept(site, number) -> accept_proposal(site, number) }
    :: d_step { may_promise(site, number) -> promise_ballot(site, number) }
    :: d_step {
        !is_started[number] && !is_recovery(number) && continuity[site] == CONTINUOUS &&
        promised[site] <= number -> start_regeneration(site, number)
       }
    :: d_step {
        is_started[number] && !proposed[number] && !missing_promise_count[number] &&
        (is_resumption[number] || has_bit(admissions[site], number)) -> propose_record(number)
       }
    :: !is_started[number] && site == 0 -> survey = number
    :: true
    fi
}

active proctype network() {
    d_step { is_started[0] = true; proposed[0] = 1 };
    do
    :: atomic {
        if
        :: survey && asked_count < COMMITTEE_SIZE -> survey_acceptor()
        :: survey && asked_count == COMMITTEE_SIZE -> finish_survey()
        :: !survey -> run_ballot()
        fi;
        d_step {
            sort_sites();
            site = 0; number = 0; kept = 0
        }
       }
    od
}
