/*
 * The backups of the log of diffs: the sites outside the log can rebuild every save by themselves.
 *
 * diff_log.pml covers the disks of the log. Here they are only the source of files. The records
 * form one line, whose unwitnessed end one replacement can abandon. Its steps are then used again,
 * so weights have an id: the step, plus RECORD_COUNT on the new branch. Id 0 is genesis.
 *
 * Parameters, set with -D:
 *   SITE_COUNT      sites outside the log at the start. One of them can become the learner
 *   RECORD_COUNT    steps, at most 3
 *
 * A receipt can be lost or repeated, and arrive at any later time. A site learns late that a record
 * is witnessed, and deletes all that it may. A new acceptor is left out: no save waits for it,
 * because it displaces a disk with the weights.
 */

#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)
#define get_id(step) ((step) > fork_step -> (step) + RECORD_COUNT : (step))
#define get_step(id) ((id) > RECORD_COUNT -> (id) - RECORD_COUNT : (id))
#define is_on_line(id) (get_step(id) <= committed && get_id(get_step(id)) == (id))
#define ALL_SITES (bit(SITE_COUNT) - 1)

/* Each site's disk, and the receipts that it has sent, as bit sets of ids. */
byte snapshots[SITE_COUNT];
byte diffs[SITE_COUNT];
byte sent_snapshots[SITE_COUNT];
byte sent_diffs[SITE_COUNT];

byte committed, witnessed;
byte fork_step = RECORD_COUNT;
byte outside_sites = ALL_SITES;

/* BackupTracker: the receipts of diffs that have arrived, by site, and the step that they cover. */
byte receipts[SITE_COUNT];
byte backed_up;

/* The newest round that reported keepers, and the sites that were then outside the log. */
byte protected, protecting_sites;

/* Zero between atomic steps. */
byte site, step, choice;

hidden int i, j, all_snapshots, all_diffs, is_rebuilt, newest_rebuilt, newest, base_step;

inline advance_step() {
    all_diffs = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        all_diffs = all_diffs | receipts[i]
    };
    do
    :: backed_up < committed && has_bit(all_diffs, get_id(backed_up + 1)) -> backed_up++
    :: else -> break
    od;
    skip
}

/* BackupTracker._receive_receipt. A receipt names its weights by their hash. */
inline receive_receipt(s, id, is_complete) {
    if
    :: has_bit(outside_sites, s) ->
        if
        :: is_complete && is_on_line(id) && get_step(id) > backed_up -> backed_up = get_step(id)
        :: !is_complete -> receipts[s] = receipts[s] | bit(id)
        :: else
        fi
    :: else
    fi;
    advance_step()
}

/* Coordinator._start_round. With keepers, the receivers up to `r` log `saved`. */
inline witness_record(r) {
    witnessed = r;
    if
    :: r <= backed_up -> protected = r; protecting_sites = outside_sites
    :: else
    fi
}

/* BackupTracker._reopen_updates */
inline admit_learner(s) {
    outside_sites = outside_sites & ~bit(s);
    receipts[s] = 0; backed_up = 0;
    advance_step()
}

/* The candidate has stored the weights of `r`. Abandoned weights may have been their backup. */
inline replace_committee(r) {
    fork_step = r; committed = r; backed_up = 0; protected = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        receipts[i] = 0
    };
    skip
}

/* Replica.get_pinned_hashes, at a site that knows the steps up to `known` as witnessed. */
inline collect_garbage(s, known) {
    base_step = 0; newest = 0;
    for (j : 1 .. committed) {
        newest = (has_bit(snapshots[s], get_id(j)) -> get_id(j) : newest);
        base_step = (has_bit(snapshots[s], get_id(j)) && j <= known -> j : base_step)
    };
    for (j : 1 .. 2 * RECORD_COUNT) {
        if
        :: get_step(j) <= base_step -> diffs[s] = diffs[s] & ~bit(j)
        :: else
        fi;
        if
        :: j != newest && j != get_id(base_step) && get_step(j) <= base_step ->
            snapshots[s] = snapshots[s] & ~bit(j)
        :: else
        fi
    };
    skip
}

/* reports.find_rebuildable_weights */
inline check_backups() {
    all_snapshots = 0; all_diffs = 0; is_rebuilt = true; newest_rebuilt = 0;
    for (i : 0 .. SITE_COUNT - 1) {
        all_snapshots = all_snapshots | has_bit(protecting_sites, i) * snapshots[i];
        all_diffs = all_diffs | has_bit(protecting_sites, i) * diffs[i]
    };
    for (j : 1 .. committed) {
        is_rebuilt = has_bit(all_snapshots, get_id(j)) || is_rebuilt && has_bit(all_diffs, get_id(j));
        newest_rebuilt = (is_rebuilt -> j : newest_rebuilt)
    };
    assert(newest_rebuilt >= protected)
}

active proctype network() {
    do
    :: atomic {
        select(site : 0 .. SITE_COUNT - 1);
        select(step : 0 .. RECORD_COUNT);
        select(choice : 0 .. 1);
        if
        :: step == committed + 1 -> d_step { committed++; advance_step() }
        :: step > 0 && step <= committed && !choice ->
            d_step {
                diffs[site] = diffs[site] | bit(get_id(step));
                sent_diffs[site] = sent_diffs[site] | bit(get_id(step))
            }
        :: step > 0 && step <= committed && choice ->
            d_step {
                snapshots[site] = snapshots[site] | bit(get_id(step));
                sent_snapshots[site] = sent_snapshots[site] | bit(get_id(step))
            }
        :: step > 0 && has_bit(sent_diffs[site], step + choice * RECORD_COUNT) ->
            d_step { receive_receipt(site, step + choice * RECORD_COUNT, false) }
        :: step > 0 && has_bit(sent_snapshots[site], step + choice * RECORD_COUNT) ->
            d_step { receive_receipt(site, step + choice * RECORD_COUNT, true) }
        :: step > 0 && step >= witnessed && step <= committed -> d_step { witness_record(step) }
        :: step <= witnessed -> d_step { collect_garbage(site, step) }
        :: site == 0 && outside_sites == ALL_SITES -> d_step { admit_learner(site) }
        :: fork_step == RECORD_COUNT && step >= witnessed && step < committed ->
            d_step { replace_committee(step) }
        :: skip
        fi;
        d_step {
            check_backups();
            site = 0; step = 0; choice = 0
        }
       }
    od
}
