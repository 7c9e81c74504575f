/*
 * The backups of the log of diffs, as in protocol/backups.py: the members outside the log can
 * rebuild exactly the witnessed weights, although their own disks are wiped, restored and removed.
 *
 * diff_log.pml covers the disks of the log. Here they are only the source of files. The records
 * form one line, whose unwitnessed end a replacement can abandon. Its steps are then used again,
 * so weights have an id: the step, plus RECORD_COUNT on the new branch. Id 0 is genesis.
 *
 * Parameters, set with -D:
 *   SITE_COUNT         sites outside the log at the start. A record can take site 0 into the log
 *   RECORD_COUNT       steps, at most 3
 *   LOSS_COUNT         wipes, restores and removals in all. Each ends a process, of at most 8
 *   REPLACEMENT_COUNT  0 or 1
 *   REQUIRES_SNAPSHOTS 1 for BackupDesign.REQUIRED_SNAPSHOTS. The other designs share one rule
 *
 * A site stores any diff or snapshot at any time, learns late that a record is witnessed, and
 * deletes all that it may. A round may use any receipt that was ever sent, or miss it. That covers
 * receipts that are lost, repeated or late, even after the coordinator has noticed the end of
 * their process, and a new coordinator. The coordinator notices a loss late.
 *
 * The disks that the last round counted rebuild the witnessed weights by themselves, unless one of
 * those very disks was lost without the round knowing. From every state, a repair ends that
 * exception in a fixed number of steps.
 */

#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)
#define get_id(step) ((step) > fork_step -> (step) + RECORD_COUNT : (step))
#define get_step(id) ((id) > RECORD_COUNT -> (id) - RECORD_COUNT : (id))
#define get_outside_sites(step) (members & ~((step) >= join_step -> 1 : 0))
#define get_site(process) ((process) % SITE_COUNT)
#define PROCESS_COUNT (SITE_COUNT * (LOSS_COUNT + 1))
#define NEVER (RECORD_COUNT + 1)

/* Each site's disk, and the receipts that each process has sent, as bit sets of ids. */
byte snapshots[SITE_COUNT];
byte diffs[SITE_COUNT];
byte snapshot_receipts[PROCESS_COUNT];
byte diff_receipts[PROCESS_COUNT];

byte members = bit(SITE_COUNT) - 1;
/* Bit sets of processes: the running members, and those in the coordinator's link state. */
byte running = bit(SITE_COUNT) - 1;
byte advertised = bit(SITE_COUNT) - 1;

byte committed, witnessed, loss_count;
byte fork_step = RECORD_COUNT;
/* The first step whose record has site 0 in the log. */
byte join_step = NEVER;

/* The BackupSummary of the last round, which is that of the witnessed record. */
byte summary_holders;
/* Whether the disk of one of those holders was lost without that round knowing. */
bool needs_repair;

/* Zero between atomic steps. */
byte process, step, choice, holders, holder, traced_step;

hidden int i, j, all_snapshots, all_diffs, is_rebuilt, base_step, holder_sites, counted;

/* backups.trace_backups */
#define is_counted(p, r) (has_bit(advertised, p) && !((r) >= join_step && get_site(p) == 0))
#define has_snapshot_receipt has_bit(snapshot_receipts[holder], get_id(traced_step))
#define has_diff_receipt has_bit(diff_receipts[holder], get_id(traced_step))

inline find_counted_processes(r) {
    counted = 0;
    for (i : 0 .. PROCESS_COUNT - 1) {
        counted = counted | is_counted(i, r) * bit(i)
    };
    skip
}

inline find_holder_sites(processes) {
    holder_sites = 0;
    for (i : 0 .. PROCESS_COUNT - 1) {
        holder_sites = holder_sites | has_bit(processes, i) * bit(get_site(i))
    };
    skip
}

/* witnessing.receive_reply. For the witnessed record, this is the search for gaps instead. */
inline finish_round(r) {
    witnessed = r; summary_holders = holders;
    find_holder_sites(advertised & ~running);
    j = holder_sites;
    find_holder_sites(holders);
    needs_repair = (holder_sites & j) != 0;
    assert(!REQUIRES_SNAPSHOTS || (holder_sites & (holder_sites - 1)) == 0)
}

/* backups.may_witness, with any of the receipts and the summary. It can fail at each step. */
inline witness_record(r) {
    traced_step = r;
    do
    :: traced_step == 0 -> d_step { finish_round(r) }; break
    :: traced_step > 0 ->
        select(holder : 0 .. PROCESS_COUNT - 1);
        if
        :: is_counted(holder, r) && has_snapshot_receipt ->
            holders = holders | bit(holder); traced_step = 0
        :: is_counted(holder, r) && has_diff_receipt && !REQUIRES_SNAPSHOTS ->
            holders = holders | bit(holder); traced_step--
        :: holder == 0 && traced_step == witnessed ->
            d_step { find_counted_processes(r); holder = summary_holders & ~counted };
            if
            :: holder == 0 -> holders = holders | summary_holders; traced_step = 0
            :: else -> break
            fi
        :: else -> break
        fi
    od;
    skip
}

/* The disk keeps its files up to `kept_step`: none after a wipe, and some after a restore. */
inline lose_disk(p, kept_step, is_removed) {
    for (j : 1 .. 2 * RECORD_COUNT) {
        if
        :: get_step(j) > kept_step ->
            snapshots[get_site(p)] = snapshots[get_site(p)] & ~bit(j);
            diffs[get_site(p)] = diffs[get_site(p)] & ~bit(j)
        :: else
        fi
    };
    members = members & ~(is_removed * bit(get_site(p)));
    running = running & ~bit(p) | (!is_removed) * bit(p + SITE_COUNT);
    needs_repair = needs_repair || has_bit(summary_holders, p);
    loss_count++
}

/* The link state or the manifest shows which process of site `s` is a running member. */
inline notice_process(s) {
    for (i : 0 .. PROCESS_COUNT - 1) {
        advertised = (get_site(i) == s -> advertised & ~bit(i) | running & bit(i) : advertised)
    };
    skip
}

inline store_snapshot(p, r) {
    snapshots[get_site(p)] = snapshots[get_site(p)] | bit(get_id(r));
    snapshot_receipts[p] = snapshot_receipts[p] | bit(get_id(r))
}

/* BackupTracker.request_backups and the next round, if no further disk is lost meanwhile. */
inline repair_backups() {
    advertised = running;
    find_counted_processes(committed);
    if
    :: (summary_holders & ~counted) != 0 && counted != 0 ->
        for (i : 0 .. PROCESS_COUNT - 1) {
            holder = (has_bit(counted, i) -> i : holder)
        };
        store_snapshot(holder, committed);
        holders = bit(holder);
        finish_round(committed)
    :: else
    fi;
    /* Without a member outside the log, the walk pauses. */
    assert(!needs_repair || get_outside_sites(committed) == 0)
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

/* reports.find_rebuildable_weights, after the loss of every disk but those of the holders. */
inline check_backups() {
    find_holder_sites(summary_holders);
    holder_sites = holder_sites & get_outside_sites(witnessed);
    all_snapshots = 0; all_diffs = 0; is_rebuilt = true;
    for (i : 0 .. SITE_COUNT - 1) {
        all_snapshots = all_snapshots | has_bit(holder_sites, i) * snapshots[i];
        all_diffs = all_diffs | has_bit(holder_sites, i) * diffs[i]
    };
    for (j : 1 .. witnessed) {
        is_rebuilt = has_bit(all_snapshots, get_id(j)) || is_rebuilt && has_bit(all_diffs, get_id(j))
    };
    assert(is_rebuilt || needs_repair)
}

#define is_running has_bit(running, process)
#define can_store (step > 0 && step <= committed && is_running)
#define can_replace (REPLACEMENT_COUNT && fork_step == RECORD_COUNT)

active proctype network() {
    do
    :: atomic {
        select(process : 0 .. PROCESS_COUNT - 1);
        select(step : 0 .. RECORD_COUNT);
        select(choice : 0 .. 1);
        if
        :: !process && step == committed + 1 ->
            d_step { committed++; join_step = (choice && join_step == NEVER -> step : join_step) }
        :: can_store && !choice ->
            d_step {
                diffs[get_site(process)] = diffs[get_site(process)] | bit(get_id(step));
                diff_receipts[process] = diff_receipts[process] | bit(get_id(step))
            }
        :: can_store && choice -> d_step { store_snapshot(process, step) }
        :: !process && !choice && step >= witnessed && step <= committed -> witness_record(step)
        :: is_running && !choice && step <= witnessed ->
            d_step { collect_garbage(get_site(process), step) }
        :: is_running && loss_count < LOSS_COUNT && step < committed && (step == 0 || !choice) ->
            d_step { lose_disk(process, step, choice) }
        :: process < SITE_COUNT && !step && !choice -> d_step { notice_process(process) }
        :: !process && !step && choice -> d_step { repair_backups() }
        :: !process && !choice && can_replace && step >= witnessed && step < committed ->
            d_step {
                fork_step = step; committed = step;
                join_step = (join_step > step -> NEVER : join_step)
            }
        :: else
        fi;
        d_step {
            check_backups();
            process = 0; step = 0; choice = 0; holders = 0; holder = 0; traced_step = 0
        }
       }
    od
}
