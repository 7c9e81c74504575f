"""The `parallax worker` fork server under strace, which then follows every worker."""

import os
import sqlite3
import threading
from pathlib import Path

from benchmarks.faults.fsyncs import traced_node
from parallax_walk.cli.app import main
from parallax_walk.training.privacy.history_files import HistoryFiles
from parallax_walk.workers import fork_server

TRACE_PATTERN = "workers-*"
# Longer than a visit of the check and its handoff.
CHARGE_DELAY_S = 1.0


def remove_budget_fsync() -> None:
    connect = HistoryFiles._connect

    def connect_without_fsync(files: HistoryFiles, timeout_s: float) -> sqlite3.Connection:
        database = connect(files, timeout_s)
        database.execute("PRAGMA synchronous = OFF")
        database.set_authorizer(
            lambda _, name, *rest: sqlite3.SQLITE_IGNORE * (name == "synchronous")
        )
        return database

    HistoryFiles._connect = connect_without_fsync


def remove_wait_for_charge() -> None:
    from parallax_walk.training.privacy.visit import PrivateTrainer

    charge_step = PrivateTrainer._charge_step

    def charge_later(trainer: PrivateTrainer, *arguments) -> float:
        threading.Timer(CHARGE_DELAY_S, charge_step, [trainer, *arguments]).start()
        return 0.0

    PrivateTrainer._charge_step = charge_later


BUGS = {
    "no_budget_fsync": remove_budget_fsync,
    "no_wait_for_charge": remove_wait_for_charge,
}


def run_traced_server() -> None:
    directory = Path(os.environ[traced_node.DIRECTORY_VARIABLE])
    directory.mkdir(exist_ok=True)
    traced_node.plant_bugs(BUGS)
    create_listener = fork_server._create_listener

    def create_traced_listener(path: Path):
        traced_node.attach_strace(directory / TRACE_PATTERN.replace("*", str(os.getpid())))
        return create_listener(path)

    fork_server._create_listener = create_traced_listener
    main()


if __name__ == "__main__":
    run_traced_server()
