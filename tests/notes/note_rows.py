"""Imports rows and FHIR resources that a test spells out."""

from tests.notes.note_files import encode_json_lines, encode_rows, run_data_command, run_unanswered

HEADER = ("mrn", "note_id", "text", "state", "changed")
NO_HELD_OUT = ["--held-out-fraction=0"]
SAME, OTHER = ["--moved-notes=same-patient"], ["--moved-notes=other-patient"]
TWO_PATIENTS = [(1, 1, "a"), (1, 2, "b"), (2, 3, "c"), (2, 4, "d")]
VOID = "entered-in-error"


def prepare_rows(directory, *rows, options=(), output="out"):
    """A row has the first columns of HEADER. Rows that lack an identifier are another source."""
    rows = [(*row, *("final", "")[len(row) - 3 :]) for row in rows]
    indices = [i for i in range(5) if i > 1 or not rows or any(row[i] != "" for row in rows)]
    content = encode_rows(*([row[index] for index in indices] for row in (HEADER, *rows)))
    source = "-".join(HEADER[index] for index in indices[:-2])
    roles = (f"--source={source}", "--status-column=state", "--version-column=changed")
    return run_unanswered(directory, "a.csv", content, *roles, *options, output=output)


def store_rows(directory, *rows, **settings):
    report = prepare_rows(directory, *rows, **settings)
    assert report["error"] is None, report["error"]
    return report


def prepare_resources(directory, *resources, options=()):
    return run_unanswered(directory, "a.ndjson", encode_json_lines(resources), *options)


def link_numbers(directory, *arguments):
    return run_data_command("link", directory / "out", *arguments)
