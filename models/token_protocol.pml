/*
 * The safety of the token protocol: Multi-Paxos over a hash chain, with terms, regeneration,
 * the retention of weights and the quorum read. Each inline names the function of
 * parallax_walk.protocol that it models. A site that may have lost a write is a new voter, so here
 * it only falls silent; restores.pml checks how it returns.
 *
 * Parameters, set with -D:
 *   COMMITTEE_SIZE, QUORUM_SIZE
 *   HANDOFF_COUNT   records created by holders, on all branches together
 *   BALLOT_COUNT    regeneration attempts, at most 3, and at most 7 - HANDOFF_COUNT
 *   TERM_COUNT      terms in which records are voted on
 *   HAS_READER      1 adds publication and one quorum read
 *
 * A message that was sent stays deliverable forever and need never be delivered, which covers
 * loss, repetition, reordering, partitions, pauses and crashes that keep the disk.
 */

/* Consecutive committees differ in one member. A single term needs no spare site. */
#if TERM_COUNT > 1
#define SITE_COUNT (COMMITTEE_SIZE + 1)
#else
#define SITE_COUNT COMMITTEE_SIZE
#endif
#define RECORD_COUNT (HANDOFF_COUNT + BALLOT_COUNT)
#define PERMANENT 2
#define is_member(site, term) (voting_parity[site] == PERMANENT || voting_parity[site] == (term) % 2)

/* Records. An index stands for a hash, and 0 is genesis. A chain is an anchor and a tail. */
byte record_count;
byte lineage[RECORD_COUNT + 1];      /* bit set of the record and its ancestors */
byte slot[RECORD_COUNT + 1];
byte term[RECORD_COUNT + 1];
byte child_term[RECORD_COUNT + 1];
byte ballot[RECORD_COUNT + 1];       /* the ballot in which the record was created */
byte published[RECORD_COUNT + 1];
byte offered[RECORD_COUNT + 1];      /* bit set of the ballots whose proposal holds the record */
byte handoff_count;
byte newest_commit;

#define has_bit(bits, index) (((bits) >> (index)) & 1)
#define descends_from(record, ancestor) has_bit(lineage[record], ancestor)
#define exists(record) ((record) <= record_count)
#define is_committed(record) descends_from(newest_commit, record)
#define closes_term(record) (child_term[record] != term[record])
#define child_ballot(record) (closes_term(record) -> 0 : ballot[record])
#define pair_index(record, b) (4 * ((record) - 1) + (b))

/* AcceptorState, by site. */
byte anchor[SITE_COUNT];
byte tail[SITE_COUNT];
byte promised_ballot[SITE_COUNT];
byte accepted_ballot[SITE_COUNT];
bool has_tail_weights[SITE_COUNT];
/* What each site has sent. */
int votes[SITE_COUNT];               /* bit set of (record, ballot) */
byte promises[SITE_COUNT];           /* bit set of ballots */
byte has_confirmed_read[SITE_COUNT];
/* Fixed at the start. */
byte voting_parity[SITE_COUNT];

#define open_term(site) child_term[anchor[site]]

/* Candidates, by ballot. Ballot 0 is the initial ballot of every term. */
bool is_finished[4];
byte candidate_anchor[4];            /* the newest anchor in its promises */
int reported_chains[4];              /* bit set of (tail, accepted ballot) in its promises */
byte promise_count[4];

/* The reader. Only a read at an anchor that is stale on arrival can break P3. */
bool is_reading;
byte read_anchor;
byte confirmation_count;

/* Zero between atomic steps. */
byte acting_site, holder_record, will_close, will_publish, chosen_record, chosen_ballot;
byte old_anchor, old_tail, old_promised_ballot, old_accepted_ballot, old_has_tail_weights;

/* Scratch variables, each used within a single d_step. */
hidden int i, j, swapped, vote_count, copy_count, best_tail, best_ballot;

#define get_sort_key(s) (voting_parity[s] << 20 | has_tail_weights[s] << 19 | anchor[s] << 16 | \
    tail[s] << 12 | promised_ballot[s] << 10 | accepted_ballot[s] << 8 | promises[s] << 1 | \
    has_confirmed_read[s])

#define is_duplicate(s) ((s) > 0 && get_sort_key(s) == get_sort_key((s) - 1) && \
    votes[s] == votes[(s) - 1])

#define swap_adjacent(array) swapped = array[j]; array[j] = array[j - 1]; array[j - 1] = swapped

/* Symmetry reduction. Nothing refers to a site by its index, so the sites can be kept sorted. */
inline sort_sites() {
    for (i : 1 .. SITE_COUNT - 1) {
        j = i;
        do
        :: j > 0 && (get_sort_key(j) < get_sort_key(j - 1) ||
                     get_sort_key(j) == get_sort_key(j - 1) && votes[j] < votes[j - 1]) ->
            swap_adjacent(anchor); swap_adjacent(tail); swap_adjacent(promised_ballot);
            swap_adjacent(accepted_ballot); swap_adjacent(votes); swap_adjacent(promises);
            swap_adjacent(has_confirmed_read); swap_adjacent(voting_parity);
            swap_adjacent(has_tail_weights);
            j--
        :: else -> break
        od
    };
    skip
}

/* handoff.create_child */
inline create_child(parent, b, closes, publishes) {
    record_count++;
    lineage[record_count] = lineage[parent] | 1 << record_count;
    slot[record_count] = slot[parent] + 1;
    term[record_count] = child_term[parent];
    child_term[record_count] = child_term[parent] + closes;
    ballot[record_count] = b;
    published[record_count] = published[parent] + publishes;
    offered[record_count] = 1 << (b)
}

#define may_close(parent) (child_term[parent] + 1 < TERM_COUNT)

/*
 * Each holder creates at most one child, whether or not its record is committed or fenced. A
 * record only enables transitions, so a whole line is created as early as possible.
 */
inline hand_off_token() {
    do
    :: handoff_count < HANDOFF_COUNT ->
        handoff_count++;
        holder_record = record_count;
        if
        :: will_close = 0
        :: may_close(holder_record) -> will_close = 1
        fi;
        if
        :: will_publish = 0
        :: HAS_READER -> will_publish = 1
        fi;
        create_child(holder_record, child_ballot(holder_record), will_close, will_publish)
    :: break
    od;
    holder_record = 0;
    will_close = 0;
    will_publish = 0
}

/* acceptor.learn_commit. A site outside the next committee gains no transition by learning. */
#define may_learn(site, record) (exists(record) && is_committed(record) && \
    slot[record] > slot[anchor[site]] && is_member(site, child_term[record]))

inline learn_commit(site, record) {
    has_tail_weights[site] = has_tail_weights[site] && descends_from(tail[site], record);
    if
    :: child_term[record] != open_term(site) ->
        tail[site] = record;
        promised_ballot[site] = child_ballot(record);
        accepted_ballot[site] = child_ballot(record)
    :: else ->
        if
        :: promised_ballot[site] < ballot[record] -> promised_ballot[site] = ballot[record]
        :: else
        fi;
        if
        :: !descends_from(tail[site], record) ->
            tail[site] = record;
            accepted_ballot[site] = ballot[record]
        :: else
        fi
    fi;
    anchor[site] = record
}

/* chain.Proposal.is_votable */
#define is_votable(site, record, b) (term[record] == open_term(site) && \
    (ballot[record] == b || closes_term(record)))

/* acceptor.accept_proposal */
#define may_accept(site, record, b) (exists(record) && has_bit(offered[record], b) && \
    is_member(site, term[record]) && \
    record != anchor[site] && descends_from(record, anchor[site]) && \
    b >= promised_ballot[site] && is_votable(site, record, b))

inline accept_proposal(site, record, b) {
    if
    :: b == accepted_ballot[site] && slot[record] <= slot[tail[site]]
    :: else ->
        tail[site] = record;
        has_tail_weights[site] = true;
        promised_ballot[site] = b;
        accepted_ballot[site] = b
    fi;
    /* The site could have voted for each votable ancestor first, so let it. */
    for (j : 1 .. record) {
        if
        :: descends_from(record, j) && !is_committed(j) && may_accept(site, j, b) ->
            votes[site] = votes[site] | 1 << pair_index(j, b);
            count_votes(j, b)
        :: else
        fi
    };
    skip
}

/* handoff.Tally. P1, P2 and P4: every certificate extends the chain of all earlier ones. */
inline count_votes(voted_record, voted_ballot) {
    vote_count = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        vote_count = vote_count + has_bit(votes[i], pair_index(voted_record, voted_ballot))
    };
    if
    :: vote_count >= QUORUM_SIZE ->
        assert(descends_from(voted_record, newest_commit));
        newest_commit = voted_record;
        /* Votes for a committed record have no further effect. */
        for (i : 0 .. SITE_COUNT - 1) {
            votes[i] = votes[i] & ~(15 << pair_index(voted_record, 0))
        };
        skip
    :: else
    fi
}

/*
 * acceptor.promise_ballot. The first promise fixes the candidate's term, however old. A promise
 * that is lost or late only disables transitions, so each is delivered.
 */
#define may_promise(site, b) (b > 0 && b <= BALLOT_COUNT && !is_finished[b] && \
    b >= promised_ballot[site] && is_member(site, open_term(site)) && \
    !has_bit(promises[site], b) && \
    (promise_count[b] == 0 || open_term(site) == child_term[candidate_anchor[b]]))

inline promise_ballot(site, b) {
    promised_ballot[site] = b;
    promise_count[b]++;
    promises[site] = promises[site] | 1 << b;
    if
    :: tail[site] != anchor[site] ->
        reported_chains[b] = reported_chains[b] | 1 << pair_index(tail[site], accepted_ballot[site])
    :: else
    fi;
    if
    :: slot[anchor[site]] > slot[candidate_anchor[b]] -> candidate_anchor[b] = anchor[site]
    :: else
    fi
}

/* `committed` is any committed record of the term that is as new as the promises' anchors. */
#define may_regenerate(committed, b) (promise_count[b] >= QUORUM_SIZE && \
    exists(committed) && is_committed(committed) && \
    slot[committed] >= slot[candidate_anchor[b]] && \
    child_term[committed] == child_term[candidate_anchor[b]])

#define has_higher_rank(record, b) (b > best_ballot || \
    b == best_ballot && slot[record] > slot[best_tail])

/* candidate.select_chain, and the proposal of that chain. */
inline select_chain(committed, b) {
    best_tail = committed;
    best_ballot = -1;
    for (i : 1 .. record_count) {
        for (j : 0 .. BALLOT_COUNT) {
            if
            :: has_bit(reported_chains[b], pair_index(i, j)) && i != committed &&
               descends_from(i, committed) && has_higher_rank(i, j) ->
                best_tail = i;
                best_ballot = j
            :: else
            fi
        }
    };
    for (i : 1 .. record_count) {
        if
        :: descends_from(best_tail, i) && !descends_from(committed, i) ->
            offered[i] = offered[i] | 1 << b
        :: else
        fi
    };
    holder_record = best_tail;
    finish_ballot(b)
}

/* A selected chain that closes the term is only completed. */
inline regenerate_token(committed_record, new_ballot) {
    d_step { select_chain(committed_record, new_ballot) };
    if
    :: child_term[holder_record] == child_term[committed_record] ->
        if
        :: will_close = 0
        :: may_close(holder_record) -> will_close = 1
        fi;
        create_child(holder_record, new_ballot, will_close, 0);
        hand_off_token()
    :: else -> holder_record = 0
    fi
}

inline finish_ballot(finished) {
    is_finished[finished] = true;
    candidate_anchor[finished] = 0;
    reported_chains[finished] = 0;
    promise_count[finished] = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        promises[i] = promises[i] & ~(1 << finished)
    };
    skip
}

/* P2: a quorum retains the weights of the newest commit, or of a record that descends from it. */
inline check_weights() {
    copy_count = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        copy_count = copy_count + (has_tail_weights[i] && descends_from(tail[i], newest_commit))
    };
    assert(newest_commit == 0 || copy_count >= QUORUM_SIZE)
}

#define may_start_read(record) (!is_reading && exists(record) && is_committed(record) && \
    published[record] < published[newest_commit])

/* read_index._may_supersede */
#define may_supersede(site) (tail[site] != read_anchor && descends_from(tail[site], read_anchor) && \
    (closes_term(tail[site]) || published[tail[site]] != published[read_anchor]))

/* A reply with a newer anchor moves the reader there, which is another choice of read_anchor. */
#define may_confirm_read(site) (is_reading && !has_confirmed_read[site] && \
    is_member(site, child_term[read_anchor]) && slot[anchor[site]] <= slot[read_anchor] && \
    !may_supersede(site))

/* read_index.is_published_step_confirmed. P3: a stale published step is never confirmed. */
inline confirm_read(site) {
    has_confirmed_read[site] = 1;
    confirmation_count++;
    assert(confirmation_count < QUORUM_SIZE)
}

#define FOR_EACH_BALLOT(option, r) option(r, 0) option(r, 1) option(r, 2) option(r, 3)
#define FOR_EACH_RECORD(option) option(1) option(2) option(3) option(4) option(5) option(6) option(7)

#define SITE_OPTION(s) :: s <= SITE_COUNT && !is_duplicate(s - 1) -> acting_site = s - 1
#define LEARN_OPTION(r) :: d_step { may_learn(acting_site, r) -> learn_commit(acting_site, r) }
#define ACCEPT_OPTION(r, b) :: may_accept(acting_site, r, b) -> chosen_record = r; chosen_ballot = b
#define ACCEPT_OPTIONS(r) FOR_EACH_BALLOT(ACCEPT_OPTION, r)
#define PROMISE_OPTION(r, b) :: d_step { may_promise(acting_site, b) -> promise_ballot(acting_site, b) }
#define REPLY_OPTIONS FOR_EACH_BALLOT(PROMISE_OPTION, 0) \
    :: d_step { may_confirm_read(acting_site) -> confirm_read(acting_site) }
#define CANDIDATE_OPTION(r, b) :: may_regenerate(r, b) -> chosen_record = r; chosen_ballot = b
#define CANDIDATE_OPTIONS(r) FOR_EACH_BALLOT(CANDIDATE_OPTION, r)
#define READ_OPTION(r) :: may_start_read(r) -> is_reading = true; read_anchor = r

/*
 * Only a site's own next message shows that it has learned a commit, so it learns just before that
 * message, and the step is undone if there is none to send.
 */
inline run_acceptor() {
    if
    FOR_EACH_RECORD(SITE_OPTION) SITE_OPTION(8)
    fi;
    d_step {
        old_anchor = anchor[acting_site];
        old_tail = tail[acting_site];
        old_promised_ballot = promised_ballot[acting_site];
        old_accepted_ballot = accepted_ballot[acting_site];
        old_has_tail_weights = has_tail_weights[acting_site]
    };
    if
    FOR_EACH_RECORD(LEARN_OPTION)
    :: true
    fi;
    if
    :: if
       FOR_EACH_RECORD(ACCEPT_OPTIONS)
       fi;
       d_step { accept_proposal(acting_site, chosen_record, chosen_ballot) }
    REPLY_OPTIONS
    :: d_step {
        anchor[acting_site] = old_anchor;
        tail[acting_site] = old_tail;
        promised_ballot[acting_site] = old_promised_ballot;
        accepted_ballot[acting_site] = old_accepted_ballot;
        has_tail_weights[acting_site] = old_has_tail_weights
       }
    fi
}

proctype network() {
    do
    :: atomic {
        if
        :: run_acceptor()
        :: if
           CANDIDATE_OPTIONS(0) FOR_EACH_RECORD(CANDIDATE_OPTIONS)
           fi;
           regenerate_token(chosen_record, chosen_ballot)
        READ_OPTION(0) FOR_EACH_RECORD(READ_OPTION)
        fi;
        d_step {
            check_weights();
            sort_sites();
            acting_site = 0; chosen_record = 0; chosen_ballot = 0;
            old_anchor = 0; old_tail = 0; old_promised_ballot = 0; old_accepted_ballot = 0;
            old_has_tail_weights = 0
        }
       }
    od
}

init {
    byte index;
    atomic {
        lineage[0] = 1;
        for (index : 0 .. SITE_COUNT - 1) {
            voting_parity[index] = (TERM_COUNT > 1 && index < 2 -> index : PERMANENT)
        };
        hand_off_token();
        run network()
    }
}
