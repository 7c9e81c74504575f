"""The operator of docs/recovery.md, who starts only the sites that the status names."""

import asyncio
import time
from random import Random
from typing import Any

from benchmarks.faults.promises.cluster import CheckedCluster, LivenessError

# A status must have been the same for this long before the operator acts on it.
STABLE_STATUS_S = 4.0
UNCHANGED_STATUS_TIMEOUT_S = 40.0


async def resume_by_status(cluster: CheckedCluster, random: Random) -> None:
    """Return at the next save. Raise LivenessError if following the status does not lead to one."""
    saved_count, previous, changed_at = cluster.saved_count, None, time.monotonic()
    while cluster.saved_count < saved_count + 3:
        await asyncio.sleep(0.5)
        statuses = (await cluster.fetch_statuses()).values()
        status: dict[str, Any] = max(statuses, key=lambda s: s["reachable_count"], default={})
        advice = [status.get(name) for name in ("pause_cause", "required_sites", "generation")]
        stopped = [site for site in cluster.members if not cluster.is_node_running(site)]
        if (advice, stopped) != previous:
            previous, changed_at = (advice, stopped), time.monotonic()
        stable_s = time.monotonic() - changed_at
        if stable_s > UNCHANGED_STATUS_TIMEOUT_S:
            raise LivenessError(f"no save while {stopped} are stopped, and the status is {status}")
        if stable_s < STABLE_STATUS_S or not status:
            continue
        named = [site for site in status["required_sites"] if site in stopped]
        if named:
            cluster.history.followed_pause_causes.append(status["pause_cause"])
            chosen = random.sample(named, min(len(named), status["required_site_count"]))
            await asyncio.gather(*map(cluster.ensure_running, chosen))
        elif cluster.is_recovery_advised(status):
            await asyncio.gather(*map(cluster.ensure_running, stopped))
            if not stopped:
                await cluster.run_recovery(status)
