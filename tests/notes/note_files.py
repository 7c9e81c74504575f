"""Builds source files, and runs the `parallax data` commands on them."""

import base64
import csv
import io
import json
import random

import pyarrow
import pyarrow.parquet
from typer.testing import CliRunner

from parallax_walk.cli.data import data_app
from parallax_walk.config.notes_config import NotesConfig
from parallax_walk.notes.dataset import open_notes

SECRET = "SECRET-4711"


def encode_csv(notes, separator=",", encoding="utf-8"):
    output = io.StringIO()
    csv.writer(output, delimiter=separator).writerows([("id", "text"), *enumerate(notes)])
    return output.getvalue().encode(encoding)


def encode_json_lines(records):
    return "".join(json.dumps(record, ensure_ascii=False) + "\n" for record in records).encode()


def encode_parquet(values):
    output = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.table({"text": values}), output)
    return output.getvalue()


def build_document(text, content_type="text/plain", charset="utf-8", **fields):
    data = base64.b64encode(text.encode(charset)).decode()
    content = [
        {"attachment": {"contentType": "application/pdf", "url": "Binary/1"}},
        {"attachment": {"contentType": content_type, "data": data}},
    ]
    return {"resourceType": "DocumentReference", "content": content, **fields}


def run_prepare(tmp_path, name, content, *arguments, output="out"):
    """Answers the question about columns without a role, which `run_unanswered` does not."""
    return run_unanswered(
        tmp_path, name, content, "--ignore-other-columns", *arguments, output=output
    )


def run_unanswered(tmp_path, name, content, *arguments, output="out"):
    if content is not None:
        (tmp_path / name).write_bytes(content)
    report = run_data_command("prepare", tmp_path / name, "--output", tmp_path / output, *arguments)
    assert SECRET not in (tmp_path / output / "problems.jsonl").read_text()
    return report


def run_data_command(*arguments):
    result = CliRunner().invoke(data_app, [*map(str, arguments), "--json"], catch_exceptions=False)
    assert SECRET not in result.output
    report = json.loads(result.stdout)
    assert result.exit_code == (1 if report.get("error") else 0)
    return report


def run_remove(tmp_path, *arguments):
    return run_data_command("remove", tmp_path / "out", *arguments)


def read_directory_bytes(directory):
    return b"".join(path.read_bytes() for path in directory.iterdir())


def open_prepared(tmp_path, output="out"):
    return open_notes(NotesConfig(directory=str(tmp_path / output)))


def read_all_notes(tmp_path):
    dataset = open_prepared(tmp_path)
    return sorted(
        [dataset.get_training_note(index) for index in range(dataset.training_note_count)]
        + [dataset.get_held_out_note(index) for index in range(dataset.held_out_note_count)],
        key=str,
    )


def get_positions(report):
    return [problem["position"] for problem in report["first_problems"]]


def encode_rows(*rows):
    output = io.StringIO()
    csv.writer(output).writerows(rows)
    return output.getvalue().encode()


def read_units(tmp_path, output="out"):
    """Return the units of each split, each as the set of its notes."""
    dataset = open_prepared(tmp_path, output)
    with dataset.hold_snapshot():
        counts = {"training": dataset.training_unit_count, "held_out": dataset.held_out_unit_count}
        return {
            split: [
                frozenset(dataset.read_unit_notes(split, index, 1000, random.Random(0)))
                for index in range(count)
            ]
            for split, count in counts.items()
        }


def list_units(tmp_path):
    return sorted(sorted(unit) for units in read_units(tmp_path).values() for unit in units)


def read_splits(tmp_path, output="out"):
    """Return the split of each note."""
    units = read_units(tmp_path, output)
    return {note: split for split in units for unit in units[split] for note in unit}
