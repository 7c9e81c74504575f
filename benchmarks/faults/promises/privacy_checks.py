"""Checks the promises of docs/privacy.md and docs/site-options.md."""

import warnings
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise

from benchmarks.faults.promises.cluster import CheckedCluster
from benchmarks.faults.promises.history import MARKER, History
from parallax_walk.config.loading import load_node_config
from parallax_walk.config.manifest import Manifest
from parallax_walk.notes.dataset import open_notes
from parallax_walk.protocol.records import Record

RENYI_ORDERS = list(range(2, 33))
EPSILON_TOLERANCE, SHARE_TOLERANCE = 1e-3, 1e-6

# A noise multiplier, a sample rate and a count of releases.
Charge = tuple[float, float, int]


def compute_epsilon(charges: Iterable[Charge], delta: float) -> float:
    """Use Opacus, which shares no code with the product's accountant."""
    from opacus.accountants.analysis import rdp

    costs = [
        rdp.compute_rdp(q=rate, noise_multiplier=noise, steps=count, orders=RENYI_ORDERS)
        for noise, rate, count in charges
    ]
    if not costs:
        return 0.0
    with warnings.catch_warnings(action="ignore"):
        return float(rdp.get_privacy_spent(orders=RENYI_ORDERS, rdp=sum(costs), delta=delta)[0])


def check_marker(cluster: CheckedCluster) -> dict[str, float]:
    """P6: the marker, which every note contains, is in no frame, log, error or state file."""
    history, check = cluster.history, cluster.history.check_condition
    event_counts = Counter(event["event"] for event in cluster.events)
    check(event_counts["hundred_frames_scanned"], "P6", "no frame was scanned")
    check(not event_counts["marker_in_frame"], "P6", "a frame contains the marker")
    errors = [read.error for read in history.reads]
    for text in (str(cluster.events), str(history.statuses), *history.metrics_pages, *errors):
        check(MARKER not in text, "P6", "a log, status, metric or error contains the marker")
    for path in cluster.directory.glob("sites/*/**/*"):
        if path.is_file() and path.name != "node.toml":
            check(MARKER.encode() not in path.read_bytes(), "P6", str(path))
    return {"scanned_frame_count": 100 * event_counts["hundred_frames_scanned"]}


def check_refunds(history: History) -> dict[str, float]:
    """Neither spent share of a site falls, except in the episode that restores its budget file."""
    max_shares: dict[tuple[str, float, str], float] = {}
    for sample in history.statuses:
        if (budget := sample.privacy_budget) is None or budget.error:
            continue
        is_restoring = any(
            fault.started_at <= restored_at <= sample.sampled_at <= fault.episode_ended_at
            for site_id, restored_at in history.budget_restores
            if site_id == sample.site_id
            for fault in history.faults
        )
        for name in ("spent_share", "held_out_spent_share"):
            key, share = (sample.site_id, budget.epsilon_limit, name), getattr(budget, name)
            max_share = max_shares[key] = max(share, max_shares.get(key, 0.0))
            history.check_condition(
                is_restoring or share >= max_share - SHARE_TOLERANCE,
                "budget",
                f"{name} was {max_share} before {sample}",
            )
    shares = [share for key, share in max_shares.items() if "held_out_spent_share" in key]
    return {"max_held_out_share": round(max(shares, default=0), 3)}


def check_budgets(
    cluster: CheckedCluster, records: Sequence[Record], manifests: Mapping[int, Manifest]
) -> dict[str, float]:
    """Every release is charged, and no budget is exceeded or reset."""
    history, check = cluster.history, cluster.history.check_condition
    for site_id in cluster.undeclared_site_ids:
        cluster.check_uncharged(site_id)
    manifest = manifests[max(manifests)]
    limit = manifest.training.privacy
    if not limit.enabled:
        return {}
    private_serial = min(s for s, item in manifests.items() if item.training.privacy.enabled)
    step_counts: Counter[int] = Counter()
    for record in records:
        if record.kind == "update" and record.manifest_serial >= private_serial:
            label, privacy = (
                f"slot {record.slot}",
                manifests[record.manifest_serial].training.privacy,
            )
            is_as_enrolled = privacy.enabled and privacy.epsilon <= limit.epsilon
            check(is_as_enrolled, "privacy floor", f"{label} was trained under {privacy}")
            has_loss = record.visit.loss is not None or record.visit.held_out_loss is not None
            check(record.format_version == 1 or not has_loss, "privacy", f"{label} has a loss")
            step_counts[record.author] += record.visit.step_count
    epsilons, charge_count = [0.0], 0
    for index, site in enumerate(manifest.sites):
        site_id = site.site_id
        events = cluster.list_events("privacy_charged", site_id)
        charges = cluster.read_charges(site_id, "training")
        charged_count = sum(count for _, _, count in charges)
        charge_count += charged_count
        # The releases that a restore lost come back as a cost, which the events show.
        is_restored = any(name == site_id for name, _ in history.budget_restores)
        released_count = max(step_counts[index], len(events))
        message = f"{site_id} released {released_count} steps and was charged {charged_count}"
        check(is_restored or charged_count >= released_count, "budget", message)
        # Release 0.2.0 logged the epsilon of another accountant, and no share.
        events = [event for event in events if "spent_share" in event]
        for earlier, later in pairwise(events):
            is_higher = later["spent_share"] > earlier["spent_share"]
            check(is_higher, "budget", f"{later} follows {earlier}")
        notes = open_notes(load_node_config(cluster.get_config_path(site_id)).notes)
        plans = Counter((item["noise_multiplier"], item["expected_batch_size"]) for item in events)
        logged = [
            (noise, batch_size / notes.training_unit_count, count)
            for (noise, batch_size), count in plans.items()
        ]
        sources = {"file": charges, "held_out": cluster.read_charges(site_id, "held_out")}
        for name, items in (sources | {"log": logged}).items():
            epsilon = compute_epsilon(items, limit.delta)
            epsilons.append(epsilon)
            is_within = epsilon <= limit.epsilon + EPSILON_TOLERANCE
            check(is_within, "budget", f"{site_id} has epsilon {epsilon} by its {name} charges")
    return {
        "charged_step_count": charge_count,
        "budget_restore_count": len(history.budget_restores),
        "max_epsilon": round(max(epsilons), 3),
    }
