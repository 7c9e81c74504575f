"""Measure the time and peak memory of `parallax data prepare`, and the cost of reading notes.

Usage: python -m benchmarks.learning.prepare_notes [--note-count 2000000] [--note-bytes 1500]
       [--patient-count 0] [--format jsonl csv parquet] [--night-count 0] [--night-note-count 1000]

With --night-count, the notes are a hospital's history. Its nightly exports follow, with a
withdrawal each week, and the result is compared with one clean export.
"""

import argparse
import csv
import json
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.learning.nightly_exports import ANSWERS, Hospital, hash_stored_units
from parallax_walk.cli.data_report import read_store_counts
from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.notes.dataset import open_notes

READ_COUNT = 10_000
PROGRAM = Path(sys.executable).with_name("parallax")


def write_source(path: Path, note_count: int, note_bytes: int, patient_count: int) -> None:
    dataset = open_notes(NotesConfig(synthetic=SyntheticNotesConfig(1, 1000)))
    bodies = [(dataset.get_training_note(index) * 100)[:note_bytes] for index in range(1000)]
    notes = (f"Encounter {index}\n{bodies[index % 1000]}" for index in range(note_count))
    id_column = "mrn" if patient_count else "id"
    ids = (index % (patient_count or note_count) for index in range(note_count))
    if path.suffix == ".parquet":
        import pyarrow.parquet

        texts = pyarrow.array(notes, pyarrow.large_string())
        table = pyarrow.table({id_column: list(ids), "text": texts})
        pyarrow.parquet.write_table(table, path, row_group_size=note_count)
        return
    with path.open("w", newline="") as file:
        if path.suffix == ".csv":
            writer = csv.writer(file)
            writer.writerow((id_column, "text"))
            writer.writerows(zip(ids, notes, strict=True))
        else:
            rows = zip(ids, notes, strict=True)
            file.writelines(json.dumps({id_column: key, "text": note}) + "\n" for key, note in rows)


def measure_command(*arguments: object, program: Path = PROGRAM) -> tuple[float, int]:
    """Return the seconds and the peak megabytes of `parallax data`, with its start."""
    start = time.perf_counter()
    command = [program, "data", *map(str, arguments)]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, exit_status, usage = os.wait4(process.pid, 0)
    if exit_status != 0:
        raise RuntimeError(f"{command} failed with wait status {exit_status}")
    return round(time.perf_counter() - start, 2), round(usage.ru_maxrss * 1024 / 1e6)


def measure_source(source: Path, output_directory: Path) -> dict[str, float]:
    prepare_s, peak_memory_mb = measure_command(
        "prepare", source, "--output", output_directory, "--ignore-other-columns"
    )
    prepared = time.perf_counter()
    dataset = open_notes(NotesConfig(directory=str(output_directory)))
    opened = time.perf_counter()
    for position in range(READ_COUNT):
        dataset.get_training_note(position)
    return {
        "stored_note_count": dataset.training_note_count + dataset.held_out_note_count,
        "prepare_s": prepare_s,
        "peak_memory_mb": peak_memory_mb,
        "store_mb": round(sum(path.stat().st_size for path in output_directory.iterdir()) / 1e6),
        "open_ms": round((opened - prepared) * 1e3, 2),
        "read_us": round((time.perf_counter() - opened) / READ_COUNT * 1e6, 1),
    }


def summarize_runs(runs: list[tuple[float, int]]) -> dict[str, float]:
    seconds, megabytes = zip(*runs, strict=True)
    return {"median_s": statistics.median(seconds), "max_s": max(seconds), "max_mb": max(megabytes)}


def measure_nights(directory: Path, arguments: argparse.Namespace) -> dict[str, object]:
    source, notes, clean = directory / "a.csv", directory / "site/notes", directory / "clean/notes"
    # A child inherits its parent's peak memory, so a small process starts the commands.
    with multiprocessing.Pool(1) as launcher:
        hospital = Hospital(seed=1, note_bytes=arguments.note_bytes)
        hospital.write_history(source, arguments.note_count)
        history = launcher.apply(measure_command, ("prepare", source, "--output", notes, *ANSWERS))
        print(json.dumps({"history": summarize_runs([history])}), flush=True)
        nights, removals = [], []
        for night in range(arguments.night_count):
            hospital.write_night(source, arguments.night_note_count)
            # This hospital misfiles no note.
            command = ("prepare", source, "--output", notes, "--moved-notes=same-patient")
            nights.append(launcher.apply(measure_command, command))
            if night % 7 == 0:
                request = ("remove", notes, "--patient", hospital.withdraw_patient())
                removals.append(launcher.apply(measure_command, request))
        runs = {"first_nights": nights[:30], "last_nights": nights[-30:], "nights": nights}
        runs["removals"] = removals
        print(json.dumps({name: summarize_runs(runs[name]) for name in runs}), flush=True)
        hospital.write_clean_export(source)
        launcher.apply(measure_command, ("prepare", source, "--output", clean, *ANSWERS))
    return {
        "equals_clean_export": hash_stored_units(notes) == hash_stored_units(clean),
        "counts": read_store_counts(notes),
        "clean_counts": read_store_counts(clean),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--note-count", type=int, default=2_000_000)
    parser.add_argument("--note-bytes", type=int, default=1500)
    parser.add_argument("--patient-count", type=int, default=0, help="0: no patient column")
    parser.add_argument("--format", nargs="+", default=["jsonl", "csv", "parquet"])
    parser.add_argument("--night-count", type=int, default=0)
    parser.add_argument("--night-note-count", type=int, default=1000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.night_count:
            print(json.dumps(measure_nights(Path(directory), arguments)))
            return
        for suffix in arguments.format:
            source, output_directory = (
                Path(directory, f"notes.{suffix}"),
                Path(directory, "site/notes"),
            )
            # A child inherits its parent's peak memory, so a separate process writes the source.
            writer = multiprocessing.Process(
                target=write_source,
                args=(source, arguments.note_count, arguments.note_bytes, arguments.patient_count),
            )
            writer.start()
            writer.join()
            result = measure_source(source, output_directory)
            if arguments.patient_count:
                request = ("remove", output_directory, "--patient", 0)
                result["remove_s"], result["remove_mb"] = measure_command(*request)
            print(json.dumps({"format": suffix, **result}), flush=True)
            source.unlink()
            shutil.rmtree(output_directory.parent)


if __name__ == "__main__":
    main()
