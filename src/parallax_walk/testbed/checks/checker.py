"""Checks a run's history and ledger against promises P1 to P5."""

import bisect
import itertools
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from parallax_walk.config.manifest import Manifest
from parallax_walk.protocol.records import Kind, Record
from parallax_walk.protocol.verification import keeps_weights
from parallax_walk.testbed.checks.history import History, Read
from parallax_walk.testbed.checks.ledger import MergedLedger
from parallax_walk.testbed.checks.visit_gaps import measure_gaps
from parallax_walk.testbed.scenario import Scenario
from parallax_walk.walk.bounds import get_max_gap_hops, get_max_gap_updates

# A multiple of depth + 1, from docs/lookahead.md. It is independent of the engine's constants.
MAX_START_AGE_RATIO = 32
# A multiple of the depth, from the same page.
MAX_MEDIAN_AGE_RATIO = 4


def find_violations(
    scenario: Scenario, manifest: Manifest, history: History, ledger: MergedLedger
) -> list[str]:
    records = [row.record for row in ledger.rows]
    violations = [f"P4: two disks hold different records in slot {slot}" for slot in ledger.forks]
    violations += check_chain(manifest.genesis, records)
    for index, record in enumerate(records):
        earlier = map(records.__getitem__, range(index - 1, -1, -1))
        violations += check_ancestor(record, itertools.chain(earlier, [manifest.genesis]))
        violations += check_age_limits(record, manifest)
    ratios = (get_age_ratio(record, manifest) for record in records)
    violations += check_median_age([ratio for ratio in ratios if ratio is not None])
    violations += check_saves(manifest, history, records)
    violations += check_reads(history.reads, [manifest.genesis, *records])
    if manifest.walk.policy == "sweep":
        violations += check_visit_gaps(scenario, history, records)
    violations += [
        f"crash: node {event['site']} exited with code {event['exit_code']} at {event['t']:.1f} s"
        for event in history.select_events("node_crashed")
    ]
    if not history.saves:
        violations.append("progress: no update was saved")
    return violations


def check_chain(genesis: Record, records: Sequence[Record]) -> Iterator[str]:
    for parent, record in itertools.pairwise([genesis, *records]):
        slot = record.slot
        if slot != parent.slot + 1:
            yield f"P2: no disk holds slots {parent.slot + 1} to {slot - 1}"
            continue
        if record.parent_hash != parent.hash:
            yield f"P4: slot {slot} does not extend slot {parent.slot}"
        if record.published != parent.published and record.published.step <= parent.published.step:
            yield f"P3: slot {slot} publishes step {record.published.step} after a newer version"
        if record.kind == Kind.RECOVER:
            continue
        if record.epoch != parent.epoch + (record.kind == Kind.REGENERATE):
            yield f"P1: {record.kind} slot {slot} has epoch {record.epoch} after {parent.epoch}"
        changes_weights = record.kind in (Kind.UPDATE, Kind.ROLLBACK)
        if record.step != parent.step + changes_weights:
            yield f"P2: {record.kind} slot {slot} has step {record.step} after {parent.step}"
        if not changes_weights and not keeps_weights(parent, record):
            yield f"P2: {record.kind} slot {slot} changes the weights"
        holder = parent.next_holder
        if record.kind == Kind.UPDATE and (holder is None or holder.site != record.author):
            yield f"P1: the author of slot {slot} was not the holder"
    visits = Counter(
        (record.author, record.visit.data_position)
        for record in records
        if record.kind == Kind.UPDATE and record.visit
    )
    for (author, position), count in visits.items():
        if count > 1:
            yield f"P2: data position {position} of site index {author} is applied {count} times"


def check_ancestor(record: Record, earlier_records: Iterable[Record]) -> Iterator[str]:
    """Check the weights that `record` was trained on. `earlier_records` starts at its parent."""
    if record.visit is None or (ancestor := record.visit.ancestor) is None:
        return
    age = record.step - 1 - ancestor.step
    if age > (max_age := ancestor.max_age + ancestor.overtaken_count):
        yield f"P2: slot {record.slot} has an ancestor of age {age}, above {max_age}"
    # An election can have discarded passes.
    pass_count, has_election = 0, False
    for earlier in earlier_records:
        pass_count += earlier.kind is Kind.PASS and earlier.author == record.author
        has_election |= earlier.kind is Kind.REGENERATE
        # The ancestor is the first record with its weights, or a later one.
        is_first = earlier.kind not in (Kind.PASS, Kind.SKIP, Kind.MEMBERSHIP, Kind.REGENERATE)
        if (earlier.step, earlier.weights_hash) == (ancestor.step, ancestor.weights_hash):
            if has_election or ancestor.pass_count <= pass_count:
                return
            if is_first:
                yield f"P2: slot {record.slot} states passes that the ledger lacks"
                return
        if earlier.step < ancestor.step or earlier.kind in (Kind.ROLLBACK, Kind.RECOVER):
            break
    yield f"P2: slot {record.slot} was trained on the discarded weights of step {ancestor.step}"


def check_age_limits(record: Record, manifest: Manifest) -> Iterator[str]:
    """The author states its own limits, so they are compared with the depth of `manifest`."""
    if record.visit is None or (ancestor := record.visit.ancestor) is None:
        return
    age, depth = (
        record.step - 1 - ancestor.step,
        manifest.training.get_lookahead_depth(record.update_count - 1),
    )
    max_delay = (ancestor.pass_count + 1) * 2 * get_max_gap_updates(len(manifest.sites))
    max_start_age = MAX_START_AGE_RATIO * (depth + 1) if depth else 0
    if ancestor.max_age > max_start_age or age > ancestor.max_age + max_delay:
        yield (
            f"P2: slot {record.slot} has an ancestor of age {age} with max_age {ancestor.max_age}, "
            f"which lookahead depth {depth} does not allow"
        )


def get_age_ratio(record: Record, manifest: Manifest) -> float | None:
    """Return the planned age of an early update, as a multiple of the depth."""
    if record.visit is None or record.visit.ancestor is None:
        return None
    depth = manifest.training.get_lookahead_depth(record.update_count - 1)
    return record.visit.ancestor.max_age / depth if depth else None


def check_median_age(age_ratios: Sequence[float]) -> Iterator[str]:
    """Only slow sites may start much earlier than the depth."""
    if age_ratios and (ratio := statistics.median(age_ratios)) > MAX_MEDIAN_AGE_RATIO:
        yield f"P2: the median planned age is {ratio:.1f} times the lookahead depth"


def check_saves(manifest: Manifest, history: History, records: Sequence[Record]) -> Iterator[str]:
    updates = {record.step: record for record in records if record.kind == Kind.UPDATE}
    for step, count in Counter(save.step for save in history.saves).items():
        if count > 1:
            yield f"P1: step {step} was saved {count} times"
    for save in history.saves:
        record = updates.get(save.step)
        if record is None or (save.author, save.epoch, save.weights_hash) != (
            manifest.sites[record.author].site_id,
            record.epoch,
            record.weights_hash.hex(),
        ):
            yield f"P2: step {save.step} of {save.author}, saved by {save.site}, is lost"


def check_reads(reads: Sequence[Read], records: Sequence[Record]) -> Iterator[str]:
    """`reads` is in order of completion."""
    published = {(r.published.step, r.published.weights_hash.hex()) for r in records}
    committed = {(record.step, record.weights_hash.hex()) for record in records}
    hashes = {weights_hash for _, weights_hash in published & committed}
    # A recovery may publish an earlier version again, under a higher step.
    renumbered_steps = {r.published.step for r in records if r.kind == Kind.RECOVER}
    published = {
        (step, weights_hash)
        for step, weights_hash in published
        if (step, weights_hash) in committed
        or (step in renumbered_steps and weights_hash in hashes)
    }
    newest_by_reader: dict[int, int] = {}
    end_times: list[float] = []
    newest_steps = [0]
    for read in reads:
        if read.step is None:
            continue
        prefix = f"P3: at {read.t:.3f} s reader {read.reader} got step {read.step} from {read.site}"
        if (read.step, read.weights_hash) not in published:
            yield f"{prefix}, which is not a published version in the ledger"
        if read.step < (previous_step := newest_by_reader.get(read.reader, 0)):
            yield f"{prefix} after step {previous_step}"
        elif read.min_step is not None and read.step < read.min_step:
            yield f"{prefix} with min_step {read.min_step}"
        elif read.min_step is None:
            # A stock client is anonymous, so it must see whatever any client saw before.
            visible_step = newest_steps[bisect.bisect_left(end_times, read.start)]
            if read.step < visible_step:
                yield f"{prefix} after another reader got step {visible_step}"
        newest_by_reader[read.reader] = max(previous_step, read.step)
        end_times.append(read.t)
        newest_steps.append(max(newest_steps[-1], read.step))


def check_visit_gaps(
    scenario: Scenario, history: History, records: Sequence[Record]
) -> Iterator[str]:
    site_count = len(scenario.sites)
    max_updates = get_max_gap_updates(site_count)
    max_path_hops = max((save.hops for save in history.saves), default=1)
    for gap in measure_gaps(scenario, history, records):
        max_hops = get_max_gap_hops(site_count, max_path_hops, gap.pass_count)
        if gap.stayed_reachable and (gap.updates > max_updates or gap.hops > max_hops):
            yield (
                f"P5: {gap.site} waited {gap.updates} updates and {gap.hops} hops; "
                f"the bounds are {max_updates} and {max_hops}"
            )
