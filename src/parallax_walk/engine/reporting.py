"""Describing a site's state for operators."""

from parallax_walk.engine.consensus.holder_role import MAX_WAIT_TRANSFER_COUNT
from parallax_walk.engine.context import Context
from parallax_walk.engine.site import Site
from parallax_walk.engine.status import NodeStatus, SiteStatus, VersionStatus
from parallax_walk.protocol.records import Kind, get_quorum_size
from parallax_walk.walk.state import decode_walk_state

MIN_REPORTED_SKIP_COUNT = 16
# Covers a regeneration, and the time that a certificate takes to reach every site.
STALL_MARGIN_S = 120.0


def get_node_status(site: Site) -> NodeStatus:
    context, replica, anchor = site.context, site.replica, site.replica.anchor
    view, live = context.topology.get_view(), site.neighbors.list_live()
    configured = [edge.neighbor for edge in context.topology.static_view.edges[context.site]]
    pause_reason, required_sites = _explain_pause(site)
    route = decode_walk_state(replica.committed.entries[0].walk_state).route
    return NodeStatus(
        site_id=context.get_site_id(context.site),
        store_id=context.voter.store_id,
        manifest_serial=context.manifest.serial,
        is_caught_up=replica.is_caught_up,
        is_trainer_ready=context.host.trainer.is_ready(),
        trainer_error=context.host.trainer.get_error(),
        contribution=context.host.trainer.get_contribution(),
        storage_error=site.storage_error,
        generation=anchor.generation,
        slot=anchor.slot,
        epoch=anchor.epoch,
        step=anchor.step,
        weights_hash=anchor.weights_hash.hex(),
        published_step=anchor.published.step,
        holder=context.get_site_id(anchor.next_holder.site) if anchor.next_holder else None,
        route=_get_site_ids(context, list(route)),
        acceptors=_get_site_ids(context, [voter.site for voter in anchor.child_acceptors]),
        commit_age_s=context.get_time() - replica.committed_at,
        pause_reason=pause_reason,
        required_sites=_get_site_ids(context, required_sites),
        member_count=len(view.members),
        reachable_count=len(view.reachable),
        live_neighbors=_get_site_ids(context, live),
        down_neighbors=_get_site_ids(context, [item for item in configured if item not in live]),
        counters=dict(context.event_counts),
        has_manifest_conflict=context.manifest_conflict is not None,
    )


def list_site_statuses(site: Site) -> list[SiteStatus]:
    context, view = site.context, site.context.topology.get_view()
    known = context.topology.advertisements
    return [
        SiteStatus(
            site_id=context.get_site_id(index),
            region=view.regions[index],
            is_reachable=index in view.reachable,
            is_trainable=index in view.trainable,
            manifest_serial=known[index].manifest_serial if index in known else 0,
            live_neighbors=_get_site_ids(context, [edge.neighbor for edge in view.edges[index]]),
        )
        for index in sorted(view.members)
    ]


def list_version_statuses(site: Site) -> list[VersionStatus]:
    best = site.publisher.get_best_version()
    return [
        VersionStatus(item.step, item.weights_hash.hex(), item.held_out_loss, item == best)
        for item in site.publisher.list_published()
    ]


def _get_site_ids(context: Context, sites: list[int]) -> list[str]:
    return [context.get_site_id(site) for site in sites]


def _explain_pause(site: Site) -> tuple[str | None, list[int]]:
    """Return why the walk cannot advance as seen from `site`, and the sites that it waits for."""
    context, anchor = site.context, site.replica.anchor
    manifest, topology, view = context.manifest, context.topology, context.topology.get_view()
    unreachable = sorted(view.members - view.reachable)
    reach = f"{len(view.reachable)} of {len(view.members)} sites are reachable"
    if context.site not in view.members:
        return "this site was removed from the consortium; stop its node", []
    if context.manifest_conflict is not None:
        return context.manifest_conflict, []
    if not site.replica.is_caught_up:
        return f"this site needs a caught-up neighbor or a majority of sites; {reach}", unreachable
    if manifest.generation > anchor.generation:
        return f"recovery generation {manifest.generation} awaits `parallax recover`", []
    committee = anchor.child_acceptors
    quorum_size = get_quorum_size(len(committee))
    wiped = [v for v in committee if v.site in view.reachable and not topology.is_present(v)]
    missing = [v.site for v in committee if v not in wiped and v.site not in view.durable]
    if len(committee) - len(wiped) < quorum_size:
        return (
            f"{len(wiped)} of {len(committee)} acceptors have lost their state, so no quorum of "
            f"{quorum_size} can form; run `parallax recover`"
        ), []
    if (available_count := len(committee) - len(wiped) - len(missing)) < quorum_size:
        return (
            f"{available_count} of {len(committee)} acceptors are reachable and able to write, "
            f"and a quorum is {quorum_size}"
        ), missing
    if manifest.walk.paused:
        return "the consortium has paused the walk", []
    start_site_count = manifest.walk.start_site_count or view.majority_size
    if anchor.kind is Kind.GENESIS and len(view.trainable) < start_site_count:
        return (
            f"{len(view.trainable)} sites are ready to train, and the walk starts at "
            f"{start_site_count}"
        ), sorted(view.members - view.trainable)
    if not view.trainable:
        return "no reachable site is ready to train", sorted(view.members)
    if not view.has_majority:
        return f"the walk needs a majority of sites; {reach}", unreachable
    record_count = anchor.slot - site.replica.step_slot
    if anchor.kind is Kind.SKIP and record_count >= MIN_REPORTED_SKIP_COUNT:
        return (
            f"sites skip their visits, and the last {record_count} records hold no update; "
            f"see the visit_failed log event of {context.get_site_id(anchor.author)}"
        ), []
    transfer_s = MAX_WAIT_TRANSFER_COUNT * site.weights.get_stall_timeout_s()
    idle_s = context.get_time() - site.replica.committed_at
    if idle_s > manifest.walk.visit_deadline_s + transfer_s + STALL_MARGIN_S:
        return (
            f"no record was committed for {idle_s:.0f} s although a quorum is reachable; see the "
            "logs of the holder and the acceptors, and if the newest weights are lost, "
            "run `parallax recover`"
        ), []
    return None, []
