"""Describing a site's state for operators."""

from parallax_walk.engine.context import Context
from parallax_walk.engine.first_start import find_first_start_objection
from parallax_walk.engine.pacing import describe_pace
from parallax_walk.engine.pauses import get_pause
from parallax_walk.engine.site import SiteEngine
from parallax_walk.engine.versions.review import is_verdict_pending
from parallax_walk.engine.versions.status import describe_held_versions
from parallax_walk.engine.visits.schedule import Schedule
from parallax_walk.status import NodeStatus, SiteStatus, VersionStatus


def get_node_status(
    site: SiteEngine, is_revoked: bool = False, key_error: str | None = None
) -> NodeStatus:
    context, replica, anchor = site.context, site.replica, site.replica.state.witnessed
    holder, committee = replica.anchor.next_holder, replica.anchor.child_acceptors
    view, live = context.topology.get_view(), site.neighbors.list_live()
    configured = [edge.neighbor for edge in context.topology.static_view.edges[context.site]]
    pause = get_pause(site, is_revoked, key_error)
    schedule = Schedule(context, replica.committed.entries[0])
    route = schedule.walk.route
    exclusion = context.visit_backoff.describe_fault() or schedule.describe_exclusion(context.site)
    faulty_sites = {key for key, item in context.topology.advertisements.items() if item.is_faulty}
    run = context.manifest.runs.get(anchor.run.run_id)
    return NodeStatus(
        site_id=context.get_site_id(context.site),
        store_id=context.host.disk.store.store_id,
        manifest_serial=context.manifest.serial,
        is_caught_up=replica.is_caught_up,
        is_trainer_ready=context.host.trainer.is_ready() and exclusion is None,
        trainer_error=context.host.trainer.get_error() or exclusion or _get_link_error(site),
        contribution=context.host.trainer.get_contribution(),
        storage_error=site.storage_error,
        is_storage_slow=site.weights.is_disk_slow and replica.environment.can_write,
        generation=anchor.generation,
        slot=anchor.slot,
        epoch=anchor.epoch,
        step=anchor.step,
        weights_hash=anchor.weights_hash.hex(),
        published_step=anchor.published.step,
        holder=context.get_site_id(holder.site) if holder else None,
        route=_get_site_ids(context, list(route)),
        acceptors=_get_site_ids(context, [voter.site for voter in committee]),
        commit_age_s=context.get_time() - replica.committed_at,
        pause_reason=pause.reason if pause else None,
        required_sites=_get_site_ids(context, list(pause.sites if pause else ())),
        member_count=len(view.members),
        reachable_count=len(view.reachable),
        live_neighbors=_get_site_ids(context, live),
        down_neighbors=_get_site_ids(context, [item for item in configured if item not in live]),
        counters=dict(context.event_counts) | context.network.get_traffic_counters(),
        held_versions=describe_held_versions(context.manifest, anchor.review),
        consecutive_held_count=anchor.review.consecutive_held_count,
        evaluating_step=anchor.staged.step if is_verdict_pending(anchor) else None,
        publication_notice=site.publisher.get_notice(),
        pacing_notice=None if pause else describe_pace(schedule.pace),
        lookahead_depth=schedule.depth if schedule.has_lookahead else None,
        depth_level=schedule.record.depth_level,
        evaluation_error=site.publisher.evaluations.error,
        has_manifest_conflict=bool(site.manifests.conflicting_manifests),
        voter_id=context.voter.voter_id,
        committed_manifest_serial=anchor.manifest_serial,
        walk_time_ms=anchor.walk_time_ms,
        has_fork=replica.state.fork is not None or site.manifests.save_loss_alarm is not None,
        faulty_sites=_get_site_ids(context, sorted(faulty_sites & view.members)),
        pause_cause=pause.cause if pause else None,
        required_site_count=pause.site_count if pause else 0,
        has_alternative_sites=pause is not None and pause.has_alternatives,
        protocol_level=anchor.protocol_level,
        ordered_protocol_level=context.manifest.protocol_level,
        max_protocol_level=context.upgrades.supported_levels.highest,
        release_error=context.upgrades.describe_outdated_release(),
        run=context.manifest.get_run_number(anchor.run),
        base_model=run.model.name if run else None,
        has_dropped_saves=site.manifests.save_loss_alarm is not None,
        first_start_objection=find_first_start_objection(context, replica.anchor),
    )


def list_site_statuses(site: SiteEngine) -> list[SiteStatus]:
    context, view = site.context, site.context.topology.get_ready_view()
    known = context.topology.advertisements
    return [
        SiteStatus(
            site_id=context.get_site_id(index),
            region=view.regions[index],
            is_reachable=index in view.reachable,
            is_trainable=index in view.trainable,
            manifest_serial=known[index].manifest_serial if index in known else 0,
            live_neighbors=_get_site_ids(context, [edge.neighbor for edge in view.edges[index]]),
            protocol_levels=known[index].levels if index in known else None,
        )
        for index in sorted(view.members)
    ]


def list_version_statuses(site: SiteEngine) -> list[VersionStatus]:
    return site.publisher.describe_versions()


def _get_site_ids(context: Context, sites: list[int]) -> list[str]:
    return [context.get_site_id(site) for site in sites]


def _get_link_error(site: SiteEngine) -> str | None:
    view = site.context.topology.static_view
    if site.context.site not in view.members - view.trainable:
        return None
    return (
        "the site is left off the route, because its links are too slow for the adapter; correct "
        "its uplink_mbit_s or its links' mbit_s, or raise walk.visit_deadline_s"
    )
