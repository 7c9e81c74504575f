"""Runs Parallax Walk, Flower and NVIDIA FLARE in turn, and reports the overhead per handoff."""

import argparse
import functools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from itertools import pairwise
from pathlib import Path

PEER_DIRECTORY = Path(__file__).resolve().parent
SCENARIO_DIRECTORY = PEER_DIRECTORY.parents[1] / "scenarios"
SCENARIO_NAMES = ("loopback-1mb", "loopback-16mb")
# Script and extra environment. Chunk size 0 makes FLARE send arrays inside the task message
# instead of having the receiver download them.
PEERS = {
    "flower": ("run_flower.py", {}),
    "flare": ("run_flare.py", {}),
    "flare-inline": ("run_flare.py", {"NVFLARE_NP_DOWNLOAD_CHUNK_SIZE": "0"}),
}
SYSTEMS = ("parallax", *PEERS)
DURATION_S = 14
RUN_TIMEOUT_S = 600

PEER_ENVIRONMENT = {
    "FLWR_TELEMETRY_ENABLED": "0",
    "FLWR_DISABLE_UPDATE_CHECK": "1",
    "no_proxy": "localhost,127.0.0.1",
    "PYTHONPATH": str(PEER_DIRECTORY),
}


def run_command(command: list[object], directory: Path, environment: dict[str, str]) -> None:
    process = subprocess.run(
        [str(argument) for argument in command],
        cwd=directory,
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=RUN_TIMEOUT_S,
    )
    if process.returncode:
        sys.exit(f"{command} exited with status {process.returncode}:\n{process.stdout[-4000:]}")


def measure_parallax(scenario_file: Path, directory: Path) -> float:
    parallax = Path(sys.executable).with_name("parallax")
    options = ["--duration-s", DURATION_S, "--output", directory / "bench"]
    run_command([parallax, "bench", scenario_file, *options], directory, {})
    return json.loads((directory / "bench" / "report.json").read_text())["overhead_ms_p50"]


def measure_peer(python: Path, peer: str, scenario_file: Path, directory: Path) -> float:
    """Return the median time from the end of one visit to the start of the next, in ms."""
    scenario = json.loads(scenario_file.read_text())
    site_count, visit_s = len(scenario["sites"]), scenario["train_ms"] / 1000
    round_count = int(DURATION_S / visit_s / site_count)
    visit_file = directory / "visits.jsonl"
    visit_file.touch()
    arguments = [site_count, round_count, scenario["adapter_mb"], visit_s, visit_file]
    script, environment = PEERS[peer]
    command = [python, PEER_DIRECTORY / script, *arguments]
    run_command(command, directory, PEER_ENVIRONMENT | environment)
    visits = [json.loads(line) for line in visit_file.read_text().splitlines()]
    if [visit["step"] for visit in visits] != list(range(1, site_count * round_count + 1)):
        sys.exit(f"{peer} did not run {site_count * round_count} consecutive visits")
    # The first round opens connections, so it is left out.
    return 1000 * statistics.median(
        visit["start"] - previous["end"] for previous, visit in pairwise(visits[site_count:])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer_python", type=Path, help="interpreter that has requirements.txt")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--json", action="store_true", help="print JSON instead of a table")
    options = parser.parse_args()
    measurers = {"parallax": measure_parallax} | {
        peer: functools.partial(measure_peer, options.peer_python.absolute(), peer)
        for peer in PEERS
    }
    results = {name: {system: [] for system in options.systems} for name in SCENARIO_NAMES}
    for name in SCENARIO_NAMES * options.repeats:
        for system in options.systems:
            with tempfile.TemporaryDirectory() as directory:
                overhead_ms = measurers[system](
                    SCENARIO_DIRECTORY / f"{name}.json", Path(directory)
                )
            results[name][system].append(round(overhead_ms, 1))
            load = os.getloadavg()[0]
            print(f"{name} {system}: {overhead_ms:.1f} ms, load {load:.0f}", file=sys.stderr)
    if options.json:
        print(json.dumps(results))
        return
    for name, systems in results.items():
        for system, runs in systems.items():
            print(f"{name:14} {system:13} {statistics.median(runs):7.1f} ms  runs: {runs}")


if __name__ == "__main__":
    main()
