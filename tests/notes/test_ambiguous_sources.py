"""No other column enters a note, no row vanishes unreported, and doubt stores nothing."""

import base64
import csv
import io
import json
import random

import pyarrow
import pyarrow.parquet
import pytest

from parallax_walk.model.chat import ChatMessage
from parallax_walk.notes.note import Conversation, PromptCompletion
from tests.notes.note_files import (
    SECRET,
    build_document,
    encode_csv,
    encode_json_lines,
    encode_parquet,
    encode_rows,
    get_positions,
    read_all_notes,
    read_units,
    run_prepare,
)

QUOTED_TEXTS = ["first", '"The room spins', "third", "Height 5' 10\"", "last"]
UNQUOTED_TSV = "id\tmrn\ttext\n" + "".join(
    f"{index}\t{SECRET}{index}\t{text}\n" for index, text in enumerate(QUOTED_TEXTS)
)
HTML, RTF = "<p>Cough</p>", r"{\rtf1\ansi Cough}"
BASE64 = base64.b64encode(b"Cough for three days").decode()

# The file, the option that its error names, and the notes that this option gives.
AMBIGUOUS_SOURCES = {
    "two-quotes.tsv": (UNQUOTED_TSV, "--quoting=none", QUOTED_TEXTS),
    "one-quote.tsv": (
        UNQUOTED_TSV.replace('10"', "10"),
        "--quoting=none",
        [text.replace('10"', "10") for text in QUOTED_TEXTS],
    ),
    "adjacent-quotes.csv": (f'text,mrn\n"a,{SECRET}\nb",7\n', "--quoting=none", ['"a', 'b"']),
    "quote-in-other-column.csv": ('id,ward,text\n1,"A,a\n2,B",b\n', "--quoting=none", ["a", "b"]),
    "table-in-note.csv": ('id,text\n1,"a\n2,5"\n', "--quoting=standard", ["a\n2,5"]),
    "title.csv": (
        f"Report,Notes export,\nFormat,Text,\n,,\nmrn,patient_name,text\n1,{SECRET},a\n",
        "--header-line=4",
        ["a"],
    ),
    "wide-title.csv": (
        f"Format,Text,Plain\nmrn,name,text\n1,{SECRET},a\n",
        "--header-line=2",
        ["a"],
    ),
    "narrow-title.csv": (f"Text\nname;text\n{SECRET};a\n", "--header-line=2", ["a"]),
    "spreadsheet.txt": (f"mrn\tname\ttext\n1\t{SECRET}\ta\n", "--format=csv", ["a"]),
    "lines.txt": (json.dumps({"name": SECRET, "text": "a"}), "--format=json", ["a"]),
    "table-as-note.txt": ("Na\t140\nK\t4", "--format=text", ["Na\t140\nK\t4"]),
    "line-break.csv": (f"id,text\n1,a\n{SECRET}\n2,b\n", "--skip-bad-rows", ["a", "b"]),
    "cp1252.csv": ("id,text\n1,a\n2,Fièvre\n", "--encoding=cp1252", ["a", "Fièvre"]),
    "html.csv": (f"id,text\n1,a\n2,{HTML}\n", "--allow-markup", ["a", HTML]),
    "rtf.csv": (f"id,text\n1,a\n2,{RTF}\n", "--skip-bad-rows", ["a"]),
    "base64.csv": (f"id,text\n1,a\n2,{BASE64}\n", "--allow-markup", ["a", BASE64]),
    "completion.jsonl": (
        '{"text": "a", "completion": "b"}',
        "--prompt-column=text",
        [PromptCompletion("a", "b")],
    ),
    "completion.csv": ("text,completion\na,b\n", "--text-column=text", ["a"]),
    "two-patients.csv": ("mrn,patient_id,text\n1,2,a\n", "--patient-column=mrn", ["a"]),
    "merged-cells.csv": ("mrn,text\n1,a\n,b\n", "--patient-column=", ["a", "b"]),
    "rounded.csv": ("mrn,text\n1.23457E+11,a\n", "--patient-column=", ["a"]),
    "line-only.csv": ("line,text\n1,a\n2,b\n", "--line-column=", ["a", "b"]),
    "parts.csv": ("note_id,part,text\n7,2,b\n7,1,a\n", "--line-column=part", ["a\nb"]),
    "line-conflict.csv": ("note_id,line,text\n7,1,a\n7,1,b\n8,1,c\n", "--skip-bad-rows", ["c"]),
}


@pytest.mark.parametrize("name", AMBIGUOUS_SOURCES)
def test_ambiguous_source_stores_nothing_and_names_the_option_that_settles_it(tmp_path, name):
    content, option, expected_notes = AMBIGUOUS_SOURCES[name]
    (tmp_path / "valid.txt").write_text("valid")
    report = run_prepare(tmp_path, name, content.encode("cp1252"), str(tmp_path / "valid.txt"))
    assert option.partition("=")[0] in report["error"]
    assert read_all_notes(tmp_path) == []
    assert run_prepare(tmp_path, name, None, option)["error"] is None
    assert read_all_notes(tmp_path) == sorted(expected_notes, key=str)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("other-column.csv", f"Format,Text,Plain\nmrn,name,note\n1,{SECRET},a\n"),
        ("concatenated.csv", "name,text\n" + "x1,a\n" * 200 + f"text,name\nb,{SECRET}\n"),
        ("other-column.txt", f"mrn\tname\tnote\n1\t{SECRET}\ta\n"),
        ("padded.txt", f"mrn | name | note\n1 | {SECRET} | a\n"),
        ("title.json", '{"text": "Export", "data": [{"text": "a"}]}'),
        ("headerless.txt", f"1,{SECRET},a\n2,{SECRET},b\n"),
    ],
)
def test_table_without_a_certain_text_column_is_refused(tmp_path, name, content):
    assert run_prepare(tmp_path, name, content.encode())["failed_file_count"] == 1
    assert read_all_notes(tmp_path) == []


ORDINARY_SOURCES = {
    "trailing.csv": "id,text\n1,a,\n2,b,\n",
    "trailing-header.csv": "id,text,\n1,a\n2,b,\n",
    "format-column.csv": "id,format,author,text\n1,Text,Patient,a\n2,Text,Doctor,b\n",
    "wrapped.json": json.dumps({"count": 2, "data": [{"text": "a"}, {"text": "b"}]}),
    "wrapped-rows.json": '{"data": [\n{"text": "a"},\n{"text": "b"}\n]}',
    "bundle.json": json.dumps(
        {"resourceType": "Bundle", "entry": [{"resource": build_document(text)} for text in "ab"]},
        indent=1,
    ),
}


@pytest.mark.parametrize("name", ORDINARY_SOURCES)
def test_ordinary_source_is_accepted(tmp_path, name):
    assert run_prepare(tmp_path, name, ORDINARY_SOURCES[name].encode())["first_problems"] == []
    assert read_all_notes(tmp_path) == ["a", "b"]


@pytest.mark.parametrize(
    "text",
    [
        "Pain, sharp\nFever, mild\nCough, dry",
        "BP:\t120/80\nHR:\t70",
        "K <3.5 and Na >145",
        "Hydrochlorothiazide",
        "Gave 1,000 mg.\nThen 2,000 mg, twice.",
    ],
)
def test_prose_is_not_mistaken_for_a_table_or_markup(tmp_path, text):
    run_prepare(tmp_path, "a.txt", text.encode())
    assert run_prepare(tmp_path, "a.csv", encode_csv([text]))["duplicate_count"] == 1
    assert read_all_notes(tmp_path) == [text]


@pytest.mark.parametrize("seed", range(30))
def test_random_table_is_read_exactly_or_not_at_all(tmp_path, seed):
    generator = random.Random(seed)
    separator, is_quoted = generator.choice(",;\t|"), seed % 2
    pieces = ["", "", '"', " y", *([separator, "\n"] if is_quoted else [])]
    texts = [
        f"{generator.choice(pieces)}note{index}{''.join(generator.choices(pieces, k=2))}"
        for index in range(8)
    ]
    order = generator.sample(range(3), 3)
    table = [("id", "mrn", "text"), *((str(i), f"{SECRET}{i}", x) for i, x in enumerate(texts))]
    rows = [[row[index] for index in order] for row in table]
    output = io.StringIO()
    if is_quoted:
        csv.writer(output, delimiter=separator).writerows(rows)
    else:
        output.writelines(separator.join(row) + "\n" for row in rows)
    report = run_prepare(tmp_path, "a.csv", output.getvalue().encode())
    assert not (is_quoted and report["error"])
    notes = sorted(note.strip('" ') for note in read_all_notes(tmp_path))
    assert notes == ([] if report["error"] else sorted(text.strip().strip('" ') for text in texts))


def test_quoted_line_breaks_before_other_columns_are_accepted(tmp_path):
    notes = ["Pain, sharp\nFever, mild", "a\nb"]
    run_prepare(tmp_path, "a.csv", encode_rows(("text", "mrn"), *((note, 7) for note in notes)))
    assert read_all_notes(tmp_path) == notes


def test_annotations_are_not_read_as_notes(tmp_path):
    content = encode_json_lines([{"body": "a", "entities": [{"text": SECRET}]}])
    assert (
        "--text-column" in run_prepare(tmp_path, "a.jsonl", content)["first_problems"][0]["reason"]
    )
    assert read_all_notes(tmp_path) == []


def test_encoding_option_garbles_no_other_file(tmp_path):
    run_prepare(tmp_path, "a.parquet", encode_parquet(["Fièvre"]), "--encoding=cp1252")
    report = run_prepare(tmp_path, "a.csv", encode_csv(["Œdème"]), "--encoding=cp1252")
    assert "without --encoding" in report["error"]
    assert read_all_notes(tmp_path) == ["Fièvre"]


def test_files_of_other_tools_are_ignored(tmp_path):
    for name in ("_SUCCESS", "Thumbs.db", "desktop.ini", "~$a.csv"):
        (tmp_path / name).write_bytes(b"\xff\0")
    (tmp_path / "a.csv").write_bytes(encode_csv(["a"]))
    assert run_prepare(tmp_path, ".", None)["added_count"] == 1


def test_missing_values_and_report_decorations_are_reported(tmp_path):
    report = run_prepare(tmp_path, "a.csv", b"id,text\n---,---\n1,NULL\n2,\\N\n3,a\n(3 rows)\n")
    assert (report["error"], report["bad_row_count"]) == (None, 4)
    assert read_all_notes(tmp_path) == ["a"]


def test_lines_of_a_note_are_joined_in_order_across_files(tmp_path):
    (tmp_path / "a.csv").write_text("NOTE_ID,LINE,text\n7,4,d\n8,1,other\n7,2,b\n7,3,NULL\n")
    (tmp_path / "b.csv").write_text("NOTE_ID,LINE,text\n7,1,a\n7,2,b\n")
    assert run_prepare(tmp_path, ".", None)["joined_row_count"] == 6
    assert read_all_notes(tmp_path) == ["a\nb\n\nd", "other"]


def test_fhir_documents_that_are_not_final_or_are_restricted_are_reported(tmp_path):
    restricted = [{"coding": [{"code": "R"}]}]
    documents = [
        build_document("a", status="superseded"),
        build_document("b", docStatus="preliminary"),
        build_document("c", modifierExtension=[{"url": "urn:example"}]),
        build_document("d", securityLabel=restricted),
        build_document("e", securityLabel=[{"text": "sealed"}]),
        build_document("f", meta={"security": [{"code": "PSY"}]}),
        build_document("g", status="current", securityLabel=[{"coding": [{"code": "N"}]}]),
    ]
    report = run_prepare(tmp_path, "a.ndjson", encode_json_lines(documents))
    assert (get_positions(report), report["retraction_count"]) == (["line 2"], 5)
    assert read_all_notes(tmp_path) == ["g"]
    run_prepare(tmp_path, "a.ndjson", None, "--allow-security-label=R")
    assert read_all_notes(tmp_path) == ["d", "g"]


def encode_table(records):
    output = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.Table.from_struct_array(pyarrow.array(records)), output)
    return output.getvalue()


def test_every_format_names_the_same_patient(tmp_path):
    bundle = [
        {"fullUrl": "urn:uuid:x", "resource": {"resourceType": "Patient", "id": "42"}},
        {"resource": build_document("f", subject={"reference": "urn:uuid:x"})},
    ]
    sources = {
        "a.csv": b"MRN,text\n0042,a\n43,other\n",
        "width.csv": "mrn,text\n\uff14\uff12,a\n".encode(),
        "b.jsonl": b'{"patient_id": 42, "text": "b"}\n{"patient": {"id": "42"}, "text": "c"}',
        "c.json": b'{"mrn": "42", "notes": [{"text": "d"}]}',
        "d.ndjson": encode_json_lines([build_document("e", subject={"reference": "Patient/42"})]),
        "e.json": json.dumps({"resourceType": "Bundle", "entry": bundle}).encode(),
        "f.parquet": encode_table([{"meta": {"ward": "x", "subject_id": 42.0}, "text": "g"}]),
    }
    for name, content in sources.items():
        options = [f"--source={name}", "--held-out-fraction=0"]
        assert run_prepare(tmp_path, name, content, *options)["error"] is None
    assert read_units(tmp_path)["training"] == [set("abcdefg"), {"other"}]


QUESTION, ANSWER = {"role": "user", "content": "Code?"}, {"role": "assistant", "content": "J45"}
MIXED_RECORDS = [
    {"text": "a"},
    {"prompt": "Code:", "completion": " None"},
    {"messages": [QUESTION, ANSWER]},
]
MIXED_SOURCES = {
    "a.jsonl": encode_json_lines(MIXED_RECORDS),
    "a.parquet": encode_table(MIXED_RECORDS),
    "a.csv": encode_rows(
        ("text", "prompt", "completion", "messages"),
        ("a", "", "", ""),
        ("", "Code:", " None", ""),
        ("", "", "", json.dumps([QUESTION, ANSWER])),
    ),
}


@pytest.mark.parametrize("name", MIXED_SOURCES)
def test_supervised_examples_are_stored_beside_plain_notes(tmp_path, name):
    assert run_prepare(tmp_path, name, MIXED_SOURCES[name])["supervised_count"] == 2
    conversation = Conversation((ChatMessage(**QUESTION), ChatMessage(**ANSWER)))
    assert read_all_notes(tmp_path) == [conversation, PromptCompletion("Code:", " None"), "a"]


def test_incomplete_examples_are_reported(tmp_path):
    records = [
        {"prompt": SECRET, "completion": ""},
        {"prompt": SECRET, "completion": [ANSWER]},
        {"messages": [QUESTION]},
        {"messages": [{"role": SECRET, "content": "a"}, ANSWER]},
        {"messages": [QUESTION, ANSWER | {"tool_calls": [{}]}]},
        {"prompt": [QUESTION], "completion": [ANSWER]},
    ]
    assert run_prepare(tmp_path, "a.jsonl", encode_json_lines(records))["bad_row_count"] == 5
    expected = PromptCompletion((ChatMessage(**QUESTION),), (ChatMessage(**ANSWER),))
    assert read_all_notes(tmp_path) == [expected]


def test_report_gives_the_share_of_long_notes_that_a_window_covers(tmp_path):
    content = encode_csv(["short", "x" * 100, "y" * 300])
    report = run_prepare(tmp_path, "a.csv", content, "--sequence-length=10")
    assert (report["long_note_count"], report["window_coverage"]) == (2, 0.2)


@pytest.mark.parametrize("first_line", ["1,A-1,a", "1,1,", '1,1,"a\nb"'])
def test_header_among_its_rows_is_refused(tmp_path, first_line):
    table = "mrn,note_id,text\nz2,2,b\n"
    report = run_prepare(tmp_path, "a.csv", f"{first_line}\n{table}".encode())
    assert "--header-line" in (report["error"] or "")
    titles = "Exported,2027-01-05,Page 1\n2027-01-05,2027-01-06\n"
    assert run_prepare(tmp_path, "a.csv", (titles + table).encode())["added_count"] == 1


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("suffix", ["", "|"])
def test_unquoted_separator_before_an_empty_last_column_is_refused(tmp_path, step, suffix):
    def prepare_lines(*rows):
        content = f"mrn|text|cosigner{suffix}\n" + "".join(f"{row}{suffix}\n" for row in rows)
        return run_prepare(tmp_path, "a.psv", content.encode())

    assert prepare_lines("1|a|x", "2|b|")["added_count"] == 2
    error = prepare_lines(*["3|c|", "4|d | e|"][::step])["error"]
    assert f"line {3 if step == 1 else 2}: has" in (error or "")


@pytest.mark.parametrize("note_id", [[7], ["a", "b"], True, False, [], [None], None, ""])
def test_note_identifier_of_another_type_is_refused(tmp_path, note_id):
    content = json.dumps({"mrn": 1, "note_id": note_id, "text": "a"}).encode()
    assert "--note-id-column" in (run_prepare(tmp_path, "a.jsonl", content)["error"] or "")
    assert run_prepare(tmp_path, "a.jsonl", content, "--note-id-column=")["added_count"] == 1


@pytest.mark.parametrize(
    "content",
    [
        b"mrn|text|cosigner\n4|d | e|\n",
        b'mrn|text|cosigner\n1|"a"|x\n4|d | e|\n',
        b"mrn|text|cosigner|\n1|a|x\n4|d | e|\n",
    ],
)
def test_unquoted_separator_that_resembles_a_trailing_one_is_refused(tmp_path, content):
    assert "quote each field" in run_prepare(tmp_path, "a.psv", content)["error"]
    assert read_all_notes(tmp_path) == []


@pytest.mark.parametrize("option", ["--trailing-separators", "--quoting=standard"])
@pytest.mark.parametrize(
    "content",
    [
        b'mrn,text,cosigner\n1,a,x,\n2,"b",\n',
        b"mrn,text,cosigner\n2,b,\n1,a,x,\n",
        b"mrn|text|cosigner\n1|a|x|\n2|b||\n",
        b"mrn|text|author|\n1|a|x|\n2|b|y",
    ],
)
def test_trailing_separators_are_declared_once(tmp_path, content, option):
    assert "--trailing-separators" in run_prepare(tmp_path, "a.csv", content)["error"]
    assert run_prepare(tmp_path, "a.csv", content, option)["added_count"] == 2
    assert read_all_notes(tmp_path) == ["a", "b"]
    assert run_prepare(tmp_path, "a.csv", content)["error"] is None


@pytest.mark.parametrize(
    "content",
    [
        ",1,,entered-in-error\nmrn,note_id,text,state\n2,2,b,final\n",
        "a,entered-in-error\ntext,state\nb,final\n",
    ],
)
def test_row_with_a_status_above_the_header_is_refused(tmp_path, content):
    report = run_prepare(tmp_path, "a.csv", content.encode(), "--status-column=state")
    assert "--header-line" in (report["error"] or "")


@pytest.mark.parametrize("title", ["Run date,05-Jan-2027", "Row count,1532,"])
def test_title_without_a_note_is_no_row(tmp_path, title):
    content = f"{title}\nnote_date,mrn,text\n2027-01-01,1,a\n"
    assert run_prepare(tmp_path, "a.csv", content.encode())["added_count"] == 1


@pytest.mark.parametrize("content", [b"east,a\nward,text\nwest,b\n", b"a\ntext\nz\n"])
def test_row_without_identifiers_above_the_header_is_refused(tmp_path, content):
    assert "--header-line" in (run_prepare(tmp_path, "a.csv", content)["error"] or "")
    assert run_prepare(tmp_path, "a.csv", content, "--header-line=2")["added_count"] == 1
