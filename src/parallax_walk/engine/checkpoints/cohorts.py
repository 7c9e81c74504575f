"""Which sites share a checkpoint, when they need it, and which acceptor sends it.

journal/cohort-checkpoints.md has the measurements behind these values.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping

from parallax_walk.adapter.codec import MAX_GRID_MULTIPLE
from parallax_walk.adapter.weights import Weights
from parallax_walk.engine.checkpoints.messages import Timing
from parallax_walk.engine.context import Context
from parallax_walk.engine.log.lag import may_lack_log
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.protocol.records import Record, compute_hash
from parallax_walk.walk.link_rates import get_fastest_rate
from parallax_walk.walk.slowdowns import LEVEL_TOLERANCE, get_slowdown
from parallax_walk.walk.state import get_data_position

# Several cohorts compute at any time, so that their checkpoints differ and no barrier forms.
MIN_COMPUTING_COHORT_COUNT = 3
MAX_COHORT_SIZE = 64
# Up to this depth a site also gets the diffs after its checkpoint. That takes the commit and the
# download out of the age of its update, which raises the rate, and costs more bytes.
MAX_TAIL_DEPTH = 16
TAIL_COHORT_SIZE = 8
# A site gets a tail only if the diffs take at most this share of its link, at the planned rate.
MAX_TAIL_LINK_SHARE = 0.7
# The time from a record's creation until an acceptor has encoded its weights.
CHECKPOINT_DELAY_S = 0.25
TURNAROUND_MARGIN = 1.5
# The expected size of a checkpoint, as a share of that of complete weights.
CHECKPOINT_SIZE_SHARE = 0.5
# Time for a trainer to sample and tokenize notes, draw noise and warm up.
PREPARATION_LEAD_S = 3.0
# An acceptor whose path is this many times slower than another's sends checkpoints last.
SLOW_SOURCE_RATIO = 4
# A site outside its cohort's tree costs two more links, and an older base a third more on each.
MIN_BASE_SHARE = 0.75
# A larger checkpoint is kept as a snapshot, which saves two thirds of the memory at twice the CPU
# time. It is kept only if versions are this many rounds apart, so that it saves a bit a weight.
MAX_SMALL_BASE_SIZE, MIN_VERSION_ROUND_COUNT = 16 << 20, 8
# The variance of a checkpoint's rounding error, as a share of that of the updates which it lacks in
# its turn. A share of 1 did no measurable harm to learning, and 4 cost a fifth more visits.
ROUNDING_VARIANCE_SHARE = 0.5
# A cohort gets a prefetch only while the depth limits the rate: the time between updates is at most
# the first multiple of the planned one, and a turnaround at least the second multiple of a visit.
MAX_PREFETCH_INTERVAL_RATIO, MIN_PREFETCH_TURNAROUND_RATIO = 1.4, 1.5
# For a smaller cohort, the acceptor's second sum and encoding cost as much time as it saves.
MIN_PREFETCH_COHORT_SIZE = 16
# Its slowest download must take this share of a turnaround, and counts for at most the second.
MIN_PREFETCH_DOWNLOAD_SHARE, MAX_PREFETCH_DOWNLOAD_SHARE = 0.1, 0.5
# One checkpoint for each cohort may take at most this share of the links that cohorts share.
MAX_PREFETCH_LINK_SHARE = 0.4
# Time to decode the prefetch, and for the token's bursts.
PREFETCH_MARGIN_S = 0.2


def plan_timing(context: Context, schedule: Schedule, requested: Timing | None = None) -> Timing:
    """Return the timing for this site's next turn. A slow site joins an earlier cohort.

    It stays in the cohort that it has `requested`, whose acceptor has its request.
    """
    site, interval_s, depth = context.site, schedule.interval_s, schedule.depth
    distance, tail_distance = schedule.get_start_distance(site), None
    # An index beyond the sites has no slowdown.
    typical_distance = schedule.get_start_distance(len(context.manifest.sites))
    rate, slowdown = context.network.get_path_rate(site), get_slowdown(schedule.walk, site)
    if depth > MAX_TAIL_DEPTH:
        # A power of two, so that a rising depth seldom separates sites that share a base.
        size = 1 << max(1, depth // MIN_COMPUTING_COHORT_COUNT).bit_length() - 1
        size = min(size, MAX_COHORT_SIZE)
    else:
        size = TAIL_COHORT_SIZE
        if not interval_s or schedule.record.diff_size / rate < MAX_TAIL_LINK_SHARE * interval_s:
            tail_distance = distance
    if (
        tail_distance is None
        and schedule.turnaround_s
        and not get_data_position(schedule.walk, site)
    ):
        # Before a site's first update, only its link shows that it is slow.
        download_s = CHECKPOINT_SIZE_SHARE * context.snapshot_size / rate
        link_slowdown = download_s / schedule.turnaround_s + 1 / LEVEL_TOLERANCE
        if link_slowdown > slowdown:
            slowdown, distance = link_slowdown, round((typical_distance + 1) * link_slowdown) - 1
    if depth > MAX_TAIL_DEPTH:
        distance = min(distance, _get_max_distance(schedule, slowdown, size))
        lead_count = max(0, round((distance - typical_distance) / size))
        if requested is not None and requested.cohort_size == size:
            lead_count = requested.lead_cohort_count
        distance = typical_distance + lead_count * size
    else:
        if interval_s:
            typical_distance += round(CHECKPOINT_DELAY_S / interval_s) + size // 2
        if interval_s and tail_distance is not None:
            lead_s = CHECKPOINT_DELAY_S + context.snapshot_size / rate
            distance += math.ceil(lead_s / interval_s) + size // 2
        lead_count = round((distance - typical_distance) / size)
    cohort_count = -(-len(schedule.view.members) // size)
    cohort = (schedule.get_tour_index(site) // size - lead_count) % cohort_count
    return Timing(cohort, size, distance, tail_distance, lead_count)


def _get_max_distance(schedule: Schedule, slowdown: float, size: int) -> int:
    """Return a limit that keeps a slow site near its neighbors, whose tree it can share."""
    # A site that would start right after its turn waits for the rest of its cohort.
    distance = len(schedule.view.trainable) - 3 * size // 2
    # The token may be slower than the depth allows, which gives every site more time.
    if (interval_s := measure_interval_s(schedule.record)) > 0:
        needed_s = TURNAROUND_MARGIN * slowdown * schedule.turnaround_s
        distance = min(distance, round(needed_s / interval_s) + size // 2)
    return distance


def plan_prefetch_lead(
    context: Context, schedule: Schedule, sites: list[int], cohort_size: int
) -> float:
    """Return how many turns before their checkpoint `sites` get a prefetch, or 0 for none.

    It takes most of the download out of the turnaround, and adds about half to the bytes. See
    journal/checkpoint-prefetch.md.
    """
    interval_s, turnaround_s = measure_interval_s(schedule.record), schedule.turnaround_s
    if not (
        context.manifest.training.privacy.enabled
        and cohort_size >= MIN_PREFETCH_COHORT_SIZE
        and 0 < interval_s <= MAX_PREFETCH_INTERVAL_RATIO * schedule.interval_s
        and turnaround_s >= MIN_PREFETCH_TURNAROUND_RATIO * schedule.record.typical_visit_ms / 1000
    ):
        return 0.0
    get_rate, edges = context.network.get_path_rate, context.topology.static_view.edges
    size, rates = CHECKPOINT_SIZE_SHARE * context.snapshot_size, {x: get_rate(x) for x in sites}
    # A path that is much slower than the site's own links is shared with other cohorts.
    shared_rate = min(
        get_rate(context.site),
        max(rates.values()),
        *(rates[x] for x in sites if SLOW_SOURCE_RATIO * rates[x] <= get_fastest_rate(edges[x])),
    )
    download_s = size / min(rates.values())
    if (
        download_s < MIN_PREFETCH_DOWNLOAD_SHARE * turnaround_s
        or size / shared_rate > MAX_PREFETCH_LINK_SHARE * cohort_size * interval_s
    ):
        return 0.0
    lead_s = PREFETCH_MARGIN_S + min(download_s, MAX_PREFETCH_DOWNLOAD_SHARE * turnaround_s)
    return lead_s / interval_s


def measure_interval_s(record: Record) -> float:
    """Return the recent time between updates, or 0 before the first one.

    The running estimate is too high after a wait, and the mean is after a pause.
    """
    elapsed_ms = record.walk_time_ms - record.published.walk_time_ms
    mean_ms = elapsed_ms / max(1, record.step - record.published.step)
    return min(record.typical_interval_ms, mean_ms) / 1000


def is_start_near(context: Context, schedule: Schedule, distance: int) -> bool:
    """Return whether the trainer of this site, whose turn is at `distance`, should get ready.

    Trainers that get ready too early take memory and CPU time from those of the first visits.
    """
    timing = plan_timing(context, schedule)
    start_distance = timing.tail_distance
    if start_distance is None:
        start_distance = timing.checkpoint_distance + timing.cohort_size // 2
    interval_s = max(schedule.interval_s, measure_interval_s(schedule.record))
    turn_count = distance - start_distance
    return turn_count <= 1 or 0 < turn_count * interval_s <= PREPARATION_LEAD_S


def choose_grid_multiple(error_variance: float, grid_step: float) -> int:
    """Return the largest odd multiple whose rounding error has at most `error_variance`."""
    multiple = min(math.sqrt(12 * error_variance / grid_step**2 + 1), MAX_GRID_MULTIPLE)
    return int(multiple - 1) // 2 * 2 + 1


def plan_error_variance(context: Context, schedule: Schedule, mean_square_norm: float) -> float:
    """Return the variance that rounding may add to a weight, given the norm of an update.

    Only the noise of private updates makes the low bits of a weight worthless.
    """
    manifest, update_count = context.manifest, min(schedule.depth, schedule.record.update_count)
    variance = update_count * mean_square_norm / manifest.model.parameter_count
    return ROUNDING_VARIANCE_SHARE * variance if manifest.training.privacy.enabled else 0.0


def is_base_small(weights: Weights) -> bool:
    return weights.nbytes <= MAX_SMALL_BASE_SIZE


def is_base_kept(context: Context, record: Record, weights: Weights) -> bool:
    """Return whether a checkpoint near `record` is worth its memory until the next round."""
    update_count = MIN_VERSION_ROUND_COUNT * len(context.topology.static_view.members)
    return (
        is_base_small(weights)
        or record.step - record.published.step >= update_count
        or context.manifest.walk.publish_interval_s >= update_count * measure_interval_s(record)
    )


def group_by_base(bases: Mapping[int, list[bytes | None]]) -> dict[bytes | None, list[int]]:
    """Assign each site one of its `bases`, which are listed best first and end with None.

    The sites rather share the tree of an older base than split over two trees.
    """
    counts = Counter[bytes | None](base for items in bases.values() for base in {*items} - {None})
    enough_count = MIN_BASE_SHARE * len(bases)
    groups: dict[bytes | None, list[int]] = defaultdict(list)
    for site, items in bases.items():
        groups[max(items, key=lambda base: min(counts[base], enough_count))].append(site)
    return groups


def rank_sources(context: Context, anchor: Record, cohort: int) -> list[int]:
    """Return the reachable acceptors, best first. The sites of `cohort` agree on the order."""
    topology, get_rate = context.topology, context.network.get_path_rate
    view = topology.get_view()
    sites = [site for site, _ in anchor.child_acceptors if site in view.reachable]
    min_rate = max(map(get_rate, sites), default=0) / SLOW_SOURCE_RATIO

    def get_rank(site: int) -> tuple[object, ...]:
        return (
            site not in view.durable,
            topology.is_impaired(site) or may_lack_log(anchor, site),
            get_rate(site) < min_rate,
            site != context.site,
            compute_hash(f"{site} {cohort}".encode()),
        )

    return sorted(sites, key=get_rank)
