"""Writes a notes directory with release 0.3.0. Run it with that release on PYTHONPATH:

    python write_notes_fixture.py OUTPUT.tar.xz

`expected.json` holds the units that the release itself reads from the result.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from parallax_walk.notes.store import NoteStore

ROWS = [f"MRN-{index % 40},N-{index},<note {index}>" for index in range(200)]
SOURCES = {
    # Linking these notes to their patients withholds some.
    "unlinked.csv": ["text", *(f"<note {index}>" for index in range(100)), "<no patient>"],
    "export.csv": ["mrn,note_id,text", *ROWS, "eAbC3,N-a,<upper>", "eaBc3,N-b,<lower>"],
    "amendment.csv": ["mrn,note_id,text", "MRN-1,N-1,<amended>"],
    # Another system's note with the identifier of a stored one.
    "letters.csv": ["mrn,note_id,text", "L-1,L-1,<letter 1>"],
    "radiology.csv": ["mrn,note_id,text", "L-2,L-1,<letter 2>"],
}


def run_data_command(directory, *arguments):
    command = [sys.executable, "-m", "parallax_walk", "data", *arguments]
    subprocess.run(command, cwd=directory, check=True)


def write_fixture(output_file):
    with tempfile.TemporaryDirectory() as name, tarfile.open(output_file, "w:xz") as archive:
        directory = Path(name)
        for source, lines in SOURCES.items():
            (directory / source).write_text("\n".join(lines))
            run_data_command(directory, "prepare", source, "--output", "out")
            if source == "export.csv":
                run_data_command(directory, "remove", "out", "--patient=MRN-7", "--note-id=N-8")
        store = NoteStore(directory / "out")
        expected = {
            split: [
                [store.read_note(split, index) for index in store.get_note_indices(split, unit)]
                for unit in range(store.count_units(split))
            ]
            for split in ("training", "held_out")
        }
        store.close()
        (directory / "expected.json").write_text(json.dumps(expected))
        for path in sorted(directory.iterdir()):
            archive.add(path, path.name)


if __name__ == "__main__":
    write_fixture(sys.argv[1])
