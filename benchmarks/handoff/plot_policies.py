"""Measure held-out loss against wall time under each walk policy, and plot the runs.

    python -m benchmarks.handoff.plot_policies measure SCENARIO output/sweep-1.json --policy sweep
    python -m benchmarks.handoff.plot_policies plot output/policies.png output/*.json

Runs with the same label, such as several seeds, are averaged. To measure another commit, put its
`src` directory on PYTHONPATH and pass `--label`.
"""

import argparse
import asyncio
import json
import statistics
import tempfile
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

import numpy as np
import uvloop

from parallax_walk.adapter.weights import create_initial_weights
from parallax_walk.errors import ParallaxError
from parallax_walk.model.spec import create_tiny_model_spec, create_tiny_training_settings
from parallax_walk.storage.ledger_reader import read_version_weights
from parallax_walk.testbed.bench import run_bench
from parallax_walk.testbed.cluster.consortium import create_notes_config
from parallax_walk.testbed.cluster.local import ClusterOptions
from parallax_walk.testbed.scenario import load_scenario

POLL_INTERVAL_S = 1.0
REPORT_FIGURES = ("saved_updates", "ceiling_share", "max_visit_gap_updates", "host_cpu_share")


async def run_and_collect_versions(scenario, policy, directory):
    """Return the report, and the weights of each version that the first site stored, by step."""
    options = ClusterOptions(walk_overrides={"policy": policy})
    bench = asyncio.create_task(run_bench(scenario, directory, options))
    versions = {}
    while not bench.done():
        for path in directory.glob(f"cluster-*/sites/{scenario.sites[0].id}/state"):
            with suppress(ParallaxError, FileNotFoundError):
                step, weights = await asyncio.to_thread(read_version_weights, path)
                versions[step] = weights
        await asyncio.sleep(POLL_INTERVAL_S)
    return bench.result(), versions


def measure_policy(arguments):
    scenario = load_scenario(arguments.scenario)
    with tempfile.TemporaryDirectory(dir=arguments.result.parent) as name:
        directory = Path(name)
        report, versions = uvloop.run(
            run_and_collect_versions(scenario, arguments.policy, directory)
        )
        entries = map(json.loads, (directory / "history.jsonl").read_text().splitlines())
        saves = [e for e in entries if e["event"] == "saved" and e["t"] <= scenario.duration_s]

    from parallax_walk.training.replay import evaluate_loss

    model = create_tiny_model_spec(scenario.adapter_mb)
    training = create_tiny_training_settings(scenario.adapter_mb, scenario.train_ms / 1000)
    notes = [create_notes_config(scenario, index, None) for index in range(len(scenario.sites))]
    versions[0] = create_initial_weights(model, training)
    time_by_step = {0: 0.0} | {save["step"]: save["t"] for save in saves}
    steps = sorted(versions.keys() & time_by_step.keys())
    visit_counts = Counter(save["author"] for save in saves)
    result = {
        "label": arguments.label or arguments.policy,
        **{name: report[name] for name in (*REPORT_FIGURES, "violations")},
        "visit_counts": [visit_counts[site.id] for site in scenario.sites],
        "times_s": [time_by_step[step] for step in steps],
        "site_losses": [
            [evaluate_loss(versions[step], model, training, config) for config in notes]
            for step in steps
        ],
    }
    arguments.result.write_text(json.dumps(result))


def plot_policies(arguments):
    import matplotlib.pyplot as plt

    runs_by_label = defaultdict(list)
    for path in arguments.results:
        run = json.loads(path.read_text())
        runs_by_label[run["label"]].append(run)
    end_s = min(run["times_s"][-1] for runs in runs_by_label.values() for run in runs)
    times_s = np.linspace(end_s / 20, end_s, 96)
    figure, (mean_axes, worst_axes, visit_axes) = plt.subplots(
        1, 3, figsize=(13, 4), layout="constrained"
    )
    for label, runs in runs_by_label.items():
        row = {name: statistics.fmean(run[name] for run in runs) for name in REPORT_FIGURES}
        for axes, name, aggregate in ((mean_axes, "mean", np.mean), (worst_axes, "worst", np.max)):
            losses = np.array(
                [np.interp(times_s, r["times_s"], aggregate(r["site_losses"], 1)) for r in runs]
            )
            axes.plot(times_s, losses.mean(0), label=label)
            axes.fill_between(times_s, losses.min(0), losses.max(0), alpha=0.15)
            row[f"{name}_loss_last_quarter"] = losses[:, times_s >= 0.75 * end_s].mean()
        counts = np.sort([run["visit_counts"] for run in runs])
        shares = counts / counts.mean(1, keepdims=True)
        visit_axes.plot(shares.mean(0), label=label)
        row |= {
            "min_visit_share": shares.min(),
            "max_visit_share": shares.max(),
            "max_visit_gap_updates": max(run["max_visit_gap_updates"] for run in runs),
            "violation_count": sum(len(run["violations"]) for run in runs),
        }
        print(json.dumps({"label": label} | {k: round(float(v), 3) for k, v in row.items()}))
    mean_axes.set(title="Held-out loss, mean over sites", xlabel="wall time (s)", ylabel="loss")
    worst_axes.set(title="Held-out loss, worst site", xlabel="wall time (s)", ylabel="loss")
    visit_axes.set(title="Visits per site", xlabel="sites, sorted", ylabel="visits / equal share")
    mean_axes.legend()
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    figure.savefig(arguments.image, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    measure = commands.add_parser("measure")
    measure.add_argument("scenario", type=Path)
    measure.add_argument("result", type=Path)
    measure.add_argument("--policy", default="sweep")
    measure.add_argument("--label", help="the name in the plot; default: the policy")
    measure.set_defaults(run_command=measure_policy)
    plot = commands.add_parser("plot")
    plot.add_argument("image", type=Path)
    plot.add_argument("results", type=Path, nargs="+")
    plot.set_defaults(run_command=plot_policies)
    arguments = parser.parse_args()
    arguments.run_command(arguments)


if __name__ == "__main__":
    main()
