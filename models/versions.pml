/*
 * Rollback and the retention of versions, on one chain whose uncommitted tail a regeneration may
 * discard. One site stores the versions, and carries out an order if it still has the version.
 *
 * Parameters, set with -D:
 *   STEP_COUNT        the last step, at most 14
 *   CHECKPOINT_COUNT  retention.MAX_CHECKPOINT_COUNT
 *   ORDER_COUNT       rollback orders, each of which replaces the one before
 */

#define bit(index) (1 << (index))
#define has_bit(bits, index) (((bits) >> (index)) & 1)

typedef Record {
    byte step;
    byte rollback_serial;
    byte published;
    byte applied                     /* bit set of the orders carried out up to here */
};

Record anchor, tail;
byte order_serial, order_step;
int published_steps = 1;
int stored_steps = 1;
byte newest_step;

hidden int i, shift, interval, checkpoints;
byte choice;

inline copy_record(target, source) {
    target.step = source.step;
    target.rollback_serial = source.rollback_serial;
    target.published = source.published;
    target.applied = source.applied
}

/* retention.select_retained_versions: the first of `steps` in each interval. */
inline find_checkpoints(steps) {
    shift = 0;
    do
    :: (newest_step / CHECKPOINT_COUNT) >> shift -> shift++
    :: else -> break
    od;
    checkpoints = 0;
    interval = -1;
    for (i : 0 .. STEP_COUNT) {
        if
        :: has_bit(steps, i) && i >> shift != interval ->
            interval = i >> shift;
            checkpoints = checkpoints | bit(i)
        :: else
        fi
    };
    skip
}

#define get_pinned_steps (order_serial -> bit(order_step) : 0)

/* Retention deletes nothing that a reader, an order or a later checkpoint needs. */
inline store_version(version_step) {
    assert(version_step > newest_step);
    newest_step = version_step;
    published_steps = published_steps | bit(newest_step);
    stored_steps = stored_steps | bit(newest_step);
    find_checkpoints(stored_steps);
    stored_steps = stored_steps & (checkpoints | bit(newest_step) | get_pinned_steps);
    assert(has_bit(stored_steps, newest_step));
    assert(!order_serial || has_bit(stored_steps, order_step));
    find_checkpoints(published_steps);
    assert((stored_steps & checkpoints) == checkpoints)
}

#define has_pending_rollback (order_serial > tail.rollback_serial)

/* An order is carried out once on every branch, as a new step, before any further update. */
inline append_record(publishes) {
    if
    :: has_pending_rollback ->
        assert(!has_bit(tail.applied, order_serial));
        tail.applied = tail.applied | bit(order_serial);
        tail.rollback_serial = order_serial;
        tail.step++;
        tail.published = tail.step
    :: else ->
        assert(!order_serial || has_bit(tail.applied, order_serial));
        tail.step++;
        tail.published = (publishes -> tail.step : tail.published)
    fi
}

inline commit_tail() {
    if
    :: tail.published != anchor.published -> store_version(tail.published)
    :: else
    fi;
    copy_record(anchor, tail)
}

active proctype walk() {
    do
    :: d_step { tail.step < STEP_COUNT -> append_record(false) }
    :: d_step { tail.step < STEP_COUNT -> append_record(true) }
    :: d_step { commit_tail() }
    :: d_step { copy_record(tail, anchor) }
    :: atomic {
        order_serial < ORDER_COUNT ->
        select(choice : 0 .. STEP_COUNT);
        if
        :: has_bit(stored_steps, choice) -> order_serial++; order_step = choice
        :: else
        fi;
        choice = 0
       }
    od
}
