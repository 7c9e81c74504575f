"""Fine-tunes a Hugging Face model on a local cluster of real nodes, each with its own worker.

Privacy is off. Prints the sites' held-out loss by round, the time of an optimizer step and the
handoff overhead.

    python -m benchmarks.learning.pretrained_cluster --model distilbert/distilgpt2 --device cuda
"""

import argparse
import asyncio
import json
import statistics
import tempfile
from itertools import pairwise
from pathlib import Path

from msgspec.structs import replace

from parallax_walk.admin.bootstrap import create_local_consortium
from parallax_walk.config.manifest import Link, Site, WalkSettings
from parallax_walk.config.model import TrainingSettings
from parallax_walk.config.privacy import PrivacySettings
from parallax_walk.config.worker_config import WorkerConfig
from parallax_walk.model.spec import create_model_spec
from parallax_walk.testbed.checks.ledger import merge_ledgers
from parallax_walk.testbed.cluster.local import ClusterOptions, LocalCluster
from parallax_walk.testbed.scenario import create_scenario

TIMEOUT_S = 3600


def create_cluster(directory, site_count, model, settings, worker, **walk_settings):
    scenario = create_scenario(site_count)
    indexes = {site.id: index for index, site in enumerate(scenario.sites)}
    create_local_consortium(
        directory,
        [Site(site.id, site.region, (), "127.0.0.1:1") for site in scenario.sites],
        [Link(indexes[link.a], indexes[link.b], rtt_ms=0.1) for link in scenario.links],
        model,
        settings,
        WalkSettings(start_site_count=site_count, **walk_settings),
    )
    options = ClusterOptions(
        is_enrolled=True, edit_config=lambda node: replace(node, worker=worker)
    )
    return LocalCluster(scenario, directory, options)


async def run_cluster(directory, model, arguments):
    settings = TrainingSettings(
        steps_per_visit=arguments.steps,
        batch_size=arguments.rows,
        sequence_length=arguments.tokens,
        privacy=PrivacySettings(enabled=False),
    )
    worker = WorkerConfig(device=arguments.device, thread_count=arguments.threads)
    last_step = arguments.rounds * arguments.sites
    async with create_cluster(directory, arguments.sites, model, settings, worker) as cluster:
        await cluster.wait_for_event("saved", lambda event: event["step"] >= last_step, TIMEOUT_S)
    ledger = merge_ledgers(map(cluster.get_state_directory, cluster.site_ids))
    return [row.record for row in ledger.rows if row.record.visit], cluster.events


def create_report(records, events, parameter_count, site_count):
    # The first round includes the start of each worker, and has no held-out losses yet.
    records = records[site_count:]
    saves = sorted((e for e in events if e["event"] == "saved"), key=lambda e: e["step"])
    overheads_s = [b["time"] - a["time"] - b["train_s"] for a, b in pairwise(saves[site_count:])]
    losses = [r.visit.held_out_loss for r in records if r.visit.held_out_loss is not None]
    return {
        "parameters": parameter_count,
        "epochs": records[-1].epoch + 1,
        "step_ms_p50": 1e3
        * statistics.median(r.visit.train_s / r.visit.step_count for r in records),
        "overhead_ms_p50": 1e3 * statistics.median(overheads_s),
        "bits_per_parameter": statistics.mean(8 * r.diff_size / parameter_count for r in records),
        "held_out_loss_by_round": [
            round(statistics.mean(losses[start : start + site_count]), 3)
            for start in range(0, len(losses) - site_count + 1, site_count)
        ],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--device", default="cpu")
    counts = {
        "rank": 8,
        "sites": 8,
        "rounds": 8,
        "steps": 4,
        "rows": 4,
        "tokens": 256,
        "threads": 2,
    }
    for name, default in counts.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    model = create_model_spec(arguments.model, arguments.rank, dtype=arguments.dtype)
    with tempfile.TemporaryDirectory() as directory:
        records, events = asyncio.run(run_cluster(Path(directory), model, arguments))
    print(json.dumps(create_report(records, events, model.parameter_count, arguments.sites)))


if __name__ == "__main__":
    main()
