import gzip
import io
import itertools
import json
import signal
import sqlite3
import subprocess
import sys

import pyarrow
import pyarrow.parquet
import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes.readers import json_document
from parallax_walk.notes.readers.rows import MAX_NOTE_CHARACTERS
from tests.notes.note_files import (
    SECRET,
    build_document,
    encode_csv,
    encode_json_lines,
    encode_parquet,
    get_positions,
    open_prepared,
    read_all_notes,
    run_prepare,
    run_unanswered,
)

NOTES = [
    'Pain, "sharp"; 3|10\n\nsecond\tline',
    "Fièvre 39 °C \u2028 stable",
    "long " * 50_000 + ".",
]


SOURCES = {
    "comma.csv": encode_csv(NOTES),
    "semicolon.CSV": encode_csv(NOTES, separator=";", encoding="utf-8-sig"),
    "tab.tsv": encode_csv(NOTES, separator="\t"),
    "pipe.csv": encode_csv([note.replace("\n", "\r\n") for note in NOTES], "|"),
    "title.csv": b"sep=,\nExport of notes\n\n"
    + encode_csv(NOTES).replace(b"text", b" Text ")
    + b",\n",
    "plain.jsonl": encode_json_lines({"text": note} for note in NOTES),
    "lines.json": encode_json_lines({"text": note} for note in NOTES),
    "array.json": json.dumps([{"text": note} for note in NOTES]).encode("utf-8-sig"),
    "indented.json": json.dumps(list(map(build_document, NOTES)), indent=2).encode() + b"\r\n",
    "fhir.ndjson": encode_json_lines(build_document(note) for note in NOTES),
    "utf16.ndjson": encode_json_lines(
        build_document(note, "text/plain; charset=UTF-16", "utf-16") for note in NOTES
    ),
    "plain.parquet": encode_parquet(NOTES),
    "dictionary.parquet": encode_parquet(pyarrow.array(NOTES).dictionary_encode()),
}


@pytest.mark.parametrize("is_gzipped", [False, True])
@pytest.mark.parametrize("name", SOURCES)
def test_every_format_gives_the_same_notes(tmp_path, name, is_gzipped):
    content = gzip.compress(SOURCES[name]) if is_gzipped else SOURCES[name]
    report = run_prepare(tmp_path, name + ".gz" * is_gzipped, content)
    assert report["first_problems"] == []
    assert read_all_notes(tmp_path) == sorted(NOTES)


def test_directory_is_read_recursively_without_hidden_files_or_the_output(tmp_path):
    (tmp_path / "ward").mkdir()
    (tmp_path / ".DS_Store").write_bytes(b"\0")
    (tmp_path / "a.txt").write_text(NOTES[0], encoding="utf-8-sig", newline="\r\n")
    (tmp_path / "ward/b.txt.gz").write_bytes(gzip.compress(NOTES[1].encode()))
    assert run_prepare(tmp_path, ".", None)["first_problems"] == []
    assert read_all_notes(tmp_path) == sorted(NOTES[:2])


def test_options_select_the_format_column_separator_and_encoding(tmp_path):
    content = encode_csv(NOTES, separator="^", encoding="utf-8").replace(b"text", b"body").decode()
    options = ["--format=csv", "--text-column=body", "--separator=^", "--encoding=utf-16"]
    run_prepare(tmp_path, "export.dat", content.encode("utf-16"), *options)
    assert read_all_notes(tmp_path) == sorted(NOTES)


def test_single_column_keeps_unquoted_separators(tmp_path):
    run_prepare(
        tmp_path, "a.csv", b'text\ncough, fever; rash\n"two\nlines"\n', "--quoting=standard"
    )
    assert read_all_notes(tmp_path) == ["cough, fever; rash", "two\nlines"]


def test_bad_csv_rows_are_reported_by_position(tmp_path):
    content = f'id,text\n1,{SECRET},x\n2,\n3,{SECRET} é\n4,valid\n5,"{SECRET}\n6,last\n'
    report = run_prepare(tmp_path, "a.csv", content.encode("cp1252"), "--skip-bad-rows")
    assert get_positions(report) == ["line 2", "line 3", "line 4", "lines 6-7"]
    assert read_all_notes(tmp_path) == []
    balanced = content.partition("5,")[0].encode("cp1252")
    assert "--skip-bad-rows" in run_prepare(tmp_path, "a.csv", balanced)["error"]
    report = run_prepare(tmp_path, "a.csv", balanced, "--skip-bad-rows")
    assert get_positions(report) == ["line 2", "line 3", "line 4"]
    assert read_all_notes(tmp_path) == ["valid"]


def test_bad_json_rows_are_reported_by_position(tmp_path):
    records = [
        {SECRET: SECRET},
        {"text": [SECRET]},
        [SECRET],
        {"resourceType": SECRET},
        {"resourceType": "DocumentReference", "content": SECRET},
        build_document(SECRET, docStatus="preliminary"),
        build_document(SECRET, "application/pdf"),
        build_document(SECRET, f"text/plain; charset={SECRET}"),
    ]
    content = encode_json_lines(records) + b"[" * 100_000 + b'\n{"text": "valid"}\n'
    assert "--skip-bad-rows" in run_prepare(tmp_path, "a.jsonl", content)["error"]
    report = run_prepare(tmp_path, "a.jsonl", content, "--skip-bad-rows")
    assert get_positions(report) == [f"line {number}" for number in range(1, 10)]
    assert read_all_notes(tmp_path) == ["valid"]


@pytest.mark.parametrize("chunk_size", [1, 2, 7, 4096])
def test_json_array_is_independent_of_chunk_boundaries(tmp_path, monkeypatch, chunk_size):
    monkeypatch.setattr(json_document, "CHUNK_CHARACTERS", chunk_size)
    items = [{"text": 'a], {"b'}, 12345.678, SECRET, {"resourceType": "Bundle"}, {"text": "c"}]
    report = run_prepare(tmp_path, "a.json", json.dumps(items, indent=3).encode())
    assert report["error"] is None
    assert get_positions(report) == ["item 2", "item 3", "item 4"]
    assert "no entry" in report["first_problems"][-1]["reason"]
    assert read_all_notes(tmp_path) == ['a], {"b', "c"]


def test_json_array_is_read_incrementally(monkeypatch):
    monkeypatch.setattr(json_document, "CHUNK_CHARACTERS", 100)
    stream = io.StringIO('{"text": "note"},' * 1000 + "{}]")
    offsets = [stream.tell() for _ in json_document.read_array_items(stream, "")]
    assert len(offsets) == 1001
    assert max(later - earlier for earlier, later in itertools.pairwise([0, *offsets])) <= 100


def test_indented_json_object_is_one_note(tmp_path):
    run_prepare(tmp_path, "a.json", json.dumps(build_document(NOTES[0]), indent=2).encode())
    assert read_all_notes(tmp_path) == [NOTES[0]]


def test_problems_file_lists_every_bad_row(tmp_path):
    report = run_prepare(tmp_path, "a.parquet", encode_parquet(["valid"] + [None] * 100))
    lines = (tmp_path / "out/problems.jsonl").read_text().splitlines()
    assert report["bad_row_count"] == len(lines) == 100
    assert json.loads(lines[-1])["position"] == "row 101"


UNREADABLE_SOURCES = {
    "headerless.csv": (f"1,{SECRET}\n".encode(), "--text-column"),
    "ambiguous.csv": (f"text,text\n{SECRET},b\n".encode(), "found 2"),
    "truncated.csv.gz": (gzip.compress(encode_csv(NOTES))[:-20], "gzip"),
    "plain.jsonl.gz": (SECRET.encode(), "gzip"),
    "corrupt.parquet": (SECRET.encode(), "Parquet"),
    "numbers.parquet": (encode_parquet([1, 2]), "not a string column"),
    "truncated.json": (f'[{{"text": "{SECRET}'.encode(), "truncated"),
    "nested.json": (b"[" * 100_000, "invalid"),
    "concatenated.json": (f'[]\n[{{"text": "{SECRET}"}}]'.encode(), "follows the end"),
    "objects.json": (f'{{\n"text": "{SECRET}"}}{{}}'.encode(), "jq -c"),
    "oversized.json.gz": (gzip.compress(b'["' + b"x" * MAX_NOTE_CHARACTERS + b'"]', 1), "longer"),
    "book.xlsx": (SECRET.encode(), "--format"),
    "oversized.jsonl.gz": (gzip.compress(b"x" * (MAX_NOTE_CHARACTERS + 1), 1), "longer than"),
}


@pytest.mark.parametrize("name", UNREADABLE_SOURCES)
def test_unreadable_file_fails_with_its_cause(tmp_path, name):
    content, expected_reason = UNREADABLE_SOURCES[name]
    report = run_prepare(tmp_path, name, content)
    assert (report["failed_file_count"], report["added_count"]) == (1, 0)
    assert expected_reason in report["first_problems"][-1]["reason"]


def test_append_is_visible_to_an_open_dataset_and_skips_duplicates(tmp_path):
    notes = [f"note {index}" for index in range(200)]
    run_prepare(tmp_path, "a.csv", encode_csv(notes[:100]))
    dataset = open_prepared(tmp_path)
    held_out = set(map(dataset.get_held_out_note, range(dataset.held_out_note_count)))
    report = run_prepare(tmp_path, "b.parquet", encode_parquet(notes))
    assert (report["added_count"], report["duplicate_count"]) == (100, 100)
    assert dataset.training_note_count == 100 - len(held_out) < 100
    dataset.refresh_counts()
    assert dataset.training_note_count + dataset.held_out_note_count == 200
    assert held_out.isdisjoint(dataset.get_training_note(index) for index in range(200))
    assert read_all_notes(tmp_path) == sorted(notes)
    for path in [tmp_path / "out", *(tmp_path / "out").iterdir()]:
        assert path.stat().st_mode & 0o077 == 0


KILL_DURING_IMPORT = """
import os, pathlib, signal, sys
from parallax_walk.notes import prepare
from parallax_walk.notes.readers.options import ReadOptions
from parallax_walk.notes.store import writer

writer.WRITER_CACHE_KIB = 64
prepare.publish_notes = lambda *arguments: os.kill(os.getpid(), signal.SIGKILL)
options = ReadOptions(ignores_other_columns=True)
source, output = map(pathlib.Path, sys.argv[1:])
prepare.prepare_notes([source], output, options, prepare.StoreOptions())
"""


@pytest.mark.parametrize("stored_notes", [[], ["note 0", "note 1"]])
def test_rerun_after_a_crash_stores_every_note_once(tmp_path, stored_notes):
    run_prepare(tmp_path, "a.csv", encode_csv(stored_notes))
    (path := tmp_path / "b.csv").write_bytes(encode_csv(map("note {}".format, range(10_000))))
    process = subprocess.run([sys.executable, "-c", KILL_DURING_IMPORT, path, tmp_path / "out"])
    assert process.returncode == -signal.SIGKILL
    assert read_all_notes(tmp_path) == stored_notes
    notes = [f"note {index}" for index in range(1000)]
    run_prepare(tmp_path, "a.csv", encode_csv(notes))
    assert read_all_notes(tmp_path) == sorted(notes)


def test_newer_format_version_is_refused(tmp_path):
    run_prepare(tmp_path, "a.csv", encode_csv(NOTES))
    sqlite3.connect(tmp_path / "out/notes.sqlite").execute("PRAGMA user_version = 6")
    with pytest.raises(ConfigurationError, match="format version 6"):
        open_prepared(tmp_path)
    with pytest.raises(ConfigurationError, match="format version 6"):
        run_prepare(tmp_path, "a.csv", None)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.json", b'{"data": [], "count": 0}'),
        ("a.json", b'{"resourceType": "Bundle", "total": 0}'),
        ("a.csv", b"id,text\n---,----\n\n(0 rows affected)\n"),
        ("a.csv", b""),
    ],
)
def test_export_without_rows_is_an_error_only_as_the_first(tmp_path, name, content):
    assert "no valid note" in run_prepare(tmp_path, name, content)["error"]
    run_prepare(tmp_path, "b.csv", encode_csv(["a"]))
    assert run_prepare(tmp_path, name, content)["error"] is None


@pytest.mark.parametrize("text", ["<Report><text>Cough</text></Report>", '<!-- CDA --><id a="1"/>'])
def test_xml_without_a_declaration_is_markup(tmp_path, text):
    assert "note is XML" in run_prepare(tmp_path, "a.csv", encode_csv([text]))["error"]


def test_content_type_that_is_no_mime_type_is_not_plain_text(tmp_path):
    report = run_prepare(tmp_path, "a.ndjson", encode_json_lines([build_document("a", "CCD")]))
    assert "no inline text/plain" in report["first_problems"][0]["reason"]


def test_parquet_page_with_a_wrong_checksum_is_refused(tmp_path):
    output, table = io.BytesIO(), pyarrow.table({"text": ["1 mg"]})
    pyarrow.parquet.write_table(table, output, compression="none", write_page_checksum=True)
    content = output.getvalue().replace(b"1 mg", b"9 mg")
    assert "not valid Parquet" in run_prepare(tmp_path, "a.parquet", content)["error"]


@pytest.mark.parametrize(
    ("item", "expected_reason"), [({"text": "b"}, "further list"), (2, "column 1")]
)
def test_other_list_of_a_json_wrapper_is_asked_about(tmp_path, item, expected_reason):
    content = json.dumps({"notes": [{"text": "a"}], "deleted": [item]}).encode()
    assert expected_reason in run_unanswered(tmp_path, "a.json", content)["error"]


def test_committed_import_whose_report_fails_exits_3(tmp_path):
    (tmp_path / "a.txt").write_text("a")
    command = [sys.executable, "-m", "parallax_walk", "data", "prepare", "a.txt", "-o", "out"]
    with open("/dev/full", "w") as output:
        assert subprocess.run(command, cwd=tmp_path, stdout=output, stderr=output).returncode == 3
    assert read_all_notes(tmp_path) == ["a"]


def test_header_below_its_rows_is_refused(tmp_path):
    run_prepare(tmp_path, "a.csv", b"mrn,text\n1,a\n")
    assert "--header-line" in run_prepare(tmp_path, "a.csv", b"2,b\nmrn,text\n")["error"]
