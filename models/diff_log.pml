/*
 * The log of diffs: what a vote, a keeper's reply and a save promise about the disks.
 *
 * token_protocol.pml and witnesses.pml show that the records which count form a single line, so
 * this model has one line. Record 0 is genesis, and record r has the diff from r - 1 to r. A disk
 * can rebuild r from a checkpoint and every diff from there to r. The receiver is no acceptor.
 *
 * Parameters, set with -D:
 *   COMMITTEE_SIZE, QUORUM_SIZE
 *   RECORD_COUNT    updates, at most 7
 *
 * Diffs and certificates arrive in any order or never. Only synced files are modeled. A site gets
 * any files just before it acts, and deletes all that it may just after, which is the worst case.
 */

#define SITE_COUNT (COMMITTEE_SIZE + 1)
#define RECEIVER COMMITTEE_SIZE
/* As many disks as when a receiver stores the weights itself. */
#define COPY_COUNT (QUORUM_SIZE + 1)
#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)

/* Each site's disk. The first two are bit sets of records. */
byte checkpoints[SITE_COUNT];
byte diffs[SITE_COUNT];
byte anchor[SITE_COUNT];
byte tail[SITE_COUNT];
/* The record of the coming round whose weights the site has reported to the coordinator. */
byte kept[SITE_COUNT];

byte committed, saved;
/* The newest witnessed record whose round named COPY_COUNT keepers. */
byte protected;

/* Zero between atomic steps. */
byte site, record, choice, rebuilt;

hidden int i, j, swapped, count, needed_checkpoints, needed_diffs, pins, is_needed;

/* Sets `rebuilt` to the bit set of the records that these files rebuild. */
inline rebuild_records(checkpoint_bits, diff_bits) {
    rebuilt = checkpoint_bits;
    for (j : 1 .. RECORD_COUNT) {
        rebuilt = rebuilt | (has_bit(rebuilt, j - 1) && has_bit(diff_bits, j)) << j
    };
    skip
}

/* Sets `count` to the number of disks that rebuild `oldest` or a later record. */
inline count_copies(oldest) {
    count = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        rebuild_records(checkpoints[i], diffs[i]);
        count = count + (rebuilt >> oldest != 0)
    };
    skip
}

/* WeightFiles.is_verified */
inline list_stored_records(s) {
    rebuild_records(checkpoints[s], diffs[s])
}

inline learn_commit(s, r) {
    anchor[s] = (r > anchor[s] -> r : anchor[s]);
    tail[s] = (r > tail[s] -> r : tail[s])
}

/* voting.accept_latest. A vote covers the record's ancestors. */
inline vote_for_record(s, r) {
    list_stored_records(s);
    if
    :: has_bit(rebuilt, r) ->
        tail[s] = r;
        for (j : 1 .. r) {
            count = 0;
            for (i : 0 .. COMMITTEE_SIZE - 1) {
                count = count + (tail[i] >= j)
            };
            committed = (count >= QUORUM_SIZE && j > committed -> j : committed)
        };
        skip
    :: else
    fi
}

/* WeightKeeper. The request names a certificate, which the site then knows. */
inline keep_record(s, r) {
    list_stored_records(s);
    if
    :: has_bit(rebuilt, r) ->
        kept[s] = r;
        learn_commit(s, r)
    :: else
    fi
}

/* Coordinator and witnessing.receive_request. */
inline witness_record(r) {
    count = 0;
    for (i : 0 .. COMMITTEE_SIZE - 1) {
        count = count + (kept[i] == r)
    };
    protected = (count >= COPY_COUNT && r > protected -> r : protected);
    for (i : 0 .. SITE_COUNT - 1) {
        kept[i] = (kept[i] <= r -> 0 : kept[i])
    };
    skip
}

/* saves.acknowledge_saves. Any committed record `w` may be the newest witnessed one. */
inline acknowledge_save(r, w) {
    list_stored_records(RECEIVER);
    if
    :: r <= w && w <= committed &&
       (has_bit(rebuilt, w) || has_bit(diffs[RECEIVER], r) && r <= protected) ->
        saved = r;
        learn_commit(RECEIVER, w)
    :: else
    fi
}

/* A checkpoint is built from this disk or fetched from another, and replaces its record's diff. */
inline store_checkpoint(s, r) {
    for (i : 0 .. SITE_COUNT - 1) {
        list_stored_records(i);
        if
        :: has_bit(rebuilt, r) ->
            checkpoints[s] = checkpoints[s] | bit(r);
            diffs[s] = diffs[s] & ~bit(r)
        :: else
        fi
    };
    skip
}

inline receive_files(s) {
    select(choice : 0 .. bit(RECORD_COUNT) - 1);
    diffs[s] = diffs[s] | choice << 1;
    select(choice : 0 .. RECORD_COUNT);
    if
    :: d_step { choice > 0 -> store_checkpoint(s, choice) }
    :: else
    fi
}

/* WeightFiles.collect_garbage, with the pins of Replica and WeightCatalog. */
inline collect_garbage(s) {
    list_stored_records(s);
    pins = 0;
    for (j : 0 .. anchor[s]) {
        /* The newest committed weights that the site has stay until it has newer ones. */
        pins = (has_bit(rebuilt, j) -> bit(j) : pins)
    };
    for (j : anchor[s] .. tail[s]) {
        pins = pins | bit(j)
    };
    needed_checkpoints = 0; needed_diffs = 0; is_needed = 0;
    for (i : 0 .. RECORD_COUNT) {
        j = RECORD_COUNT - i;
        is_needed = is_needed || has_bit(pins, j);
        needed_checkpoints = needed_checkpoints | is_needed << j;
        needed_diffs = needed_diffs | is_needed << j;
        is_needed = is_needed && has_bit(diffs[s], j) && !has_bit(checkpoints[s], j)
    };
    checkpoints[s] = checkpoints[s] & needed_checkpoints;
    diffs[s] = diffs[s] & needed_diffs
}

inline check_copies() {
    count_copies(committed);
    assert(count >= QUORUM_SIZE);
    count_copies(saved);
    assert(saved == 0 || count >= COPY_COUNT)
}

#define get_sort_key(s) (checkpoints[s] << 20 | diffs[s] << 12 | anchor[s] << 9 | tail[s] << 6 | \
    kept[s] << 3)
#define swap_adjacent(array) swapped = array[j]; array[j] = array[j - 1]; array[j - 1] = swapped

/* Symmetry reduction. Nothing refers to an acceptor by its index, so they can be kept sorted. */
inline sort_acceptors() {
    for (i : 1 .. COMMITTEE_SIZE - 1) {
        j = i;
        do
        :: j > 0 && get_sort_key(j) < get_sort_key(j - 1) ->
            swap_adjacent(checkpoints); swap_adjacent(diffs); swap_adjacent(anchor);
            swap_adjacent(tail); swap_adjacent(kept);
            j--
        :: else -> break
        od
    };
    skip
}

active proctype network() {
    d_step {
        for (i : 0 .. COMMITTEE_SIZE - 1) {
            checkpoints[i] = bit(0)
        };
        skip
    };
    do
    :: atomic {
        select(site : 0 .. SITE_COUNT - 1);
        select(record : 1 .. RECORD_COUNT);
        if
        :: site != RECEIVER && record > tail[site] ->
            receive_files(site); d_step { vote_for_record(site, record) }
        :: site != RECEIVER && record <= committed && record > kept[site] && record > protected ->
            receive_files(site); d_step { keep_record(site, record) }
        :: site == RECEIVER && record <= committed && record > saved ->
            receive_files(site);
            select(choice : 1 .. RECORD_COUNT);
            d_step { acknowledge_save(record, choice) }
        :: record <= committed && record > anchor[site] -> d_step { learn_commit(site, record) }
        :: site == RECEIVER -> d_step { witness_record(record) }
        :: site != RECEIVER -> d_step { store_checkpoint(site, record) }
        fi;
        d_step {
            collect_garbage(site);
            check_copies();
            sort_acceptors();
            site = 0; record = 0; choice = 0; rebuilt = 0
        }
       }
    od
}
