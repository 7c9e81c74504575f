"""The contract has whatever changes how a file is read, and its changes lose no note's state."""

import pytest

from tests.notes.note_files import (
    build_document,
    encode_json_lines,
    encode_rows,
    read_all_notes,
    run_data_command,
    run_unanswered,
)
from tests.notes.note_rows import VOID, prepare_rows, store_rows

ROWS = [(index, index, f"note {index}") for index in range(1, 13)]
NEW_COLUMN = ("--note-id-column=key", "--replace-answers")


def prepare_keys(directory, column, rows, *options):
    content = encode_rows(("mrn", column, "text"), *rows)
    return run_unanswered(directory, "a.csv", content, *options)["error"]


@pytest.mark.parametrize(
    ("column", "options", "row_count"),
    [("key", NEW_COLUMN, 12), ("note_id", ["--replace-answers"], 1), ("note_id", [], 12)],
)
def test_new_identifiers_for_stored_notes_need_a_snapshot(tmp_path, column, options, row_count):
    prepare_keys(tmp_path, "note_id", ROWS)
    rows = [(number, f"K{note_id}", text) for number, note_id, text in ROWS]
    assert "--snapshot" in prepare_keys(tmp_path, column, rows[:row_count], *options)
    options = (*options, "--snapshot", "--allow-erasing=12")
    assert prepare_keys(tmp_path, column, rows, *options) is None
    assert len(read_all_notes(tmp_path)) == 12


def test_new_identifier_column_needs_a_stored_identifier(tmp_path):
    prepare_keys(tmp_path, "note_id", ROWS)
    assert "full export" in prepare_keys(tmp_path, "key", [(1, "K13", "new")], *NEW_COLUMN)
    assert prepare_keys(tmp_path, "key", ROWS, *NEW_COLUMN) is None


def test_repeated_texts_with_later_versions_are_further_notes(tmp_path):
    for day in (1, 2):
        store_rows(
            tmp_path, *((row[0], f"{day}-{row[1]}", "Stable.", "final", day) for row in ROWS)
        )
    assert len(read_all_notes(tmp_path)) == 24


@pytest.mark.parametrize(
    ("earlier", "stored", "later", "version_format"),
    [
        ("2025-01-01T08:00", "2025-01-02T08:00", "1/5/2025 14:03", "%m/%d/%Y %H:%M"),
        ("20250101", "20250102", "2025-01-05", "%Y%m%d"),
        ("12302024", "01022025", "01052025", "%m%d%Y"),
        ("1.8", "1.9", "1.10", "dotted"),
        ("1.9", "1.10", "2.1", "dotted"),
        ("1.2", "1.25", "1.5", "decimal"),
    ],
)
def test_added_version_format_keeps_the_stored_versions(
    tmp_path, earlier, stored, later, version_format
):
    store_rows(tmp_path, *((1, index, "a", "final", stored) for index in (1, 2)))
    store_rows(tmp_path, (1, 3, "b", VOID, stored), (1, 4, "c", "final", stored))
    store_rows(tmp_path, (1, 4, "", VOID))
    store_rows(
        tmp_path, (2, 5, "d", "final", later), options=[f"--version-format={version_format}"]
    )
    store_rows(tmp_path, (1, 1, "amended", "final", later), (1, 2, "", VOID, later))
    assert store_rows(tmp_path, (1, 4, "c", "final", stored))["outdated_count"] == 1
    if stored != "1.10":
        assert store_rows(tmp_path, (1, 3, "b", "final", earlier))["outdated_count"] == 1
    assert read_all_notes(tmp_path) == ["amended", "d"]


def test_format_that_reads_stored_times_differently_keeps_none(tmp_path):
    store_rows(tmp_path, (1, 1, "a", "final", "2025-12-01"))
    row, options = (1, 1, "", VOID, "2025-02-03"), ["--version-format=%Y-%d-%m"]
    assert "--deleted-notes" in prepare_rows(tmp_path, row, options=options)["error"]


@pytest.mark.parametrize(
    ("name", "template", "option", "text"),
    [
        ("a.tsv", 'mrn\tstate\ttext\n7\t{}\t"Dizzy."\n', "--quoting=none", '"Dizzy."'),
        ("a.csv", "mrn,state,text\n7,{},38 \u00b0C\n", "--encoding=cp1252", "38 \u00b0C"),
        ("a.csv", "mrn^state^text\n7^{}^a\n", "--separator=^", "a"),
        ("a.csv", "Format,Text\nmrn,state,text\n7,{},a\n", "--header-line=2", "a"),
        ("a.txt", "mrn,state,text\n7,{},a\n", "--format=csv", "a"),
        ("a.20250101", "mrn,state,text\n7,{},a\n", "--format=csv", "a"),
        ("a.csv", "mrn,state,text\n7,{},<p>a</p>\n", "--allow-markup", "<p>a</p>"),
    ],
)
def test_reading_option_is_remembered(tmp_path, name, template, option, text):
    options = (option, "--status-column=state")
    for status, expected in (("final", [text]), ("final", [text]), (VOID, [])):
        content = template.format(status).encode("cp1252")
        assert run_unanswered(tmp_path, name, content, *options)["error"] is None
        assert read_all_notes(tmp_path) == expected
        options = ()
    assert "20250101" not in str(run_data_command("sources", tmp_path / "out"))


def test_other_quoting_of_a_source_without_identifiers_needs_an_answer(tmp_path):
    content = b'mrn,text\n7,"Dizzy."\n'
    run_unanswered(tmp_path, "a.csv", content, "--quoting=none")
    assert "--quoting" in run_unanswered(tmp_path, "a.tsv", content)["error"]
    assert "--snapshot" in run_unanswered(tmp_path, "a.csv", None, "--quoting=standard")["error"]
    options = ("--quoting=standard", "--replace-answers", "--snapshot", "--allow-erasing=1")
    run_unanswered(tmp_path, "a.csv", None, *options)
    assert read_all_notes(tmp_path) == ["Dizzy."]


def test_answer_that_one_text_file_is_a_note_is_not_remembered(tmp_path):
    content = b"mrn,text\n7,a\n8,b\n"
    assert run_unanswered(tmp_path, "a.txt", content, "--format=text")["error"] is None
    assert "--format csv" in run_unanswered(tmp_path, "b.txt", content)["error"]


@pytest.mark.parametrize(
    ("option", "name"), [("--format=text", "b.out"), ("--format=csv", "b.bak")]
)
def test_stored_format_admits_no_stray_file(tmp_path, option, name):
    assert run_unanswered(tmp_path, "a.out", b"mrn,text\n7,a\n", option)["error"] is None
    assert "suffix" in run_unanswered(tmp_path, name, b"mrn,text\n8,b\n")["error"]


def test_stored_options_change_no_letter_and_no_utf_8_file(tmp_path):
    exports = [
        ("mrn,text\n7,38 \u00b0C\n", "cp1252", ["--format=csv", "--encoding=cp1252"]),
        ("mrn,text\n7,39 \u00b0C\n", "utf-8", []),
        ("Dear colleague", "utf-8", []),
        ("mrn,text\n7,40 \u00b0C\n", "cp1252", ["--source=table"]),
    ]
    for text, encoding, options in exports:
        assert run_unanswered(tmp_path, "a.txt", text.encode(encoding), *options)["error"] is None
    assert read_all_notes(tmp_path) == ["38 \u00b0C", "39 \u00b0C", "40 \u00b0C", "Dear colleague"]


@pytest.mark.parametrize("options", [[], ["--snapshot"]])
def test_added_identifier_column_needs_a_full_export(tmp_path, options):
    content = encode_rows(("mrn", "text"), *(row[::2] for row in ROWS))
    assert run_unanswered(tmp_path, "a.csv", content)["error"] is None
    error = prepare_keys(tmp_path, "key", [(1, 1, "amended")], NEW_COLUMN[0])
    assert "12 stored note(s) of this source without an identifier" in error
    assert prepare_keys(tmp_path, "key", ROWS, NEW_COLUMN[0], *options) is None
    assert prepare_keys(tmp_path, "key", [(1, 1, "amended")]) is None
    assert read_all_notes(tmp_path) == sorted(["amended", *(row[2] for row in ROWS[1:])])


@pytest.mark.parametrize(
    ("name", "column", "options"),
    [
        ("a.txt", "state", ["--status-column=state"]),
        ("a.txt", "empi", ["--patient-column=EMPI"]),
        ("a.txt", "mrn", []),
        ("a.ndjson", "state", ["--status-column=state"]),
    ],
)
def test_directory_column_of_a_file_without_columns_is_not_ignored_unasked(
    tmp_path, name, column, options
):
    (path := tmp_path / f"letters/{column}=78" / name).parent.mkdir(parents=True)
    document = build_document("a", id="1", status="current")
    path.write_bytes(b"a" if name == "a.txt" else encode_json_lines([document]))
    assert "--ignore-column" in run_unanswered(tmp_path, "letters", None, *options)["error"]
    for answer in ([f"--ignore-column={column}"], []):
        assert run_unanswered(tmp_path, "letters", None, *options, *answer)["error"] is None
    assert read_all_notes(tmp_path) == ["a"]


def test_advice_about_a_directory_column_leaves_a_table_its_patients(tmp_path):
    (path := tmp_path / "export/letters/mrn=78/a.txt").parent.mkdir(parents=True)
    path.write_text("a")
    (tmp_path / "export/b.csv").write_bytes(encode_rows(("mrn", "text"), (1, "b")))
    assert "in a run of their own" in run_unanswered(tmp_path, "export", None)["error"]
    assert run_unanswered(tmp_path, "export/letters", None, "--ignore-column=mrn")["error"] is None
    assert run_unanswered(tmp_path, "export", None)["error"] is None
    run_data_command("remove", tmp_path / "out", "--patient=1")
    assert read_all_notes(tmp_path) == ["a"]


@pytest.mark.parametrize("table_texts", [[], ["b"]])
def test_empty_role_option_is_remembered_for_a_directory_column(tmp_path, table_texts):
    for text in table_texts:
        assert run_unanswered(tmp_path, "a.csv", f"mrn,text\n1,{text}\n".encode())["error"] is None
    (path := tmp_path / "letters/mrn=78/a.txt").parent.mkdir(parents=True)
    path.write_text("a")
    for options in (["--patient-column="], []):
        assert run_unanswered(tmp_path, "letters", None, *options)["error"] is None
    assert read_all_notes(tmp_path) == ["a", *table_texts]
