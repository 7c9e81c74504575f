"""Mutates consensus with mutmut, and prints each mutant that the tests do not notice.

Usage: python -m benchmarks.faults.mutate {protocol,engine} [--jobs 4] [--mutants '*voting*']

`make mutate` installs mutmut and runs both. The protocol faces tests/protocol alone, so that no
rule depends on a lucky schedule. The engine faces its own tests and the quickest scripted
simulations. journal/mutation-testing.md explains the survivors.

mutmut neither deletes checks nor enters properties, so this adds both, in a copy of the source.
"""

import argparse
import os
import re
import shutil
import sys
from collections import Counter
from pathlib import Path

import libcst as cst
from mutmut import __main__ as mutmut_commands
from mutmut.configuration import reset_config
from mutmut.mutation.diff_apply import get_diff_for_mutant
from mutmut.mutation.mutators import mutation_operators
from mutmut.stats import status_by_exit_code

LATE_RESTORE_TEST = "test_chosen_update_survives_the_late_restore_of_its_voters_and_its_receiver"
TARGETS = {
    "protocol": ("protocol", ["tests/protocol"]),
    "engine": (
        "engine/consensus",
        [
            "tests/engine/test_durable_writes.py",
            "tests/engine/test_fork_alarm.py",
            "tests/engine/test_hung_disks.py",
            "tests/engine/test_lost_acceptors.py::" + LATE_RESTORE_TEST,
            "tests/engine/test_pause_reasons.py",
            "tests/engine/test_recovery_plans.py",
            "tests/simulator/test_permanent_losses.py",
            "tests/simulator/test_reads_across_recovery.py",
        ],
    ),
}
CONFIGURATION = """
[tool.mutmut]
source_paths = ["src"]
only_mutate = ["src/parallax_walk/{package}/*"]
pytest_add_cli_args_test_selection = {test_paths}
disable_mutation_types = ["string"]
timeout_multiplier = 4.0
use_git_change_detection = false
"""
PROPERTY_PATTERN = r"    @property\n    def (\w+)\("
PROPERTY_AS_METHOD = r"    \1 = property(lambda self: self.get_\1_value())\n\n    def get_\1_value("
OPPOSITE_FUNCTIONS = {"min": "max", "max": "min", "any": "all", "all": "any"}


def drop_operand(node):
    for operand in (node.left, node.right):
        yield operand.with_changes(lpar=[cst.LeftParen()], rpar=[cst.RightParen()])


def fix_condition(node):
    """The condition is still evaluated, because it may assign a name."""
    test = node.test.with_changes(lpar=[cst.LeftParen()], rpar=[cst.RightParen()])
    for operator, constant in ((cst.And(), "False"), (cst.Or(), "True")):
        yield node.with_changes(test=cst.BooleanOperation(test, operator, cst.Name(constant)))


def drop_statement(node):
    statement = node.body[0]
    is_call = isinstance(statement, cst.Expr) and isinstance(statement.value, cst.Call)
    if is_call or isinstance(statement, cst.Assign | cst.AugAssign):
        yield node.with_changes(body=[cst.Pass()])


def swap_function(node):
    if isinstance(node.func, cst.Name) and node.func.value in OPPOSITE_FUNCTIONS:
        yield node.with_changes(func=cst.Name(OPPOSITE_FUNCTIONS[node.func.value]))


def copy_project(directory, package, test_paths):
    shutil.rmtree(directory, ignore_errors=True)
    for name in ("src", "tests"):
        shutil.copytree(name, directory / name, ignore=shutil.ignore_patterns("__pycache__"))
    configuration = CONFIGURATION.format(package=package, test_paths=test_paths)
    (directory / "pyproject.toml").write_text(Path("pyproject.toml").read_text() + configuration)
    for path in (directory / "src/parallax_walk" / package).glob("*.py"):
        path.write_text(re.sub(PROPERTY_PATTERN, PROPERTY_AS_METHOD, path.read_text()))


def print_survivors(pattern):
    counts = Counter()
    for data, name, exit_code in mutmut_commands.collect_source_file_mutation_data(
        mutant_names=[pattern]
    )[0]:
        counts[status := status_by_exit_code[exit_code]] += 1
        if status in ("survived", "no tests"):
            print(f"@ {name.removeprefix('parallax_walk.')}: {status}")
            for line in get_diff_for_mutant(name, path=data.path).splitlines()[2:]:
                if line.startswith(("-", "+")):
                    print(line[0], line[1:].strip())
    print(dict(counts))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", choices=TARGETS)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--mutants", default="*", help="a pattern for the names of the mutants")
    arguments = parser.parse_args()
    directory = Path("output/mutation", arguments.target).resolve()
    copy_project(directory, *TARGETS[arguments.target])
    # The tests must import the mutated copy.
    sys.path.remove(os.getcwd())
    os.chdir(directory)
    reset_config()
    mutation_operators.extend(
        [
            (cst.BooleanOperation, "operator", drop_operand),
            (cst.If, "if_expression", fix_condition),
            (cst.CompIf, "if_expression", fix_condition),
            (cst.SimpleStatementLine, "assignment", drop_statement),
            (cst.Call, "name", swap_function),
        ]
    )
    command = ["run", "--max-children", str(arguments.jobs), arguments.mutants]
    mutmut_commands.cli(command, standalone_mode=False)
    print_survivors(arguments.mutants)


if __name__ == "__main__":
    main()
