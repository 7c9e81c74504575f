"""Checks a recorded history against the promises. It imports nothing from the product."""

import base64
import json
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

MARKER = "QZXMARKERJV"
# Batching changes the order of float32 additions.
LOGPROB_TOLERANCE = 1e-5
ROW_COPY_TIMEOUT_S = 30.0
TURN_KINDS = ("update", "pass", "skip")

Entry = dict[str, Any]
History = defaultdict[str, list[Entry]]
Violations = Iterator[tuple[str, object]]


def load_history(path: Path) -> History:
    """Group the entries by type, and the nodes' log lines also by event."""
    history: History = defaultdict(list)
    for entry in json.loads(path.read_text()):
        history[entry["type"]].append(entry)
        if entry["type"] == "log":
            history[f"log.{entry['event']}"].append(entry)
    return history


def list_answers(history: History) -> list[Entry]:
    return [read for read in history["read"] if read["status"] == 200]


def get_published_hashes(history: History) -> dict[int, str]:
    versions = (row["published"] for row in history["row"])
    return {version[0]: base64.b64decode(version[1]).hex() for version in versions}


def check_chain(history: History) -> Violations:
    site_ids = history["end"][0]["site_ids"]
    hashes_by_step: dict[int, str] = {}
    for parent, row in pairwise(history["row"]):
        kind, slot = row["kind"], row["slot"]
        if slot != parent["slot"] + 1 or row["parent_hash"] != parent["hash"]:
            yield "P4 chain", slot
        holder = parent["next_holder"] and site_ids[parent["next_holder"][0]]
        if kind in (*TURN_KINDS, "rollback") and row["author"] != holder:
            yield "P1 holder", slot
        if row["epoch"] - parent["epoch"] != (kind == "regenerate"):
            yield "P1 epoch", slot
        if row["step"] - parent["step"] != (kind in ("update", "rollback")):
            yield "P2 step", slot
        if hashes_by_step.setdefault(row["step"], row["weights_hash"]) != row["weights_hash"]:
            yield "P2 weights", slot
        if row["published"][0] < parent["published"][0]:
            yield "P3 publication order", slot
        ancestor = kind == "update" and row["visit"][6]
        expected_hash = ancestor and hashes_by_step.get(ancestor[0])
        if expected_hash and base64.b64decode(ancestor[1]).hex() != expected_hash:
            yield "ancestor", slot
    order_count = sum(
        c["arguments"][1] == "rollback" and not c["exit_code"] for c in history["command"]
    )
    if sum(row["kind"] == "rollback" for row in history["row"]) > order_count:
        yield "repeated rollback", order_count
    for step, weights_hash in get_published_hashes(history).items():
        if hashes_by_step.get(step, weights_hash) != weights_hash:
            yield "P3 published weights", step


def check_saves(history: History) -> Violations:
    rows, ended_at = {row["slot"]: row for row in history["row"]}, history["end"][0]["time"]
    for event in history["log.saved"]:
        if (row := rows.get(event["slot"])) is None and event["time"] > ended_at:
            continue
        if not row or any(row[x] != event[x] for x in ("author", "epoch", "step", "weights_hash")):
            yield "P2 lost", event
    for step, count in Counter(event["step"] for event in history["log.saved"]).items():
        if count > 1:
            yield "P2 saved twice", step
    positions: Counter[str] = Counter()
    diff_hashes = set()
    for row in history["row"]:
        if row["kind"] == "update":
            position, step_count, diff_hash = (row["visit"][index] for index in (0, 1, 7))
            if position != positions[row["author"]] or diff_hash in diff_hashes:
                yield "P2 applied twice", row["slot"]
            positions[row["author"]] = position + step_count
            diff_hashes.add(diff_hash or row["hash"])


def check_copies(history: History) -> Violations:
    """Whatever a site has shown as committed, at any time, is in the final ledger."""
    rows = {row["slot"]: row for row in history["row"]}
    for entry in history["observed_row"]:
        if rows.get(entry["slot"], {}).get("hash") != entry["hash"]:
            yield "P4 observed row", entry
    for status in history["status"]:
        row, names = rows.get(status["slot"], {}), ("step", "epoch", "weights_hash")
        if status["slot"] and any(row.get(name) != status[name] for name in names):
            yield "P4 status", [status[name] for name in ("site_id", "time", "slot")]
        if status["has_fork"]:
            yield "P4 fork alarm", status["site_id"]
    copied_until = history["end"][0]["time"] - ROW_COPY_TIMEOUT_S
    old_slots = {event["slot"] for event in history["log.saved"] if event["time"] < copied_until}
    for disk in history["disk"]:
        hashes = ((rows.get(slot, {}).get("hash", ""), text) for slot, text in disk["rows"] if slot)
        if not all(expected.startswith(text) for expected, text in hashes):
            yield "P4 disk", disk["site"]
        if missing_slots := old_slots - {slot for slot, _ in disk["rows"]}:
            yield "ledger gap", (disk["site"], min(missing_slots), len(missing_slots))


def check_reads(history: History) -> Violations:
    answers = sorted(list_answers(history), key=lambda read: read["time"])
    times = [read["time"] for read in answers]
    max_steps = [0, *accumulate((read["step"] for read in answers), max)]
    published = get_published_hashes(history)
    first_answers: dict[object, Entry] = {}
    for read in answers:
        step, kind = read["step"], read["kind"]
        if kind == "pinned":
            is_fresh = step == read["requested_step"]
        elif kind == "min_step":
            is_fresh = step >= read["requested_step"]
        else:
            is_fresh = step >= max_steps[bisect_left(times, read["sent_at"])]
        if not is_fresh:
            yield f"P3 stale {kind}", read
        expected_label = [f"parallax@{step}", step, published.get(step)]
        if step not in published or any(x != expected_label for x in read.get("labels", [])):
            yield "P3 label", read
        if kind == "export" and first_answers.setdefault(step, read)["digest"] != read["digest"]:
            yield "export", read
        if "logprobs" in read:
            first = first_answers.setdefault((step, read["prompt"]), read)
            if get_distance(first, read) > LOGPROB_TOLERANCE:
                yield "answer", (first, read)
    for read in history["read"]:
        is_unstored = (read["kind"], read["status"]) == ("pinned", 404)
        if read["status"] not in (None, 200, 429, 503) and not is_unstored:
            yield "error status", read


def get_distance(first: Entry, second: Entry) -> float:
    return max(abs(a - b) for a, b in zip(first["logprobs"], second["logprobs"], strict=True))


def list_turn_gaps(history: History) -> Iterator[tuple[int, str, int]]:
    """Yield the turns, site and last slot of each wait in which no fault affected the site."""
    return (wait[:3] for wait in list_waits(history) if not wait[3])


def list_waits(history: History) -> Iterator[tuple[int, str, int, bool]]:
    """Yield the turns, site and last slot of each wait, and whether a fault affected the site.

    The turns of an affected site count from the end of that episode. No status is an excuse.
    """
    proposed_at = {event["slot"]: event["time"] for event in history["log.proposed"]}
    turns = [row for row in history["row"] if row["kind"] in TURN_KINDS]
    times = list(accumulate((proposed_at.get(row["slot"], 0.0) for row in turns), max))
    recoveries = [wait["time"] for wait in history["wait"]] + [math.inf]
    site_ids = history["end"][0]["site_ids"]
    spent_sites = {e["site"] for e in history["log.privacy_charged"] if e["spent_share"] > 0.98}
    indexes: dict[str, int] = {}
    # Every site with a budget still waits at the end.
    open_waits = [(len(turns) - 1, site) for site in site_ids if turns and site not in spent_sites]
    for index, site in [*enumerate(row["author"] for row in turns), *open_waits]:
        previous_index, indexes[site] = indexes.get(site, 0), index
        faults = [
            (fault["sites"], ended_at)
            for fault in history["fault"]
            for ended_at in [recoveries[bisect_left(recoveries, fault["time"])]]
            if fault["time"] < times[index] and ended_at > times[previous_index]
        ]
        affected = {name for sites, _ in faults for name in sites}
        neighbors = {e["neighbor"] for e in history["log.link_up"] if e["site"] == site}
        is_affected = bool(faults) and (
            site in affected or len(neighbors - affected) < 2 or len(affected) >= len(site_ids) / 3
        )
        if is_affected:
            previous_index = bisect_left(times, max(ended_at for _, ended_at in faults))
        yield index - previous_index, site, turns[index]["slot"], is_affected


def check_waits(history: History) -> Violations:
    site_count = len(history["end"][0]["site_ids"])
    for wait in list_waits(history):
        excluded_count = max(1024, 8 * site_count) if wait[3] else 0
        if wait[0] > max(2 * site_count - 1, site_count + 16) + excluded_count:
            yield "P5", wait[:3]


def check_progress(history: History) -> Violations:
    yield from check_waits(history)
    for wait in history["wait"]:
        if wait["pending"]:
            yield f"timeout of {wait['name']}", wait["pending"]
    for event in history["log.node_crashed"] + history["log.output"]:
        yield "crash or traceback", event
    for command in history["command"]:
        if command["arguments"][0] == "audit" and command["exit_code"]:
            yield "audit", command["output"]


def check_privacy(history: History) -> Violations:
    shares: dict[str, float] = {}
    for event in history["log.privacy_charged"]:
        if not shares.get(event["site"], 0.0) < event["spent_share"] <= 1 or event["epsilon"] > 8:
            yield "budget refund", (shares.get(event["site"]), event)
        shares[event["site"]] = event["spent_share"]
    charge_counts = Counter(event["site"] for event in history["log.privacy_charged"])
    updates = [row for row in history["row"] if row["kind"] == "update"]
    for site, count in Counter(row["author"] for row in updates).items():
        if count > charge_counts[site]:
            yield "uncharged update", site
    max_shares: dict[tuple[str, str], float] = {}
    for status in history["status"]:
        budget = status["privacy_budget"]
        for name in ("spent_share", "held_out_spent_share"):
            key = status["site_id"], name
            if budget and not budget["error"]:
                max_shares[key] = max(budget[name], max_shares.get(key, 0.0))
                is_final = status["time"] > history["wait"][-1]["time"]
                if is_final and budget[name] < max_shares[key] - 1e-6:
                    yield "final budget", (key, budget[name], max_shares[key])
    for row in updates:
        if row["visit"][4:6] != [None, None]:
            yield "private loss", row["slot"]
    for name in ("log", "read", "status", "metrics", "command"):
        if MARKER in json.dumps(history[name]):
            yield "P6", name
    for disk in history["disk"]:
        if set(disk["marked_files"]) - {"node.toml"}:
            yield "P6", disk["marked_files"]


def list_violations(history: History) -> list[tuple[str, object]]:
    checks = check_chain, check_saves, check_copies, check_reads, check_progress, check_privacy
    return [violation for check in checks for violation in check(history)]


def summarize_history(history: History) -> dict[str, object]:
    answers = list_answers(history)
    by_step = {(read["prompt"], read["step"]): read for read in answers if "logprobs" in read}
    distances = [
        get_distance(by_step[first], by_step[second])
        for first, second in pairwise(sorted(by_step))
        if first[0] == second[0]
    ]
    recoveries = [wait["duration_s"] for wait in history["wait"] if wait["name"] == "recovery"]
    return {
        "episodes": len(history["episode"]),
        "faults": dict(Counter(item["kind"] for item in history["fault"] + history["operation"])),
        "records": dict(Counter(row["kind"] for row in history["row"])),
        "saves": sum(event["slot"] <= len(history["row"]) for event in history["log.saved"]),
        "answers": len(answers),
        "failed_reads": dict(Counter(r["status"] for r in history["read"] if r["status"] != 200)),
        "answered_versions": len({read["step"] for read in answers}),
        "min_distance_between_versions": min(distances, default=None),
        "max_depth": max(status["lookahead_depth"] or 0 for status in history["status"]),
        "max_turn_gap": max(list_turn_gaps(history), default=None),
        "max_recovery_s": round(max(recoveries, default=0), 1),
        "replacements": len(history["log.committee_replaced"]),
        "rebuilds": len(history["log.weights_rebuilt"]),
    }


def check_file(path: Path) -> int:
    history = load_history(path)
    violations = list_violations(history)
    print(json.dumps(summarize_history(history)))
    print("violations:", dict(Counter(name for name, _ in violations)))
    for name, detail in dict(reversed(violations)).items():
        print(f"first {name}: {str(detail)[:600]}")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(check_file(Path(sys.argv[1])))
