"""Registers the commands of a site."""

import os
import sys

from parallax_walk.cli.access_log import show_access_log
from parallax_walk.cli.api_key import create_api_key
from parallax_walk.cli.audit import audit_ledger
from parallax_walk.cli.base_app import SITE_DISTRIBUTION, create_app, run_app
from parallax_walk.cli.bench import run_bench_command
from parallax_walk.cli.cluster import cluster_app
from parallax_walk.cli.consortium import consortium_app
from parallax_walk.cli.curve import export_curve
from parallax_walk.cli.data import data_app
from parallax_walk.cli.demo import run_demo_command
from parallax_walk.cli.doctor import diagnose_site
from parallax_walk.cli.evaluate import evaluate_version
from parallax_walk.cli.fleet import show_fleet
from parallax_walk.cli.import_adapter import import_adapter
from parallax_walk.cli.multihost import multihost_app
from parallax_walk.cli.node import start_node
from parallax_walk.cli.recover import recover_walk
from parallax_walk.cli.simulate import run_simulate_command
from parallax_walk.cli.site import site_app
from parallax_walk.cli.worker import run_worker
from parallax_walk.notes.core_dumps import disable_core_dumps

NOTE_READING_COMMANDS = {"audit", "consortium", "data", "doctor"}

app = create_app(SITE_DISTRIBUTION)
app.command("node")(start_node)
app.command("fleet")(show_fleet)
app.command("doctor")(diagnose_site)
app.command("evaluate")(evaluate_version)
app.command("audit")(audit_ledger)
app.command("recover")(recover_walk)
app.add_typer(site_app, name="site")
app.add_typer(consortium_app, name="consortium")
app.add_typer(data_app, name="data")
app.command("import")(import_adapter)
app.command("curve")(export_curve)
app.command("api-key")(create_api_key)
app.command("access-log")(show_access_log)
app.command("worker")(run_worker)
app.command("demo")(run_demo_command)
app.command("bench")(run_bench_command)
app.command("simulate")(run_simulate_command)
app.add_typer(cluster_app, name="cluster")
app.add_typer(multihost_app, name="multihost")


def main() -> None:
    # Otherwise torch compiles some CUDA kernels at run time, which fails without a C compiler.
    os.environ.setdefault("TORCH_DISABLE_NATIVE_JIT", "1")
    if NOTE_READING_COMMANDS.intersection(sys.argv[1:2]):
        disable_core_dumps()
    run_app(app)
