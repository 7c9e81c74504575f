"""The signs that a walk has run although the reachable sites have no record of it."""

from parallax_walk.engine.context import Context
from parallax_walk.overlay.topology import decode_extensions
from parallax_walk.protocol.records import Kind, Record

MAX_NAMED_SITE_COUNT = 10


def find_first_start_objection(context: Context, anchor: Record) -> str | None:
    """Return why `parallax recover --first-start` could discard saved updates, or None."""
    if anchor.kind is not Kind.GENESIS:
        return f"the ledger has reached slot {anchor.slot} and step {anchor.step}"
    known = context.topology.advertisements
    site_ids = [
        context.get_site_id(site)
        for site in sorted(known.keys() & context.topology.get_view().reachable)
        if decode_extensions(known[site]).may_have_run or known[site].boot_rank > anchor.rank
    ]
    if not site_ids:
        return None
    sites = f"{len(site_ids)} sites" if site_ids[MAX_NAMED_SITE_COUNT:] else ", ".join(site_ids)
    return f"{sites} lost state, or show that the walk has run"
