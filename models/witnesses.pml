/*
 * The witness round and the replacement of a committee: which certified records become final.
 *
 * token_protocol.pml shows that the certificates of one configuration ballot form a single line.
 * Here every committee extends its line whenever it likes, also after it has been replaced, and
 * the members decide which line counts. Record 0 is genesis or a recovery record.
 *
 * Parameters, set with -D:
 *   MEMBER_COUNT    members in each list
 *   WITNESS_COUNT   acknowledgments that complete a round
 *   ANSWER_COUNT    promises that replace a committee
 *   QUORUM_SIZE     acceptors whose confirmation can replace a fresh round, or 0
 *   RECORD_COUNT    certified records on all lines together, at most 7
 *   BALLOT_COUNT    attempts to replace a committee, at most 3
 *   WIPE_COUNT      wipes and noticed restores
 *   ROLLBACK_COUNT  disks that are rolled back unnoticed, each any number of times
 *   CHANGE_COUNT    manifests after the first, at most 2
 *   CHANGED_COUNT   members that each of those manifests removes, and adds
 *   COUNTS_REJOINED 1 if WITNESS_COUNT rejoined processes suffice once every member has promised
 *
 * A message that was sent stays deliverable forever and need never be delivered. That covers loss,
 * delay, partitions, absent members and reboots.
 */

#define SITE_COUNT (MEMBER_COUNT + CHANGE_COUNT * CHANGED_COUNT)
#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)

/* Records. An index stands for a hash, and within a ballot it rises with the slot. */
byte record_count;
byte lineage[RECORD_COUNT + 1];      /* bit set of the record and its ancestors */
byte ballot[RECORD_COUNT + 1];
byte lists[RECORD_COUNT + 1];        /* bit set of the member lists whose thresholds it needs */
byte witnessed;                      /* bit set of the records whose own round has completed */
byte final_record;
#define descends_from(record, ancestor) has_bit(lineage[record], ancestor)
#define get_rank(record) (ballot[record] * 8 + (record))

/* Each site's disk. */
byte promised[SITE_COUNT];
byte stored[SITE_COUNT];
bool has_lost_state[SITE_COUNT];
bool has_rejoined[SITE_COUNT] = COUNTS_REJOINED;    /* of its process */
/* What each site has sent: bit sets of records, of ballots and of ballots. */
byte acknowledgments[SITE_COUNT];
byte promises[SITE_COUNT];
byte answers[SITE_COUNT];
byte memberships[SITE_COUNT];        /* bit set of lists */
byte committees[SITE_COUNT];         /* bit set of the ballots that can name its voter id */
bool is_rolled_back[SITE_COUNT];
byte wipe_count, rollback_count;

/* Ballots. `head` is the newest answer, and from OPEN on the newest certificate. */
mtype = { PROMISING, ANSWERING, OPEN };
mtype phase[BALLOT_COUNT + 1] = PROMISING;
byte head[BALLOT_COUNT + 1];
byte inherited[BALLOT_COUNT + 1];    /* the lists of the record that the replacement extended */
bool needs_rejoined[BALLOT_COUNT + 1];

/* Zero between atomic steps. */
byte site, number, parent_record;
bool has_threshold;

hidden int i, j, swapped, site_count;

#define get_sort_key(s) (committees[s] << 27 | memberships[s] << 24 | \
    is_rolled_back[s] << 23 | has_lost_state[s] << 22 | has_rejoined[s] << 19 | \
    promised[s] << 20 | stored[s] << 16 | acknowledgments[s] << 8 | promises[s] << 4 | answers[s])
#define swap_adjacent(array) swapped = array[j]; array[j] = array[j - 1]; array[j - 1] = swapped

/* Symmetry reduction. Nothing refers to a site by its index, so they can be kept sorted. */
inline sort_sites() {
    for (i : 1 .. SITE_COUNT - 1) {
        j = i;
        do
        :: j > 0 && get_sort_key(j) < get_sort_key(j - 1) ->
            swap_adjacent(committees); swap_adjacent(memberships); swap_adjacent(is_rolled_back);
            swap_adjacent(has_lost_state); swap_adjacent(promised); swap_adjacent(stored);
            swap_adjacent(acknowledgments); swap_adjacent(promises); swap_adjacent(answers);
            swap_adjacent(has_rejoined);
            j--
        :: else -> break
        od
    };
    skip
}

/* Sets `has_threshold`: each list of `required` has `threshold` sites `i` that meet `condition`. */
inline count_sites(required, condition, threshold) {
    has_threshold = true;
    for (j : 0 .. CHANGE_COUNT) {
        site_count = 0;
        for (i : 0 .. SITE_COUNT - 1) {
            site_count = site_count + (has_bit(memberships[i], j) && (condition))
        };
        has_threshold = has_threshold && (!has_bit(required, j) || site_count >= threshold)
    };
    skip
}

inline finalize_record(record) {
    assert(descends_from(record, final_record) || descends_from(final_record, record));
    final_record = (descends_from(record, final_record) -> record : final_record)
}

inline append_record(b, record_lists) {
    record_count++;
    lineage[record_count] = lineage[head[b]] | bit(record_count);
    ballot[record_count] = b;
    lists[record_count] = record_lists;
    head[b] = record_count
}

#define get_oldest_list(bits) (bits & -bits)
#define get_newest_list(bits) (bits >= 4 -> 4 : (bits >= 2 -> 2 : 1))

/* A record may add the next list. It drops the older ones only after a round in all of them. */
inline certify_record(b) {
    if
    :: d_step { append_record(b, lists[head[b]]) }
    :: d_step {
        lists[head[b]] < bit(CHANGE_COUNT) ->
        append_record(b, lists[head[b]] | get_newest_list(lists[head[b]]) << 1)
       }
    :: d_step {
        for (i : 1 .. RECORD_COUNT) {
            has_threshold = has_threshold || has_bit(witnessed, i) &&
                descends_from(head[b], i) && lists[i] == lists[head[b]]
        };
        if
        :: has_threshold -> append_record(b, get_newest_list(lists[head[b]]))
        :: else
        fi
       }
    fi
}

/* A site that lost state replies too, which is left out here because nobody counts it. */
#define is_counted(s) (!has_lost_state[s])
#define may_store(s, record) \
    (record <= record_count && is_counted(s) && promised[s] <= ballot[record])

inline store_record(s, record) {
    promised[s] = (promised[s] < ballot[record] -> ballot[record] : promised[s]);
    stored[s] = (get_rank(record) > get_rank(stored[s]) -> record : stored[s])
}

inline acknowledge_round(s, record) {
    store_record(s, record);
    acknowledgments[s] = acknowledgments[s] | ((memberships[s] & lists[record]) != 0) << record;
    count_sites(lists[record], has_bit(acknowledgments[i], record), WITNESS_COUNT);
    if
    :: has_threshold -> witnessed = witnessed | bit(record); finalize_record(record)
    :: else
    fi;
    for (i : 0 .. SITE_COUNT - 1) {
        acknowledgments[i] = acknowledgments[i] & ~witnessed
    };
    skip
}

#define needs_rejoin(s) (has_lost_state[s] || has_rejoined[s] != COUNTS_REJOINED)

inline rejoin_site(s, b) {
    store_record(s, head[b]);
    has_lost_state[s] = false
}

/*
 * A round that starts now, for the newest certificate of ballot `b`. It renews a read lease, shows
 * a restored site its privacy reservation, and lets `s` count again. Promises only rise, so a round
 * that is answered at once is the likeliest to complete. Added members start empty, so it leaves
 * out the lists that this ballot has appended to the oldest one.
 */
#define get_confirming_lists(b) (get_oldest_list(lists[head[b]]) | lists[head[b]] & inherited[b])

inline run_fresh_round(s, b) {
    count_sites(get_confirming_lists(b), is_counted(i) && promised[i] <= b, WITNESS_COUNT);
    if
    :: has_threshold ->
        assert(descends_from(head[b], final_record));
        /* So it is enough that a replacement waits out the leases that were requested before it. */
        assert(ballot[final_record] <= b);
        if
        :: needs_rejoin(s) -> rejoin_site(s, b); has_rejoined[s] = COUNTS_REJOINED
        :: else
        fi
    :: else
    fi
}

/*
 * In a small consortium every replacement fences an acceptor of every quorum. A quorum that is not
 * fenced can then let `s` count again without a round, and in any case it can name its new voter id.
 */
#define fences_every_quorum (MEMBER_COUNT - ANSWER_COUNT < QUORUM_SIZE)

inline ask_acceptors(s, b) {
    count_sites(lists[head[b]], has_bit(committees[i], b) && promised[i] <= b, QUORUM_SIZE);
    committees[s] = committees[s] | has_threshold << b;
    if
    :: has_threshold && has_lost_state[s] && fences_every_quorum -> rejoin_site(s, b)
    :: else
    fi
}

#define may_promise(s, b) \
    (phase[b] == PROMISING && promised[s] <= b && (is_counted(s) || COUNTS_REJOINED))

inline promise_ballot(s, b) {
    promised[s] = b;
    promises[s] = promises[s] | bit(b)
}

/*
 * The candidate asks twice, and counts a process only if it has replied both times. All counted
 * promises were then on disk at one moment. Without wipes, the first pass changes nothing.
 */
#define may_answer(s, b) (phase[b] == ANSWERING && promised[s] <= b && is_counted(s) && \
    (has_bit(promises[s], b) || !WIPE_COUNT) && (has_rejoined[s] || !needs_rejoined[b]))

/* Some member coordinates each open round, and its promise has ended that round. */
inline require_rejoined(b) {
    count_sites(1, has_bit(promises[i], b), MEMBER_COUNT);
    needs_rejoined[b] = has_threshold;
    for (i : 0 .. SITE_COUNT - 1) {
        for (j : 1 .. RECORD_COUNT) {
            acknowledgments[i] = acknowledgments[i] & ~((has_threshold && ballot[j] < b) << j)
        }
    };
    skip
}

#define get_answer_count(b) (needs_rejoined[b] -> WITNESS_COUNT : ANSWER_COUNT)

/* A process that starts after the second pass has begun may have forgotten a higher promise. */
inline name_committee(b) {
    for (i : 0 .. SITE_COUNT - 1) {
        committees[i] = committees[i] | (QUORUM_SIZE > 0) << b
    };
    skip
}

inline answer_candidate(s, b) {
    promised[s] = b;
    promises[s] = promises[s] & ~bit(b);
    answers[s] = answers[s] | bit(b);
    head[b] = (get_rank(stored[s]) > get_rank(head[b]) -> stored[s] : head[b])
}

/* The parent may be newer than every answer, such as a certificate that had no round yet. */
#define may_extend(b, parent) \
    (parent <= record_count && ballot[parent] < b && get_rank(parent) >= get_rank(head[b]))

inline replace_committee(b, parent) {
    count_sites(lists[parent], has_bit(answers[i], b), get_answer_count(b));
    if
    :: has_threshold ->
        head[b] = parent;
        inherited[b] = lists[parent];
        phase[b] = OPEN;
        append_record(b, lists[head[b]]);
        for (i : 0 .. SITE_COUNT - 1) {
            promises[i] = promises[i] & ~bit(b);
            answers[i] = answers[i] & ~bit(b)
        }
    :: else
    fi;
    skip
}

/* The new process is not the one whose promise a candidate has. */
inline reset_disk(s, is_noticed) {
    promised[s] = 0;
    stored[s] = 0;
    promises[s] = 0;
    committees[s] = 0;
    has_rejoined[s] = false;
    has_lost_state[s] = is_noticed
}

inline run_site() {
    if
    :: select(number : 1 .. RECORD_COUNT);
       if
       :: d_step { may_store(site, number) -> acknowledge_round(site, number) }
       :: else
       fi
    :: select(number : 0 .. BALLOT_COUNT);
       if
       :: d_step { may_promise(site, number) -> promise_ballot(site, number) }
       :: d_step { may_answer(site, number) -> answer_candidate(site, number) }
       :: d_step {
           phase[number] == OPEN && (needs_rejoin(site) || !site) -> run_fresh_round(site, number)
          }
       :: d_step { phase[number] == OPEN && QUORUM_SIZE -> ask_acceptors(site, number) }
       :: else
       fi
    :: d_step { wipe_count < WIPE_COUNT -> wipe_count++; reset_disk(site, true) }
    :: d_step {
        is_rolled_back[site] || rollback_count < ROLLBACK_COUNT ->
        rollback_count = rollback_count + !is_rolled_back[site];
        is_rolled_back[site] = true;
        reset_disk(site, false)
       }
    fi
}

inline run_ballot() {
    select(number : 0 .. BALLOT_COUNT);
    if
    :: d_step { phase[number] == PROMISING -> phase[number] = ANSWERING; name_committee(number) }
    :: d_step {
        COUNTS_REJOINED && phase[number] == PROMISING ->
        phase[number] = ANSWERING; require_rejoined(number)
       }
    :: phase[number] == ANSWERING ->
       select(parent_record : 0 .. RECORD_COUNT);
       if
       :: d_step { may_extend(number, parent_record) -> replace_committee(number, parent_record) }
       :: else
       fi
    :: phase[number] == OPEN -> certify_record(number)
    fi
}

active proctype network() {
    d_step {
        lineage[0] = 1; lists[0] = 1; phase[0] = OPEN;
        for (i : 1 .. BALLOT_COUNT) {
            phase[i] = (WIPE_COUNT -> PROMISING : ANSWERING)
        };
        for (i : 0 .. SITE_COUNT - 1) {
            for (j : 0 .. CHANGE_COUNT) {
                memberships[i] = memberships[i] |
                    (i >= j * CHANGED_COUNT && i < j * CHANGED_COUNT + MEMBER_COUNT) << j
            };
            committees[i] = QUORUM_SIZE > 0;
            /* A site that is added later starts with an empty disk. */
            has_lost_state[i] = i >= MEMBER_COUNT
        };
        skip
    };
    do
    :: atomic {
        if
        :: select(site : 0 .. SITE_COUNT - 1);
           if
           :: site && get_sort_key(site) == get_sort_key(site - 1)
           :: else -> run_site()
           fi
        :: record_count < RECORD_COUNT -> run_ballot()
        fi;
        d_step { sort_sites(); site = 0; number = 0; parent_record = 0; has_threshold = false }
       }
    od
}
