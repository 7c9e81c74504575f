"""The delay from each update's record to its `saved` event, and the updates that got none."""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

from parallax_walk.testbed.checks.history import FiredFault
from parallax_walk.testbed.cluster.events import Event
from parallax_walk.testbed.report import compute_percentile

# Records that are at most this old at the end of the run are left out.
END_MARGIN_S = 10.0
# A fault of the receiver explains a missing save if it begins at most this long after the record.
FAULT_WINDOW_S = 5.0
STOP_KINDS = ("kill", "reboot", "power_loss", "wipe", "restore")
ISOLATION_KINDS = ("pause", "partition")


def summarize_save_delays(
    events: Iterable[Event],
    faults: Sequence[FiredFault],
    committed: set[tuple[int, int]],
    duration_s: float,
) -> dict[str, Any]:
    """`committed` has the epoch and the slot of each update in the ledger."""
    proposals: dict[tuple[int, int], Event] = {}
    saved_times: dict[tuple[int, int], float] = {}
    for event in events:
        if event["event"] == "saved":
            saved_times[event["epoch"], event["slot"]] = event["t"]
        elif event["event"] == "proposed" and event["t"] <= duration_s - END_MARGIN_S:
            proposals.setdefault((event["epoch"], event["slot"]), event)
    updates = {key: event for key, event in proposals.items() if key in committed}
    delays_s = [saved_times[key] - item["t"] for key, item in updates.items() if key in saved_times]
    states = Counter(
        _get_receiver_state(item, faults) for key, item in updates.items() if key not in saved_times
    )
    return {
        "save_delay_count": len(delays_s),
        **{f"save_delay_s_p{x}": compute_percentile(delays_s, x) for x in (50, 90, 99)},
        "unsaved_updates_by_receiver": {
            state: states[state] for state in ("running", "isolated", "stopped")
        },
    }


def _get_receiver_state(proposal: Event, faults: Sequence[FiredFault]) -> str:
    kinds = {
        fault.kind
        for fault in faults
        if proposal["receiver"] in fault.sites
        and fault.t - FAULT_WINDOW_S <= proposal["t"] <= fault.end_t
    }
    if kinds.intersection(STOP_KINDS):
        return "stopped"
    return "isolated" if kinds.intersection(ISOLATION_KINDS) else "running"
