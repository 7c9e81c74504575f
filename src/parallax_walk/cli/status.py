"""`parallax status`: the walk as one node sees it."""

from parallax_walk.cli import api_options as options
from parallax_walk.status import NodeStatus

MAX_LISTED_SITE_COUNT, NEXT_SITE_COUNT = 12, 5
ISOLATION_HINT = (
    "this site has no link, so the walk may be running elsewhere; run `parallax doctor`"
)


def show_status(
    urls: options.UrlOption = None,
    api_key: options.ApiKeyOption = None,
    ca_file: options.CaFileOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Show the state of the walk, why it is paused, and which sites it needs."""
    with options.create_client(urls, api_key, ca_file) as client:
        status = client.get_status()
    if as_json:
        options.print_json(status)
    else:
        options.print_text(format_status(status))


def format_sites(site_ids: list[str]) -> str:
    text = ", ".join(site_ids[:MAX_LISTED_SITE_COUNT])
    omitted_count = len(site_ids) - MAX_LISTED_SITE_COUNT
    return f"{text} and {omitted_count} more (see --json)" if omitted_count > 0 else text


def format_required_sites(status: NodeStatus) -> str:
    text = format_sites(status.required_sites)
    is_choice = 0 < status.required_site_count < len(status.required_sites)
    text = f"any {status.required_site_count} of {text}" if is_choice else text
    return f"{text}, or possibly fewer or others" if status.has_alternative_sites else text


def format_protocol_level(status: NodeStatus) -> str:
    text = f"level {status.protocol_level}; this release supports up to {status.max_protocol_level}"
    if status.ordered_protocol_level > status.protocol_level:
        text += f"; level {status.ordered_protocol_level} starts once enough sites support it"
    return text


def format_lookahead(status: NodeStatus) -> str:
    if status.lookahead_depth is None:
        return ""
    text = f"depth {status.lookahead_depth}, control level {status.depth_level:z.1f}"
    if status.depth_level < -0.05:
        text += (
            "; updates oscillated, so depth and momentum are reduced. If this lasts, lower "
            "training.learning_rate"
        )
    return text


def format_status(status: NodeStatus) -> str:
    trainer_state = "ready" if status.is_trainer_ready else "loading the model"
    expiry = status.certificate_expiry
    validity = f"valid until {expiry:%Y-%m-%d}" if expiry else ""
    neighbor_count = len(status.live_neighbors) + len(status.down_neighbors)
    # The route of a small consortium spans several rounds.
    next_sites = [site for site in dict.fromkeys(status.route) if site != status.holder]
    rows = {
        "site": f"{status.site_id}, {'caught up' if status.is_caught_up else 'catching up'}",
        "walk": "running" if status.pause_reason is None else f"paused: {status.pause_reason}",
        "required sites": format_required_sites(status),
        "run": status.base_model and f"{status.run}, on {status.base_model}",
        "step": f"{status.step} (published: {status.published_step})",
        "lookahead": format_lookahead(status),
        "pace": status.pacing_notice,
        "evaluating": f"step {status.evaluating_step}" if status.evaluating_step else "",
        "publication": status.publication_notice,
        "evaluation": status.evaluation_error,
        "held": ("\n" + " " * 16).join(
            f"step {item.step}: {item.reason}" for item in reversed(status.held_versions)
        ),
        "ledger": f"slot {status.slot}, epoch {status.epoch}, generation {status.generation}",
        "last commit": f"learned {status.commit_age_s:.1f} s ago",
        "holder": status.holder or "none",
        "next sites": ", ".join(next_sites[:NEXT_SITE_COUNT]),
        "acceptors": format_sites(status.acceptors),
        "reachable": f"{status.reachable_count} of {status.member_count} sites",
        "neighbors": f"{len(status.live_neighbors)} of {neighbor_count} connected",
        "neighbors down": format_sites(status.down_neighbors),
        "faulty sites": format_sites(status.faulty_sites),
        "hint": "" if status.live_neighbors else ISOLATION_HINT,
        "trainer": status.trainer_error or status.training_idle_reason or trainer_state,
        "inference": status.inference_error,
        "last visit": status.contribution and status.contribution.describe_steps(),
        "privacy": status.privacy_budget and status.privacy_budget.describe_spending(),
        "storage": status.storage_error or "ok",
        "certificate": status.certificate_error or validity,
        "manifest": f"serial {status.manifest_serial}",
        "protocol": status.release_error or format_protocol_level(status),
    }
    return "\n".join(f"{label:<16}{value}" for label, value in rows.items() if value)
