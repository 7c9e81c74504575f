"""Finds the sites that the fault target `@quorum` names."""

import asyncio

from parallax_walk.protocol.records import get_quorum_size
from parallax_walk.status import NodeStatus
from parallax_walk.testbed.cluster.local import LocalCluster

QUERIED_SITE_COUNT = 8
STATUS_TIMEOUT_S = 1.0


async def find_quorum(cluster: LocalCluster) -> list[str]:
    """Return a quorum of the newest committee, running acceptors first. Waits for a node."""
    while True:
        # The sites around the token have the newest certificate.
        site_ids = cluster.resolve_targets(["@holder", "@receiver", "@previous", "@all"])
        site_ids = list(filter(cluster.is_node_running, site_ids))
        for start in range(0, len(site_ids), QUERIED_SITE_COUNT):
            requests = (
                asyncio.wait_for(cluster.get_status(site_id), STATUS_TIMEOUT_S)
                for site_id in site_ids[start : start + QUERIED_SITE_COUNT]
            )
            replies = await asyncio.gather(*requests, return_exceptions=True)
            if statuses := [reply for reply in replies if isinstance(reply, NodeStatus)]:
                newest = max(statuses, key=lambda status: (status.generation, status.slot))
                acceptors = sorted(newest.acceptors, key=cluster.is_node_running, reverse=True)
                return acceptors[: get_quorum_size(len(acceptors))]
        await asyncio.sleep(STATUS_TIMEOUT_S)
