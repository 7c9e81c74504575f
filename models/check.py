"""Checks a Promela model exhaustively with Spin, at the size given on the command line."""

import argparse
import json
import re
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple


class TokenProtocolSize(NamedTuple):
    committee_size: int = 3
    quorum_size: int = 2
    handoff_count: int = 2
    ballot_count: int = 1
    term_count: int = 1
    has_reader: int = 0


class RestoresSize(NamedTuple):
    committee_size: int = 3
    quorum_size: int = 2
    ballot_count: int = 1
    has_hidden_restores: int = 1
    has_recovery: int = 0


class WitnessesSize(NamedTuple):
    member_count: int = 3
    witness_count: int = 2
    answer_count: int = 2
    record_count: int = 3
    ballot_count: int = 1
    wipe_count: int = 0
    rollback_count: int = 0
    change_count: int = 0
    changed_count: int = 1
    quorum_size: int = 0
    counts_rejoined: int = 0


class DiffLogSize(NamedTuple):
    committee_size: int = 3
    quorum_size: int = 2
    record_count: int = 2


class DiffBackupsSize(NamedTuple):
    site_count: int = 2
    record_count: int = 2
    loss_count: int = 1
    replacement_count: int = 0
    requires_snapshots: int = 0


class VersionsSize(NamedTuple):
    step_count: int = 8
    checkpoint_count: int = 2
    order_count: int = 2


ModelSize = (
    TokenProtocolSize | RestoresSize | WitnessesSize | DiffLogSize | DiffBackupsSize | VersionsSize
)
# The header of each model describes its parameters.
MODEL_NAMES = {
    TokenProtocolSize: "token_protocol",
    RestoresSize: "restores",
    WitnessesSize: "witnesses",
    DiffLogSize: "diff_log",
    DiffBackupsSize: "diff_backups",
    VersionsSize: "versions",
}


class CheckResult(NamedTuple):
    """`violation` is the failed assertion, or None after a complete search."""

    violation: str | None
    state_count: int
    search_s: float


def read_model(size: ModelSize) -> str:
    return Path(__file__).with_name(f"{MODEL_NAMES[type(size)]}.pml").read_text()


def check_model(source: str, size: ModelSize, memory_limit_mb: int = 2048) -> CheckResult:
    """Raise RuntimeError if the search ends early for any cause but a failed assertion."""
    definitions = [f"-D{name.upper()}={value}" for name, value in size._asdict().items()]
    # The hash table gets about an eighth of the memory.
    table_bits = (memory_limit_mb * 2**14).bit_length() - 1
    commands = [
        ["spin", *definitions, "-a", "model.pml"],
        ["cc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={memory_limit_mb}", "pan.c"],
        ["./a.out", "-n", "-m100000", f"-w{table_bits}"],
    ]
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "model.pml").write_text(source)
        for command in commands:
            process = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            if process.returncode:
                raise RuntimeError(f"{command[0]} failed: {process.stdout}{process.stderr}")
    output = process.stdout
    violation = re.search(r"assertion violated (.*) \(at depth", output)
    is_complete = "errors: 0" in output and not re.search("not completed|too small", output)
    statistics = re.search(r"(\S+) states, stored.*elapsed time (\S+) seconds", output, re.DOTALL)
    if statistics is None or not (violation or is_complete):
        raise RuntimeError(f"the search is incomplete: {output}")
    return CheckResult(
        violation[1] if violation else None, int(float(statistics[1])), float(statistics[2])
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-limit-mb", type=int, default=2048)
    subparsers = parser.add_subparsers(required=True)
    for size_type, model_name in MODEL_NAMES.items():
        subparser = subparsers.add_parser(model_name)
        subparser.set_defaults(size_type=size_type)
        for name, default in size_type()._asdict().items():
            subparser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    arguments = vars(parser.parse_args())
    memory_limit_mb, size_type = arguments.pop("memory_limit_mb"), arguments.pop("size_type")
    size = size_type(**arguments)
    result = check_model(read_model(size), size, memory_limit_mb)
    print(json.dumps({"model": MODEL_NAMES[size_type]} | arguments | result._asdict()))
    raise SystemExit(result.violation is not None)


if __name__ == "__main__":
    main()
