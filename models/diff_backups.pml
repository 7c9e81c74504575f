/*
 * The backups of the log of diffs, as in protocol/backups.py: the members outside the log can
 * rebuild exactly the witnessed weights, although their own disks are wiped, restored and removed.
 *
 * diff_log.pml covers the disks of the log. Here they are only the source of files. The records
 * form one line, whose unwitnessed end one replacement can abandon. Its steps are then used again,
 * so weights have an id: the step, plus RECORD_COUNT on the new branch. Id 0 is genesis.
 *
 * Parameters, set with -D:
 *   SITE_COUNT      sites outside the log at the start. A record can take site 0 into the log
 *   RECORD_COUNT    steps, at most 3
 *   FILE_COUNT      files that the sites store in all
 *   LOSS_COUNT      wipes, restores and removals in all
 *
 * Every receipt arrives at once: a late or lost one only allows fewer rounds. The coordinator
 * notices a loss late, and can be replaced by one that has only the last round's summary. A site
 * learns late that a record is witnessed, and deletes all that it may.
 *
 * The assertion is suspended from a loss until the coordinator has noticed it and found evidence.
 * So it fails if a record is witnessed, or a repair left out, on the strength of a known loss.
 */

#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)
#define get_id(step) ((step) > fork_step -> (step) + RECORD_COUNT : (step))
#define get_step(id) ((id) > RECORD_COUNT -> (id) - RECORD_COUNT : (id))
#define get_outside_sites(step) (members & ~((step) >= join_step -> 1 : 0))
#define ALL_SITES (bit(SITE_COUNT) - 1)
#define NEVER (RECORD_COUNT + 1)

/* Each site's disk, as bit sets of ids. */
byte snapshots[SITE_COUNT];
byte diffs[SITE_COUNT];
byte members = ALL_SITES;

byte committed, witnessed, file_count, loss_count;
byte fork_step = RECORD_COUNT;
/* The first step whose record has site 0 in the log. */
byte join_step = NEVER;

/* ReplicaState.backups: the receipts of the processes in the coordinator's view, and a summary. */
byte snapshot_receipts[SITE_COUNT];
byte diff_receipts[SITE_COUNT];
byte summary_id, summary_sites;

/* The sites whose loss the coordinator has yet to notice, and whether a repair is outstanding. */
byte unnoticed_sites;
bool is_repairing;

/* Zero between atomic steps. */
byte site, step, choice;

hidden int i, j, all_snapshots, all_diffs, is_rebuilt, base_step;
hidden int counted_sites, holders, holder, has_evidence;

/* backups._list_sufficient_holders */
inline find_evidence(r) {
    counted_sites = ALL_SITES & ~(r >= join_step -> 1 : 0);
    holders = 0; has_evidence = true; j = r;
    do
    :: j > 0 ->
        holder = -1;
        for (i : 0 .. SITE_COUNT - 1) {
            holder = (has_bit(counted_sites, i) && has_bit(snapshot_receipts[i], get_id(j)) -> i : holder)
        };
        if
        :: holder >= 0 -> holders = holders | bit(holder); j = 0
        :: holder < 0 && summary_id == get_id(j) && (summary_sites & ~counted_sites) == 0 ->
            holders = holders | summary_sites; j = 0
        :: else ->
            for (i : 0 .. SITE_COUNT - 1) {
                holder = (has_bit(counted_sites, i) && has_bit(diff_receipts[i], get_id(j)) -> i : holder)
            };
            if
            :: holder >= 0 -> holders = holders | bit(holder); j--
            :: else -> has_evidence = false; j = 0
            fi
        fi
    :: else -> break
    od;
    skip
}

/* witnessing.receive_reply. For the witnessed record, this is the search for gaps instead. */
inline witness_record(r) {
    find_evidence(r);
    if
    :: has_evidence ->
        witnessed = r; summary_id = get_id(r); summary_sites = holders;
        is_repairing = unnoticed_sites != 0
    :: else
    fi
}

/* The disk keeps its files up to `kept_step`: none after a wipe, and some after a restore. */
inline lose_disk(s, kept_step, is_removed) {
    for (j : 1 .. 2 * RECORD_COUNT) {
        if
        :: get_step(j) > kept_step ->
            snapshots[s] = snapshots[s] & ~bit(j); diffs[s] = diffs[s] & ~bit(j)
        :: else
        fi
    };
    members = members & ~(is_removed * bit(s));
    unnoticed_sites = unnoticed_sites | bit(s); is_repairing = true; loss_count++
}

/* The link state or the manifest shows that the process of `s` is no running member. */
inline notice_loss(s) {
    unnoticed_sites = unnoticed_sites & ~bit(s);
    snapshot_receipts[s] = 0;
    diff_receipts[s] = 0;
    summary_id = (has_bit(summary_sites, s) -> 0 : summary_id);
    summary_sites = (summary_id -> summary_sites : 0)
}

inline replace_coordinator() {
    for (i : 0 .. SITE_COUNT - 1) {
        snapshot_receipts[i] = 0; diff_receipts[i] = 0
    };
    skip
}

/* WeightCatalog._select_backups, at a site that knows the steps up to `known` as witnessed. */
inline collect_garbage(s, known) {
    base_step = 0;
    for (j : 1 .. known) {
        base_step = (has_bit(snapshots[s], get_id(j)) -> j : base_step)
    };
    for (j : 1 .. 2 * RECORD_COUNT) {
        if
        :: get_step(j) <= base_step -> diffs[s] = diffs[s] & ~bit(j)
        :: else
        fi;
        if
        :: j != get_id(base_step) && get_step(j) <= base_step ->
            snapshots[s] = snapshots[s] & ~bit(j)
        :: else
        fi
    };
    skip
}

/* reports.find_rebuildable_weights, after the loss of every disk of the witnessed record's log. */
inline check_backups() {
    all_snapshots = 0; all_diffs = 0; is_rebuilt = true;
    for (i : 0 .. SITE_COUNT - 1) {
        all_snapshots = all_snapshots | has_bit(get_outside_sites(witnessed), i) * snapshots[i];
        all_diffs = all_diffs | has_bit(get_outside_sites(witnessed), i) * diffs[i]
    };
    for (j : 1 .. witnessed) {
        is_rebuilt = has_bit(all_snapshots, get_id(j)) || is_rebuilt && has_bit(all_diffs, get_id(j))
    };
    assert(is_rebuilt || is_repairing)
}

#define can_store (step > 0 && step <= committed && file_count < FILE_COUNT && is_running)
#define is_running has_bit(members & ~unnoticed_sites, site)

active proctype network() {
    do
    :: atomic {
        select(site : 0 .. SITE_COUNT - 1);
        select(step : 0 .. RECORD_COUNT);
        select(choice : 0 .. 1);
        if
        :: step == committed + 1 ->
            d_step { committed++; join_step = (choice && join_step == NEVER -> step : join_step) }
        :: can_store && !choice ->
            d_step {
                diffs[site] = diffs[site] | bit(get_id(step)); file_count++;
                diff_receipts[site] = diff_receipts[site] | bit(get_id(step))
            }
        :: can_store && choice ->
            d_step {
                snapshots[site] = snapshots[site] | bit(get_id(step)); file_count++;
                snapshot_receipts[site] = snapshot_receipts[site] | bit(get_id(step))
            }
        :: step >= witnessed && step <= committed -> d_step { witness_record(step) }
        :: step <= witnessed -> d_step { collect_garbage(site, step) }
        :: loss_count < LOSS_COUNT && step < committed && (step == 0 || !choice) ->
            d_step { lose_disk(site, step, choice) }
        :: has_bit(unnoticed_sites, site) -> d_step { notice_loss(site) }
        :: step == 0 && choice -> d_step { replace_coordinator() }
        :: fork_step == RECORD_COUNT && step >= witnessed && step < committed ->
            d_step {
                fork_step = step; committed = step;
                join_step = (join_step > step -> NEVER : join_step)
            }
        :: skip
        fi;
        d_step {
            check_backups();
            site = 0; step = 0; choice = 0
        }
       }
    od
}
