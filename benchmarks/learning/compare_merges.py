"""Import seeded random feeds with several checkouts, and compare them with the source's truth.

Usage: python -m benchmarks.learning.compare_merges PYTHON... [--first-seed 0] [--seed-count 500]
       [--random-answers] [--example-count 2]

Each PYTHON is the interpreter of a checkout. The last one is compared with each other one, by the
first export of a feed at which their questions or texts differ. Without --random-answers, every
question gets its true answer, and the first wrong text of each feed is counted.
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.notes.feed_model import Feed, generate_feed
from tests.notes.feed_runs import FeedStore, Outcome, Verdict, import_feed

# The outcomes of each seed's exports.
Results = dict[int, list[Outcome]]


def print_outcomes(seeds: range, has_random_answers: bool) -> None:
    for seed in seeds:
        with tempfile.TemporaryDirectory() as directory:
            os.environ["XDG_STATE_HOME"] = os.environ["PARALLAX_SHARED_STATE_DIRECTORY"] = directory
            (site := Path(directory, "site")).mkdir()
            feed, answer_seed = generate_feed(seed), seed if has_random_answers else None
            outcomes = import_feed(FeedStore(site, feed.version_type), feed, answer_seed)
        print(json.dumps([seed, outcomes]))


def collect_results(programs: list[str], seeds: range, has_random_answers: bool) -> list[Results]:
    options = [f"--first-seed={seeds.start}", f"--seed-count={len(seeds)}"]
    options += ["--random-answers"] * has_random_answers

    def run_program(program: str) -> Results:
        output = subprocess.check_output([program, "-m", __spec__.name, *options])
        lines = map(json.loads, output.splitlines())
        return {seed: [Outcome(tuple(a), *b) for a, *b in rows] for seed, rows in lines}

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return list(executor.map(run_program, programs))


def describe_feed(feed: Feed) -> str:
    return f"{'faulty ' * feed.has_faulty_versions}{feed.version_type}"


def print_totals(name: str, results: Results) -> None:
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for seed, outcomes in results.items():
        verdicts = (item.verdict for item in outcomes if item.verdict != Verdict.CORRECT)
        counter = counts[describe_feed(generate_feed(seed))]
        counter[str(next(verdicts, Verdict.CORRECT))] += 1
        counter["questions"] += sum(len(item.answers) for item in outcomes)
    print(name)
    for versions, counter in sorted(counts.items()):
        print(f"  versions {versions}: {dict(sorted(counter.items()))}")


def print_example(seed: int, export_count: int, *results: Results) -> None:
    feed = generate_feed(seed)
    suffix = ", omitted rows return" * feed.repeats_omitted_rows
    print(f"    seed {seed}, versions {describe_feed(feed)}, {feed.export_type}{suffix}")
    for index, export in enumerate(feed.exports[:export_count]):
        rows = [f"{'-' * row.is_retraction}{row.text}@{row.version[:13]}" for row in export.rows]
        outcomes = (result[seed][index] for result in results)
        summaries = dict.fromkeys(" ".join([*item.answers, str(item.text)]) for item in outcomes)
        rows[:0] = ["(new directory)"] * export.replaces_directory + ["(new number)"] * (
            export.patient_id > 1
        )
        print(f"      {' '.join(rows)} = {export.text}: {' | '.join(summaries)}")


def print_differences(old: Results, new: Results, example_count: int) -> None:
    groups = defaultdict(list)
    for seed in new:
        for index, pair in enumerate(zip(old[seed], new[seed], strict=True)):
            if pair[0] != pair[1]:
                name = " -> ".join(f"{x.verdict}, {len(x.answers)} question(s)" for x in pair)
                row_count = sum(len(x.rows) for x in generate_feed(seed).exports[: index + 1])
                groups[name].append((row_count, seed, index + 1))
                break
    for name, cases in sorted(groups.items()):
        print(f"  {len(cases)} x {name}")
        for _, seed, export_count in sorted(cases)[:example_count]:
            print_example(seed, export_count, old, new)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", help="without one, print this checkout's outcomes")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=500)
    parser.add_argument("--random-answers", action="store_true")
    parser.add_argument("--example-count", type=int, default=2)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    if not arguments.programs:
        print_outcomes(seeds, arguments.random_answers)
        return
    results = collect_results(arguments.programs, seeds, arguments.random_answers)
    for program, result in zip(arguments.programs, results, strict=True):
        if not arguments.random_answers:
            print_totals(program, result)
    for program, result in zip(arguments.programs[:-1], results, strict=False):
        print(f"{program} -> {arguments.programs[-1]}")
        print_differences(result, results[-1], arguments.example_count)


if __name__ == "__main__":
    main()
