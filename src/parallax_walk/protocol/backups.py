"""Which records may become final under lookahead: those whose weights survive the whole log.

Saves and publications wait for a witness round, and a round waits for `may_witness`. The evidence
is a receipt from outside the log for complete weights, and one for each later diff. A receipt
counts only while the process that gave it is a running member, so it ends with a removal, a wipe,
a restore or any other stop.
See journal/backup-evidence.md, journal/round-snapshots.md and models/diff_backups.pml.
"""

from collections.abc import Iterator, Mapping, Set
from typing import NamedTuple

from parallax_walk.protocol.environment import BackupDesign, Environment
from parallax_walk.protocol.messages import BackupSummary
from parallax_walk.protocol.outputs import Ready
from parallax_walk.protocol.records import Holder, Record
from parallax_walk.protocol.state import Backup, ReplicaState

# In a consortium up to this size, one fault can take every disk but a receiver's. Every member
# then keeps the log, and a save needs the weights on its receiver's disk instead of backups.
MAX_FULL_LOG_MEMBER_COUNT = 16
# The evidence that a site keeps: for this many steps, and this many backups of each.
MAX_STEP_COUNT, MAX_BACKUP_COUNT = 1024, 8


class Evidence(NamedTuple):
    """The disks of `holders` rebuild the weights, from their backups of `min_step` and later."""

    holders: frozenset[Holder]
    min_step: int


def has_full_log(members: Set[int]) -> bool:
    return len(members) <= MAX_FULL_LOG_MEMBER_COUNT


def needs_backups(state: ReplicaState, environment: Environment) -> bool:
    is_large = not has_full_log(environment.get_membership().members)
    return is_large and environment.has_log(state.latest.chain)


def may_witness(state: ReplicaState, environment: Environment, record: Record) -> bool:
    """A round for a record that is witnessed already only renews leases."""
    if not needs_backups(state, environment) or record.rank <= state.witnessed.rank:
        return True
    if environment.backup_design is BackupDesign.REQUIRED_SNAPSHOTS:
        return has_single_disk_backup(state, environment, record)
    return next(_list_evidence(state, environment, record), None) is not None


def has_single_disk_backup(state: ReplicaState, environment: Environment, record: Record) -> bool:
    """Return whether one disk outside the log is known to have exactly the weights of `record`."""
    _, backups = next(trace_backups(state, environment, record))
    return any(item.base_hash is None and len(item.holders) <= 1 for item in backups)


def find_evidence(state: ReplicaState, environment: Environment, record: Record) -> Evidence | None:
    """Return the evidence for `record` that depends on the fewest disks."""
    evidence = _list_evidence(state, environment, record)
    return min(evidence, key=lambda item: len(item.holders), default=None)


def list_excluded_sites(state: ReplicaState, environment: Environment, record: Record) -> set[int]:
    """Return the sites whose disks are no backup of `record`.

    Until `record` is witnessed, the log of the witnessed record can be lost too. Its sites count
    only if the two logs together leave no other site.
    """
    sites = _list_log_sites(record)
    both = sites | _list_log_sites(state.witnessed)
    return sites if environment.get_membership().durable <= both else both


def trace_backups(
    state: ReplicaState, environment: Environment, record: Record, hashes: Mapping[int, bytes] = {}
) -> Iterator[tuple[int, list[Backup]]]:
    """Yield each step from that of `record` down, with the backups that count for it.

    This follows the base of each step's first diff, or else the weights in `hashes`, by step.
    It ends with step 0, whose weights every site can derive, or where no base is known.
    """
    excluded = list_excluded_sites(state, environment, record)
    durable = environment.get_membership().durable

    def is_counted(holder: Holder) -> bool:
        return (
            holder.site in durable
            and holder.site not in excluded
            and environment.get_process(holder.site).boot_id == holder.boot_id
        )

    step, weights_hash = record.step, record.weights_hash
    while step > 0:
        known = state.backups.get((step, weights_hash), ())
        backups = [item for item in known if all(map(is_counted, item.holders))]
        yield step, backups
        step -= 1
        bases = (item.base_hash for item in backups if item.base_hash)
        if (base_hash := next(bases, hashes.get(step))) is None and step > 0:
            return
        weights_hash = base_hash or b""
    yield 0, [Backup(None, frozenset())]


def record_backup(ready: Ready, step: int, weights_hash: bytes, backup: Backup) -> None:
    """A receipt can precede the certificate of its record, or the end of its site's term."""
    known = ready.state.backups.get((step, weights_hash), ())
    if backup.holders and backup not in known:
        backups = {
            **ready.state.backups,
            (step, weights_hash): (*known, backup)[-MAX_BACKUP_COUNT:],
        }
        if len(backups) > MAX_STEP_COUNT:
            del backups[next(iter(backups))]
        ready.update_state(backups=backups)


def revoke_backups(ready: Ready, holder: Holder) -> None:
    """Drop the evidence that needs `holder`, which has failed to read one of its files."""
    backups = {
        key: tuple(item for item in items if holder not in item.holders)
        for key, items in ready.state.backups.items()
    }
    ready.update_state(backups=backups)


def share_evidence(ready: Ready, environment: Environment, record: Record) -> bool:
    """Return whether `record` has backups, and tell the sites that may coordinate next whose."""
    state = ready.state
    if not needs_backups(state, environment):
        return False
    evidence = find_evidence(state, environment, record)
    if evidence and (holders := evidence.holders):
        record_backup(ready, record.step, record.weights_hash, Backup(None, holders))
        sites = _list_log_sites(record) | _list_log_sites(state.latest.chain.tail)
        summary = BackupSummary(record.step, record.weights_hash, holders)
        ready.send_now(sites - {state.holder.site}, summary)
    return evidence is not None


def _list_log_sites(record: Record) -> set[int]:
    learners = () if record.learner is None else (record.learner,)
    return {*record.child_acceptor_sites, *learners}


def _list_evidence(
    state: ReplicaState, environment: Environment, record: Record
) -> Iterator[Evidence]:
    """Yield sets of processes whose disks rebuild exactly the weights of `record`.

    Later weights would not do: a replacement can continue only from a record that it knows.
    """
    holders = frozenset[Holder]()
    for step, backups in trace_backups(state, environment, record):
        if complete := [item.holders for item in backups if item.base_hash is None]:
            # A summary of several disks does not name the step of its complete weights.
            smallest = min(complete, key=len)
            yield Evidence(holders | smallest, step if len(smallest) <= 1 else 0)
            if len(smallest) <= 1:
                return
        diffs = [item for item in backups if item.base_hash]
        if not diffs:
            return
        if not any(x.holders <= holders and x.base_hash == diffs[0].base_hash for x in diffs):
            holders |= diffs[0].holders
