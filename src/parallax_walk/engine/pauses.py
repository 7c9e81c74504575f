"""Why the walk cannot advance as seen from one site, and which sites would end the pause."""

from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from parallax_walk.engine import timeouts
from parallax_walk.engine.consensus.vote_delay import list_slow_required_sites
from parallax_walk.engine.context import Context
from parallax_walk.engine.messages import PauseNotice
from parallax_walk.engine.shortfalls import (
    Shortfall,
    describe_lost_sites,
    describe_needed_recovery,
    find_shortfall,
)
from parallax_walk.engine.site import SiteEngine
from parallax_walk.engine.versions.explanations import IMPORT_PAUSE_REASON
from parallax_walk.engine.versions.review import get_review, is_damage_lasting, is_run_pending
from parallax_walk.protocol.candidate import get_blocking_count
from parallax_walk.protocol.forks import is_root
from parallax_walk.protocol.records import Kind
from parallax_walk.status import REKEY_FIX, PauseCause

# Skipped visits are a pause after this many records, and this long, without an update.
MIN_REPORTED_SKIP_COUNT, MIN_REPORTED_SKIP_S = 4, 10.0
ALTERNATIVES_ADVICE = (
    "; the named sites are one choice that ends the pause, and fewer or other sites may be "
    "enough, so start all that you can"
)


class Pause(NamedTuple):
    """The return of any `site_count` of `sites` ends this pause.

    Another follows only if they return rebooted or restored, where that could not be known.
    """

    cause: PauseCause
    reason: str
    sites: tuple[int, ...] = ()
    site_count: int = 0
    # Whether fewer sites, or others, may end it too.
    has_alternatives: bool = False


def get_pause(
    site: SiteEngine, is_revoked: bool = False, key_error: str | None = None
) -> Pause | None:
    """`is_revoked` and `key_error` are for the certificate in use, unknown to the engine."""
    context, replica = site.context, site.replica
    manifest = context.manifest
    if manifest.sites[context.site].removed:
        return Pause(PauseCause.REMOVED, str(replica.alarm))
    if is_revoked or not manifest.is_admitted(manifest.sites[context.site]):
        reason = (
            "this site's key is revoked, so it has no link, and the walk may be running "
            f"elsewhere; {REKEY_FIX}"
        )
        return Pause(PauseCause.REVOKED, reason)
    if key_error is not None:
        return Pause(PauseCause.REVOKED, f"{key_error}; the walk may be running elsewhere")
    upgrades = context.upgrades
    if upgrades.is_left_behind or (upgrades.is_outdated and not replica.is_active):
        return Pause(PauseCause.OUTDATED_RELEASE, str(upgrades.describe_outdated_release()))
    if site.manifests.save_loss_alarm is not None:
        return Pause(PauseCause.FORK, site.manifests.save_loss_alarm)
    if context.manifest_conflict is not None:
        return Pause(PauseCause.MANIFEST_CONFLICT, context.manifest_conflict)
    if manifest.generation > replica.anchor.generation:
        reason = f"recovery generation {manifest.generation} awaits `parallax recover`"
        return Pause(PauseCause.NEEDS_RECOVERY, reason)
    if replica.alarm is not None:
        return Pause(PauseCause.FORK, replica.alarm)
    if replica.state.is_stale:
        reason = (
            "no site that was asked has the ledger rows to show that the walk continues this "
            f"site's slot {replica.anchor.slot}; if that lasts while the walk runs at the other "
            "sites, keep a copy of the state directory, and start the node with an empty one; if "
            "it is paused there, follow their status first"
        )
        return Pause(PauseCause.NOT_CAUGHT_UP, reason)
    if (pause := _find_missing_sites(site)) is None:
        return _find_idle_cause(site)
    advice = _explain_revoked_sites(context, pause) + _explain_stale_sites(site, pause)
    return pause._replace(reason=pause.reason + advice)


def _explain_revoked_sites(context: Context, pause: Pause) -> str:
    sites = (context.manifest.sites[index] for index in pause.sites)
    site_ids = ", ".join(item.site_id for item in sites if not context.manifest.is_admitted(item))
    return site_ids and f"; {site_ids} can return only with a new key, because the last is revoked"


def _explain_stale_sites(site: SiteEngine, pause: Pause) -> str:
    """Name the running sites that `pause` awaits in vain, and the action that ends the wait."""
    context, topology = site.context, site.context.topology
    is_behind = pause.cause is PauseCause.NOT_CAUGHT_UP
    awaited = topology.get_view().reachable & {
        *(site.neighbors.list_live() if is_behind else pause.sites)
    }
    stale = sorted(index for index in awaited if topology.advertisements[index].is_stale)
    if not stale:
        return ""
    site_ids = ", ".join(map(context.get_site_id, stale))
    cause = f"; {site_ids} cannot catch up, for lack of ledger rows that show its history"
    if is_behind:
        return f"{cause}; see `parallax status` there"
    committee, durable = site.replica.anchor.child_acceptors, topology.get_view().durable
    witnesses = [item for item in committee if item.site in durable and topology.is_present(item)]
    if len(witnesses) >= get_blocking_count(committee):
        return f"{cause}; if that lasts, copy its state directory, and start it with an empty one"
    return (
        f"{cause}; do not empty its state directory yet; run `parallax recover` here if the "
        "pause remains although all sites run"
    )


def _find_missing_sites(site: SiteEngine) -> Pause | None:
    context, replica = site.context, site.replica
    view, shortfall = context.topology.get_view(), find_shortfall(context, replica.state)
    reach = f"{len(view.reachable)} of {len(view.members)} sites are reachable"
    if not replica.is_caught_up:
        # A site without a history takes its first certificate only with both.
        is_first = is_root(replica.anchor) and any(
            not is_root(status.committed.anchor) for _, status in site.neighbors.list_statuses()
        )
        conjunction = "and" if is_first else "or"
        cause = PauseCause.NOT_CAUGHT_UP
        reason = f"this site needs a caught-up neighbor {conjunction} a majority of sites; {reach}"
    elif not view.has_majority:
        cause, reason = PauseCause.NO_MAJORITY, f"the walk needs a majority of sites; {reach}"
    elif notice := site.notices.get_notice():
        return _explain_notice(site, notice)
    else:
        return shortfall and _create_pause(context, shortfall)
    if shortfall is not None and shortfall.cause is PauseCause.NO_EVIDENCE:
        reason += f"; {shortfall.reason}"
    elif shortfall is None or not replica.is_caught_up:
        shortfall = Shortfall(cause, reason)
    return _create_pause(context, shortfall._replace(cause=cause, reason=reason))


def _explain_notice(site: SiteEngine, notice: PauseNotice) -> Pause:
    context, view = site.context, site.context.topology.get_view()
    unreachable = view.members - view.reachable
    if notice.cause is PauseCause.NO_WEIGHTS:
        reason = (
            "no reachable site has the newest weights, which hold the updates up to step "
            f"{site.replica.anchor.step}; start any site that may have them, or run "
            "`parallax recover` to accept their loss"
        )
        return Pause(notice.cause, reason, tuple(sorted(unreachable)), len(unreachable))
    event = describe_lost_sites(context, notice.restored_sites)
    return Pause(notice.cause, describe_needed_recovery(context, event))


def _find_idle_cause(site: SiteEngine) -> Pause | None:
    context, anchor = site.context, site.replica.anchor
    settings, view = context.manifest.walk, context.topology.get_ready_view()
    rollback = site.publisher.get_pending_rollback(anchor)
    if rollback is not None and not site.publisher.archive.is_available(rollback.version):
        return Pause(PauseCause.AWAITS_IMPORT, IMPORT_PAUSE_REASON)
    if is_run_pending(context.manifest, anchor):
        return Pause(PauseCause.AWAITS_RUN, site.publisher.runs.describe_wait())
    if rollback is None and is_damage_lasting(context.manifest, anchor):
        return Pause(PauseCause.DAMAGED_VERSIONS, site.publisher.explain_damage(anchor))
    if settings.paused:
        return Pause(PauseCause.ORDERED, "the consortium has paused the walk")
    start_site_count = min(settings.start_site_count or view.majority_size, len(view.members))
    untrainable = tuple(sorted(view.members - view.trainable))
    if not anchor.has_walk_started and len(view.trainable) < start_site_count:
        reason = (
            f"{len(view.trainable)} sites are ready to train, and the walk starts at "
            f"{start_site_count}"
        )
        missing_count = start_site_count - len(view.trainable)
        return Pause(PauseCause.NO_TRAINER, reason, untrainable, missing_count)
    advice = ""
    # Diverged weights fail every visit, so no further version can pause the walk.
    if get_review(context.manifest, anchor).consecutive_held_count:
        advice = f"; {site.publisher.explain_damage(anchor)}"
    if not view.trainable:
        reason = f"no reachable site is ready to train{advice}"
        return Pause(PauseCause.NO_TRAINER, reason, untrainable, 1)
    record_count = anchor.slot - site.replica.step_slot
    is_lasting = context.get_time() - site.replica.step_changed_at >= MIN_REPORTED_SKIP_S
    if anchor.kind is Kind.SKIP and record_count >= MIN_REPORTED_SKIP_COUNT and is_lasting:
        reason = (
            f"sites skip their visits, and the last {record_count} records hold no update; "
            f"see the visit_failed log event of {context.get_site_id(anchor.author)}"
        )
        return Pause(PauseCause.SKIPPED_VISITS, reason + advice)
    transfer_s = timeouts.MAX_WAIT_TRANSFER_COUNT * site.weights.get_stall_timeout_s()
    idle_s = context.get_time() - site.replica.committed_at
    if idle_s > settings.visit_deadline_s + transfer_s + timeouts.STALL_MARGIN_S:
        reason = (
            f"no record was committed for {idle_s:.0f} s although a quorum is reachable; see the "
            "logs of the holder and the acceptors"
        )
        if slow_sites := list_slow_required_sites(context.topology, anchor):
            site_ids = ", ".join(map(context.get_site_id, slow_sites))
            reason += f"; every quorum needs a slow disk, so check the disks of {site_ids}"
        return Pause(PauseCause.UNKNOWN, reason)
    return None


def _create_pause(context: Context, shortfall: Shortfall) -> Pause:
    """Name sites that end `shortfall`, with their links to this site, and a majority."""
    cause, reason, candidates, count, member_count = shortfall
    view = context.topology.get_view()
    if view.has_majority and not count and cause is not PauseCause.NOT_CAUGHT_UP:
        return Pause(cause, reason)
    parents = _find_nearest_paths(context)
    adjacent = {site for site, parent in parents.items() if parent in view.reachable}
    deficit = max(member_count, view.majority_size - len(view.reachable))
    choices = candidates if count else adjacent
    interchangeable = choices & (adjacent | view.reachable)
    if len(interchangeable) >= max(count, deficit):
        # A site without a reachable neighbor may be running, and return with any path to it.
        has_alternatives = max(count, deficit) > 0 and not adjacent >= (
            parents.keys() if deficit else candidates - view.reachable
        )
        # Any member counts toward the majority.
        has_alternatives |= deficit > count and not interchangeable >= parents.keys()
        reason += ALTERNATIVES_ADVICE * has_alternatives
        sites = tuple(sorted(interchangeable))
        return Pause(cause, reason, sites, max(count, deficit), has_alternatives)
    nearest = [*(candidates & view.reachable), *(site for site in parents if site in candidates)]
    required = set(_list_path_sites(parents, nearest[:count]))
    for site in parents:
        if len(required | view.reachable) < len(view.reachable) + deficit:
            required.add(site)
    has_alternatives = count < len(candidates) or not required <= candidates
    reason += ALTERNATIVES_ADVICE * has_alternatives
    return Pause(cause, reason, tuple(sorted(required)), len(required), has_alternatives)


def _find_nearest_paths(context: Context) -> dict[int, int]:
    """Map each unreachable member, nearest first, to the previous site on a path from here."""
    view, edges = context.topology.get_view(), context.topology.static_view.edges
    parents: dict[int, int] = {}
    queue = deque(sorted(view.reachable))
    while queue:
        site = queue.popleft()
        for neighbor, _, _ in edges[site]:
            if neighbor not in view.reachable and neighbor not in parents:
                parents[neighbor] = site
                queue.append(neighbor)
    return parents


def _list_path_sites(parents: dict[int, int], sites: Iterable[int]) -> Iterable[int]:
    for site in sites:
        yield site
        while (site := parents.get(site, -1)) in parents:
            yield site
