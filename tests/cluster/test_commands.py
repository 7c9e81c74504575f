"""`parallax cluster`, `demo` and `multihost`, run as a user runs them."""

import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

PARALLAX = str(Path(sys.executable).with_name("parallax"))


def run_command(*arguments):
    return subprocess.run([PARALLAX, *map(str, arguments)], capture_output=True, text=True)


def wait_for_exit(processes, timeout_s=60):
    def is_running(process):
        with suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        return False

    deadline = time.monotonic() + timeout_s
    while survivors := list(filter(is_running, processes)):
        assert time.monotonic() < deadline, f"stray processes: {survivors}"
        time.sleep(0.05)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_survives_the_harness(signal_number, tmp_path):
    command = [PARALLAX, "cluster", "up", "-n", "3", "--api-port=0", f"--directory={tmp_path}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as harness:
        try:
            assert b"s000" in harness.stdout.readline()
            # The launcher, the fork server, three nodes and at least one worker.
            while len(descendants := psutil.Process(harness.pid).children(recursive=True)) < 6:
                time.sleep(0.05)
            descendants[-1].suspend()
        finally:
            os.killpg(harness.pid, signal_number)
    wait_for_exit(descendants)


def test_detached_cluster_stops_and_resumes(tmp_path):
    steps = []
    for _ in range(2):
        arguments = "--json", "--api-port=0", "--directory", tmp_path
        result = run_command("cluster", "up", "--detach", "--nodes=3", *arguments)
        assert result.returncode == 0, result.stdout
        info = json.loads(result.stdout)
        processes = psutil.Process(info["pid"]).children(recursive=True)
        try:
            assert "already running" in run_command("cluster", "up", *arguments).stdout
            while '"saved"' not in (events := (tmp_path / "events.jsonl").read_text()):
                time.sleep(0.1)
        finally:
            assert run_command("cluster", "down", "--directory", tmp_path).returncode == 0
        wait_for_exit(processes, timeout_s=0)
        steps.append([json.loads(e)["step"] for e in events.splitlines() if '"saved"' in e])
        (tmp_path / "events.jsonl").unlink()
    assert min(steps[1]) > max(steps[0])
    assert "no cluster" in run_command("cluster", "down", "--directory", tmp_path).stderr


def test_paused_cluster_starts(tmp_path):
    arguments = "cluster", "up", "-d", "-n", 3, "--json", "--api-port=0", "--directory", tmp_path
    try:
        url = json.loads(run_command(*arguments).stdout)["api_urls"]["s000"]
        for command in (["pause"], ["push", "--url", url]):
            run_command("consortium", *command, "--authority", tmp_path / "authority")
        run_command("cluster", "down", "--directory", tmp_path)
        assert "pause" in json.loads(run_command(*arguments).stdout)["pause_reason"]
    finally:
        run_command("cluster", "down", "--directory", tmp_path)


def test_demo_regenerates_and_passes_its_audit():
    result = run_command("demo", "--nodes=8", "--duration-s=4")
    assert result.returncode == 0, result.stdout + result.stderr
    for expected in ("step 0 completes", "regenerated the token", "After training", "Audit passed"):
        assert expected in result.stdout
