"""Measure the time and peak memory of `parallax data prepare`, and the cost of reading notes.

Usage: python -m benchmarks.learning.prepare_notes [--note-count 2000000] [--note-bytes 1500]
       [--patient-count 0] [--format jsonl csv parquet]
"""

import argparse
import csv
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from parallax_walk.config.notes_config import NotesConfig, SyntheticNotesConfig
from parallax_walk.notes.dataset import open_notes

READ_COUNT = 10_000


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


def measure_source(source: Path, output_directory: Path) -> dict[str, float]:
    start = time.perf_counter()
    command = [Path(sys.executable).with_name("parallax"), "data", "prepare", source]
    process = subprocess.Popen([*command, "--output", output_directory], stdout=subprocess.DEVNULL)
    _, exit_status, usage = os.wait4(process.pid, 0)
    if exit_status != 0:
        sys.exit(f"parallax data prepare failed with wait status {exit_status}")
    prepared = time.perf_counter()
    dataset = open_notes(NotesConfig(directory=str(output_directory)))
    opened = time.perf_counter()
    for position in range(READ_COUNT):
        dataset.get_training_note(position)
    return {
        "stored_note_count": dataset.training_note_count + dataset.held_out_note_count,
        "prepare_s": round(prepared - start, 1),
        "peak_memory_mb": round(usage.ru_maxrss * 1024 / 1e6),
        "store_mb": round(sum(path.stat().st_size for path in output_directory.iterdir()) / 1e6),
        "open_ms": round((opened - prepared) * 1e3, 2),
        "read_us": round((time.perf_counter() - opened) / READ_COUNT * 1e6, 1),
    }


def measure_removal(directory: Path) -> float:
    start = time.perf_counter()
    command = [Path(sys.executable).with_name("parallax"), "data", "remove", directory]
    subprocess.run([*command, "--patient", "0"], stdout=subprocess.DEVNULL, check=True)
    return round(time.perf_counter() - start, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--note-count", type=int, default=2_000_000)
    parser.add_argument("--note-bytes", type=int, default=1500)
    parser.add_argument("--patient-count", type=int, default=0, help="0: no patient column")
    parser.add_argument("--format", nargs="+", default=["jsonl", "csv", "parquet"])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        for suffix in arguments.format:
            source, output_directory = Path(directory, f"notes.{suffix}"), Path(directory, "out")
            # A child inherits its parent's peak memory, so a separate process writes the source.
            writer = multiprocessing.Process(
                target=write_source,
                args=(source, arguments.note_count, arguments.note_bytes, arguments.patient_count),
            )
            writer.start()
            writer.join()
            result = measure_source(source, output_directory)
            if arguments.patient_count:
                result["remove_s"] = measure_removal(output_directory)
            print(json.dumps({"format": suffix, **result}), flush=True)
            source.unlink()
            shutil.rmtree(output_directory)


if __name__ == "__main__":
    main()
