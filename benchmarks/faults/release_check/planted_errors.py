"""Plants one error at a time in a history without violations, which the checker must then report.

python -m benchmarks.faults.release_check.planted_errors DIRECTORY/history.json
"""

import sys
from collections.abc import Callable
from pathlib import Path

from benchmarks.faults.release_check.checker import (
    MARKER,
    Entry,
    History,
    get_published_hashes,
    list_answers,
    list_violations,
    load_history,
)


def get_update(history: History) -> Entry:
    """Return the row of an update that was logged as saved."""
    slot = history["log.saved"][len(history["log.saved"]) // 2]["slot"]
    return history["row"][slot - 1]


def get_answer(history: History, kind: str) -> Entry:
    return [read for read in list_answers(history) if read["kind"] == kind][-1]


def get_earlier_logprobs(history: History) -> list[float]:
    last = get_answer(history, "stock")
    reads = [r for r in list_answers(history) if "logprobs" in r and r["prompt"] == last["prompt"]]
    logprobs: list[float] = min(reads, key=lambda read: read["step"])["logprobs"]
    return logprobs


def serve_previous_version(history: History, kind: str) -> None:
    read, hashes = get_answer(history, kind), get_published_hashes(history)
    step = max(step for step in hashes if step < min(read["step"], read["requested_step"] or 2**62))
    earlier_step = max(x["step"] for x in list_answers(history) if x["time"] < read["sent_at"])
    step = step if step < earlier_step else 0
    read.update(step=step, labels=[[f"parallax@{step}", step, hashes[step]]])


def repeat_data_position(history: History) -> None:
    get_update(history)["visit"][0] -= 1


def refund_charge(history: History) -> None:
    events = history["log.privacy_charged"]
    events[-1]["spent_share"] = next(e for e in events if e["site"] == events[-1]["site"])[
        "spent_share"
    ]


def starve_site(history: History) -> None:
    site, other_site = history["end"][0]["site_ids"][:2]
    for row in [row for row in history["row"] if row["author"] == site][:-1]:
        row["author"] = other_site
    history["fault"].clear()


ERRORS: list[tuple[str, Callable[[History], object]]] = [
    ("P1 holder", lambda h: get_update(h).update(author="intruder")),
    ("P1 epoch", lambda h: get_update(h).update(epoch=999)),
    ("P2 lost", lambda h: h["log.saved"][5].update(weights_hash="00")),
    ("P2 lost", lambda h: h["log.saved"][5].update(slot=10**9)),
    ("P2 saved twice", lambda h: h["log.saved"].append(h["log.saved"][5])),
    ("P2 applied twice", repeat_data_position),
    ("P2 step", lambda h: get_update(h).update(step=1)),
    ("P3 stale stock", lambda h: serve_previous_version(h, "stock")),
    ("P3 stale stream", lambda h: serve_previous_version(h, "stream")),
    ("P3 stale min_step", lambda h: serve_previous_version(h, "min_step")),
    ("P3 stale pinned", lambda h: get_answer(h, "pinned").update(requested_step=10**9)),
    ("P3 label", lambda h: get_answer(h, "stream")["labels"].append(["parallax@0", 0, "00"])),
    ("P3 publication order", lambda h: h["row"][-1].update(published=h["row"][0]["published"])),
    ("answer", lambda h: get_answer(h, "stock").update(logprobs=get_earlier_logprobs(h))),
    ("export", lambda h: h["read"].append(get_answer(h, "export") | {"digest": "00"})),
    ("error status", lambda h: h["read"][0].update(status=500)),
    ("P4 chain", lambda h: get_update(h).update(parent_hash="00")),
    ("P4 observed row", lambda h: h["observed_row"][-1].update(hash="00")),
    ("P4 status", lambda h: h["status"][-1].update(weights_hash="00")),
    ("P4 disk", lambda h: h["disk"][0]["rows"].append([1, "zz"])),
    ("ledger gap", lambda h: h["disk"][0]["rows"].clear()),
    ("P5", starve_site),
    ("P6", lambda h: h["log"][0].update(cause=MARKER)),
    ("budget refund", refund_charge),
    ("uncharged update", lambda h: h["log.privacy_charged"].clear()),
    ("timeout of recovery", lambda h: h["wait"][0].update(pending=["s000"])),
]


def main() -> int:
    path, missed_names = Path(sys.argv[1]), []
    if violations := list_violations(load_history(path)):
        sys.exit(f"{path} has violations without a planted error: {violations[:3]}")
    for name, plant_error in ERRORS:
        history = load_history(path)
        plant_error(history)
        if name not in dict(list_violations(history)):
            missed_names.append(name)
    print(f"{len(ERRORS)} planted errors; missed: {missed_names}")
    return int(bool(missed_names))


if __name__ == "__main__":
    sys.exit(main())
