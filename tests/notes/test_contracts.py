"""The first run of a source declares it, and the report shows what its exporter left behind."""

import json

import pytest

from parallax_walk.notes.contract import SourceKind, Status
from parallax_walk.notes.migrations.answers import convert_answers
from parallax_walk.notes.note import PromptCompletion
from tests.notes.note_files import (
    encode_json_lines,
    encode_rows,
    list_units,
    read_all_notes,
    run_data_command,
    run_unanswered,
)
from tests.notes.test_ambiguous_sources import encode_table
from tests.notes.test_nightly_exports import prepare_rows

INSTRUCTION_ROWS = [
    {"instruction": "Code?", "input": text, "output": "J45"} for text in ("Wheezing", "")
]
INSTRUCTION_FILES = {
    "a.jsonl": encode_json_lines(INSTRUCTION_ROWS),
    "a.parquet": encode_table(INSTRUCTION_ROWS),
    "a.csv": encode_rows(INSTRUCTION_ROWS[0], *(row.values() for row in INSTRUCTION_ROWS)),
}


def read_contracts(tmp_path):
    return run_data_command("sources", tmp_path / "out")["sources"]


def test_refused_run_changes_no_contract(tmp_path):
    prepare_rows(tmp_path, (1, 1, "a"))
    contracts, options = read_contracts(tmp_path), ["--status-column=state", "--ignore-column=ward"]
    report = run_unanswered(tmp_path, "a.csv", b"mrn,note_id,text,state\n1,2,b,?\n", *options)
    assert "--current-status" in report["error"]
    assert read_contracts(tmp_path) == contracts


def test_named_source_remembers_its_prefix_and_its_kind(tmp_path):
    prepare_rows(tmp_path, (1, 1, "ward"))
    prepare_rows(tmp_path, (2, 1, "old"), options=["--source=lab", "--note-id-prefix=lab:"])
    assert prepare_rows(tmp_path, (2, 1, "new"), options=["--source=lab"])["amended_count"] == 1
    options = ["--source=lab", "--note-id-prefix=film:", "--replace-answers"]
    assert "cannot change" in prepare_rows(tmp_path, (2, 1, "other"), options=options)["error"]
    assert "text file" in run_unanswered(tmp_path, "a.txt", b"letter", "--source=lab")["error"]
    assert read_all_notes(tmp_path) == ["new", "ward"]


@pytest.mark.parametrize("buffered_count", [1, 1000])
def test_two_spellings_of_a_number_in_one_file_ask_once(tmp_path, monkeypatch, buffered_count):
    monkeypatch.setattr("parallax_walk.notes.readers.spellings.MAX_BUFFERED_COUNT", buffered_count)
    rows = [("0123", 1, "a"), (7, 2, "b"), (123, 3, "c")]
    error = prepare_rows(tmp_path, *rows, options=["--skip-bad-rows"])["error"]
    assert "line 2" in error and "line 4" in error and "--ignore-leading-zeros" in error
    for options in (["--ignore-leading-zeros"], []):
        assert prepare_rows(tmp_path, *rows, options=options)["error"] is None
    assert list_units(tmp_path) == [["a", "c"], ["b"]]


@pytest.mark.parametrize("options", [[], ["--ignore-other-columns"]])
@pytest.mark.parametrize("name", INSTRUCTION_FILES)
def test_instruction_row_keeps_its_input(tmp_path, name, options):
    options = ["--prompt-column=instruction", "--completion-column=output", *options]
    for run_options in (options, []):
        assert not run_unanswered(tmp_path, name, INSTRUCTION_FILES[name], *run_options)["error"]
    prompts = ("Code?", "Code?\n\nWheezing")
    assert set(read_all_notes(tmp_path)) == {PromptCompletion(text, "J45") for text in prompts}


def test_input_may_have_another_name(tmp_path):
    content = b"prompt,context,completion\nCode?,Wheezing,J45\n"
    assert "--input-column" in run_unanswered(tmp_path, "a.csv", content)["error"]
    run_unanswered(tmp_path, "a.csv", content, "--input-column=context")
    assert read_all_notes(tmp_path) == [PromptCompletion("Code?\n\nWheezing", "J45")]


@pytest.mark.parametrize(
    ("text", "description"),
    [
        (r"Cough\nno fever", "backslash escapes"),
        (r"Cough\.br\Fever", "HL7 escapes"),
        (r"Cough\par Fever", "RTF control words"),
        ("K &lt; 3.5", "HTML entities"),
        ("<p>Cough</p>", "HTML"),
        ("Cough_x000D_\nFever", "spreadsheet escapes"),
        ("Cough=0D=0AFever", "quoted-printable"),
        ("Fièvre".encode().decode("cp1252"), "decoded as Latin-1"),
        ("**Plan** rest", "Markdown"),
    ],
)
def test_escapes_and_markup_are_reported_and_stay_in_the_text(tmp_path, text, description):
    prose = "H&P; K <3.5, T=37, L\\R, seen by [**Name 12**], *** pâleur"
    rows = [(1, 1, prose), (1, 2, text), (2, 3, text)]
    report = prepare_rows(tmp_path, *rows, options=["--allow-markup"] * (description == "HTML"))
    [notice] = report["notices"]
    assert description in notice and "line 3" in notice.replace("lines", "line")
    assert list(report["residue_counts"].values()) == [2]
    assert read_all_notes(tmp_path) == sorted([prose, text, text])


@pytest.mark.parametrize(
    ("meaning", "names"), [("CURRENT", ["table"]), ("RETRACTED", ["table", "table-2"])]
)
def test_remembered_tables_become_one_source_unless_they_contradict(meaning, names):
    headers = [["mrn", "text", "flag", other] for other in ("ward", "room")]
    answers = {
        "tables": [{"names": header, "columns": {"status": "flag"}} for header in headers],
        "sources": [
            {"key": {"names": header, "note_id_prefix": ""}, "values": {"status y": [value]}}
            for header, value in zip(headers, (meaning, "CURRENT"), strict=True)
        ],
    }
    contracts = convert_answers(json.dumps(answers).encode(), 4, had_only_patients=False)
    assert [contract.name for contract in contracts] == names
    assert (contracts[0].kind, contracts[0].statuses) == (SourceKind.TABLE, {"y": Status.CURRENT})
    assert contracts[-1].columns == {"patient": "mrn", "status": "flag"}
    assert "ward" in contracts[-1].ignored_columns
