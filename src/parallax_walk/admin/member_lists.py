"""Checks a manifest against the lists of members in which the ledger still counts its quorums.

A removed site stops at once, but the records keep an earlier list until the next one can take over.
"""

from collections.abc import Set

from msgspec.structs import replace

from parallax_walk.admin.topology import list_disconnected_sites
from parallax_walk.config.manifest import Manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.quorums import get_witness_quorum_size, list_members
from parallax_walk.protocol.records import MemberList, Record
from parallax_walk.serving.client import Client
from parallax_walk.waiting import poll_condition

POLL_INTERVAL_S = 0.25
# The next record names a new manifest, and a holder writes one within a visit's deadline.
COMMIT_MARGIN_S = 15.0


def check_member_lists(client: Client, current: Manifest, manifest: Manifest) -> None:
    """Raise ConfigurationError if the sites that `manifest` stops are needed in some list."""
    reachable_ids = {site.site_id for site in client.list_sites() if site.is_reachable}
    running = {index for index, site in enumerate(current.sites) if site.site_id in reachable_ids}
    # A running node loses its links with its old key. A revocation is pushed even at that cost.
    rekeyed = {
        index
        for index, (old, new) in enumerate(zip(current.sites, manifest.sites, strict=False))
        if manifest.is_admitted(old) and old.public_keys[-1] != new.public_keys[-1]
    }
    remaining = _list_remaining_sites(manifest, running - rekeyed)
    has_removal = manifest.member_list.removed_sites != current.member_list.removed_sites
    if remaining == running and not has_removal:
        return
    # An uncommitted manifest's list may still be appended, and only running sites complete it.
    record = _wait_for_record(client, current, needs_current_list=remaining != running - rekeyed)
    for member_list in (*record.memberships, current.member_list):
        # One key must be replaceable even if the current list has no site to spare.
        is_tolerated = len(rekeyed) == 1 and member_list == manifest.member_list
        sites = _list_remaining_sites(manifest, running) if is_tolerated else remaining
        _check_member_list(member_list, manifest, running, sites)


def _check_member_list(
    member_list: MemberList, manifest: Manifest, running: Set[int], remaining: Set[int]
) -> None:
    members = list_members(member_list)
    required_count = get_witness_quorum_size(len(members))
    possible = {index for index in members if not manifest.sites[index].removed}
    stops_walk = len(members & remaining) < required_count <= len(members & running)
    if stops_walk or len(possible) < required_count:
        absent = sorted(list_members(manifest.member_list) - running)
        absent_ids = ", ".join(manifest.sites[site].site_id for site in absent)
        remedy = f"start {absent_ids}, and push again" if absent_ids else "push again in a minute"
        raise ConfigurationError(
            f"the ledger still counts its quorums in an earlier list of {len(members)} members, of "
            f"which {required_count} must run, and manifest {manifest.serial} would leave "
            f"{len(members & remaining)}; that list ends once enough of the newer members have "
            f"run, so {remedy}. After --force, the walk may need `parallax recover`"
        )


def _list_remaining_sites(manifest: Manifest, running: Set[int]) -> set[int]:
    sites = [
        replace(site, removed=site.removed or index not in running)
        for index, site in enumerate(manifest.sites)
    ]
    remaining = {index for index, site in enumerate(sites) if not site.removed}
    return remaining - list_disconnected_sites(sites, manifest.links) if remaining else remaining


def _wait_for_record(client: Client, current: Manifest, needs_current_list: bool) -> Record:
    """Return a witnessed record. With `needs_current_list`, no other list can follow its own."""
    records: list[Record] = []

    def has_record() -> bool:
        slot = client.get_status().slot
        records[:] = client.read_ledger(slot, 1) if slot else [current.genesis]
        if not records or records[0].slot != slot:
            return False
        has_list = records[0].memberships[-1:] == (current.member_list,)
        return has_list or records[0].manifest_serial >= current.serial or not needs_current_list

    timeout_s = current.walk.visit_deadline_s + COMMIT_MARGIN_S
    if not poll_condition(has_record, timeout_s, POLL_INTERVAL_S):
        raise ConfigurationError(
            f"the ledger has not recorded the members of manifest {current.serial} within "
            f"{timeout_s:g} s, so it cannot be told which sites the walk needs; `parallax status` "
            "shows why. After --force, the walk may need `parallax recover`"
        )
    return records[0]
