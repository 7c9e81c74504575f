"""Time a first import, a nightly one and a repeated full export with several `parallax` programs.

Usage: python -m benchmarks.learning.compare_importers PROGRAM... [--note-count 200000]
       [--format csv ndjson] [--run-count 3]

The programs run alternately. Each note has an identifier, a time of its own and a random patient.
"""

import argparse
import base64
import csv
import json
import os
import random
import shutil
import tempfile
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from benchmarks.learning.nightly_exports import hash_stored_units
from benchmarks.learning.prepare_notes import measure_command

HEADER = ("note_id", "mrn", "status", "updated", "text")
NOTE_BYTES, NOTES_PER_PATIENT = 1500, 10


def generate_rows(note_count: int, is_night: bool) -> Iterator[tuple[str, ...]]:
    """A night has 1% of the notes: 88% new ones, 10% amendments and 2% retractions."""
    generator = random.Random(is_night)
    words = ["".join(generator.choices("etaoinshrdlu", k=2 + index % 8)) for index in range(5000)]
    corpus = " ".join(generator.choices([*words, *[",", '"x"', ".\n"] * 100], k=100_000))
    start, row_count = datetime(2026 + is_night, 1, 1, tzinfo=UTC), note_count // 100
    first_index = note_count - row_count * 12 // 100
    for index in range(first_index, first_index + row_count) if is_night else range(note_count):
        offset = generator.randrange(len(corpus) - NOTE_BYTES)
        patient = hash((index, 1)) % (note_count // NOTES_PER_PATIENT)
        is_retracted = is_night and index < note_count and index % 6 == 0
        yield (
            str(10_000_000 + index),
            f"M{patient}",
            "entered-in-error" if is_retracted else "current",
            (start + timedelta(seconds=7 * index)).isoformat(),
            f"Note {index} {corpus[offset : offset + NOTE_BYTES - 13]}.",
        )


def write_export(path: Path, rows: Iterator[tuple[str, ...]]) -> None:
    with path.open("w", newline="") as file:
        if path.suffix == ".csv":
            csv.writer(file).writerow(HEADER)
            csv.writer(file).writerows(rows)
            return
        for note_id, patient_id, status, updated, text in rows:
            data = base64.b64encode(text.encode()).decode()
            document = {
                "resourceType": "DocumentReference",
                "id": note_id,
                "meta": {"lastUpdated": updated},
                "status": status,
                "subject": {"reference": f"Patient/{patient_id}"},
                "content": [{"attachment": {"contentType": "text/plain", "data": data}}],
            }
            file.write(json.dumps(document) + "\n")


def measure_program(program: Path, history: Path, night: Path, notes: Path) -> dict[str, object]:
    """Return the seconds and megabytes of each import, and a checksum of the stored units."""
    options = ("--output", notes, "--status-column=status", "--version-column=updated")
    result: dict[str, object] = {
        name: measure_command("prepare", path, *options, program=program)
        for name, path in (("first", history), ("night", night), ("repeated", history))
    }
    result["units_checksum"] = f"{sum(value**2 for value in hash_stored_units(notes)) % 2**32:x}"
    result["store_mb"] = round((notes / "notes.sqlite").stat().st_size / 1e6)
    shutil.rmtree(notes.parent)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path)
    parser.add_argument("--note-count", type=int, default=200_000)
    parser.add_argument("--format", nargs="+", default=["csv", "ndjson"])
    parser.add_argument("--run-count", type=int, default=3)
    arguments = parser.parse_args()
    for suffix in arguments.format:
        with tempfile.TemporaryDirectory() as directory:
            os.environ["XDG_STATE_HOME"] = directory
            history, night = (Path(directory, f"{name}.{suffix}") for name in ("history", "night"))
            for path in (history, night):
                write_export(path, generate_rows(arguments.note_count, path == night))
            for program in arguments.programs * arguments.run_count:
                result = measure_program(program, history, night, Path(directory, "site/notes"))
                print(json.dumps({"format": suffix, "program": str(program), **result}), flush=True)


if __name__ == "__main__":
    main()
