"""Checks what one run of `parallax recover` kept. A warning excuses only unavoidable losses."""

from collections.abc import Collection, Sequence

from benchmarks.faults.promises.history import History, Recovery
from parallax_walk.protocol.records import Record
from parallax_walk.protocol.steps import get_update_count


def check_recovery(
    history: History,
    recovery: Recovery,
    records: Sequence[Record],
    saves: Sequence[dict],
    members: Collection[str],
) -> list[dict]:
    """Return the `saves` that must be in the ledger. `records` include the abandoned ones."""
    check, label = history.check_condition, f"the recovery of generation {recovery.generation}"
    first = next(item for item in records if item.generation == recovery.generation)
    earlier = [item for item in records if item.generation < recovery.generation]
    published_step = max(item.published.step for item in earlier)
    check(first.published.step >= published_step, "P3", f"{label} lowers the published step")
    if not recovery.may_have_lost_saved_updates:
        hashes = [item.weights_hash for item in earlier if item.hash == first.parent_hash]
        check(hashes == [first.weights_hash], "P2", f"{label} changed the weights")
        return list(saves)
    earlier_saves = [save for save in saves if save["time"] <= recovery.started_at]
    max_step = max([item.step for item in earlier] + [save["step"] for save in earlier_saves])
    check(first.published.step > max_step, "P3", f"{label} reuses steps up to {max_step}")
    source_step = max(
        (item.step for item in earlier if item.weights_hash == first.weights_hash),
        default=first.recovery.source_step,
    )
    source_count = next(
        (item.update_count for item in earlier if item.step == source_step),
        get_update_count(source_step, first.recovery.source_step_offset),
    )
    update_counts = {first.published.update_count + 1, source_count}
    check(first.update_count in update_counts, "P3", f"{label} miscounts the updates")
    retained = [save for save in saves if save["time"] > recovery.started_at]
    # Without privacy, a walk that a recovery has set back can repeat weights.
    older_hashes = {item.weights_hash.hex() for item in earlier if item.step <= source_step}
    for save in earlier_saves:
        if save["step"] > source_step and save["weights_hash"] not in older_hashes:
            sites = [
                s for s, items in recovery.surviving_hashes.items() if save["weights_hash"] in items
            ]
            message = f"{label} resumes from step {source_step}, although {sites} had {save}"
            check(not sites, "surviving weights", message)
        is_excused = (
            save["site"] in recovery.absent_sites
            or save["site"] not in members
            or any(
                site == save["site"] and save["time"] < time < recovery.started_at
                for site, time in history.state_losses
            )
        )
        if save["step"] <= source_step and save["slot"] < first.slot:
            retained.append(save)
        else:
            check(is_excused, "P2", f"{label} drops {save} of an intact site")
    return retained


def check_repeated_rollbacks(
    history: History, records: Sequence[Record], final_records: Sequence[Record]
) -> None:
    """A recovery that resumes from before a rollback repeats it, unless its version is lost."""
    final_serials = {item.rollback_serial for item in final_records if item.kind == "rollback"}
    for order in records if history.final_slot is not None else ():
        if order.kind != "rollback" or order.rollback_serial in final_serials:
            continue
        hashes = {
            item.weights_hash
            for item in records
            if item.kind != "recover"
            and item.generation == order.generation
            and item.slot >= order.slot
        }
        is_excused = any(
            item.weights_hash in hashes
            or order.weights_hash
            not in {version.weights_hash for version in item.recovery.versions}
            for item in records
            if item.recovery and item.generation > order.generation
        )
        history.check_condition(is_excused, "rollback", f"a recovery has undone {order}")
