"""Record clients and acknowledgments while real nodes fail, then check every promise.

    python benchmarks/promise_check.py --seed 1 --sites 16 --episodes 20 --output promises

An episode runs up to three overlapping faults, undoes them, and requires a full recovery. The
seed fixes the faults, their delays and their durations. The exit status is 1 on a violation.
"""

import argparse
import asyncio
import json
import os
import sys
from collections import Counter
from pathlib import Path
from random import Random

from promises.checks import check_history
from promises.clients import run_clients
from promises.cluster import CheckedCluster, LivenessError
from promises.faults import FAULTS, run_episode
from promises.history import History


async def record_history(arguments: argparse.Namespace) -> tuple[CheckedCluster, History]:
    history = History()
    cluster = CheckedCluster(arguments.output, arguments.seed, arguments.sites, history)
    with cluster.log.append_to_file(arguments.output / "events.jsonl"):
        async with cluster, run_clients(cluster, history):
            try:
                await cluster.wait_for_recovery()
                for index in range(arguments.episodes):
                    random = Random(f"{arguments.seed} {index}")
                    await run_episode(cluster, random, arguments.faults or list(FAULTS))
                await cluster.pause_and_converge()
            except LivenessError as error:
                history.add_violation("liveness", str(error))
                await cluster.write_statuses(arguments.output / "statuses.json")
            await cluster.record_resources()
    return cluster, history


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--episodes", type=int, default=20)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, help="default: all")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True)
    # The node launcher imports `promises.scanning_node`.
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    cluster, history = asyncio.run(record_history(arguments))
    history.write_json(arguments.output / "history.json")
    counts = check_history(cluster, history)
    report = {
        "seed": arguments.seed,
        "site_count": arguments.sites,
        "faults": dict(Counter(fault.kind for fault in history.faults)),
        "answers": dict(Counter(read.client for read in history.reads if read.step is not None)),
        "failed_read_count": sum(read.step is None for read in history.reads),
        "max_recovery_s": round(max(history.recovery_durations_s, default=0), 1),
        **counts,
        "violations": history.violations,
    }
    (arguments.output / "report.json").write_text(json.dumps(report, indent=2))
    lines = [f"{name}: {value}" for name, value in report.items()]
    print(json.dumps(report) if arguments.json else "\n".join(lines))
    return int(bool(history.violations))


if __name__ == "__main__":
    sys.exit(main())
