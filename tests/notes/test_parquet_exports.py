"""The column types and directories that Parquet exporters write."""

import pyarrow
import pyarrow.parquet
import pytest

from tests.notes.note_files import list_units, read_all_notes, run_remove, run_unanswered


def prepare_columns(tmp_path, **columns):
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "a.parquet")
    return run_unanswered(tmp_path, "a.parquet", None)


@pytest.mark.parametrize("name", ["mrn", "note_id"])
@pytest.mark.parametrize(("column_type", "limit"), [("float32", 2.0**24), ("float64", 2.0**53)])
def test_identifier_that_its_type_may_have_rounded_is_refused(tmp_path, name, column_type, limit):
    values = pyarrow.array([limit - 1, limit], column_type)
    assert prepare_columns(tmp_path, text=["a"], **{name: values[:1]})["error"] is None
    assert "rounded" in prepare_columns(tmp_path, text=["a", "b"], **{name: values})["error"]


def test_empty_export_may_have_float_columns(tmp_path):
    prepare_columns(tmp_path, mrn=[1], text=["a"])
    empty_column = pyarrow.array([], "float64")
    assert prepare_columns(tmp_path, mrn=empty_column, text=empty_column)["error"] is None


@pytest.mark.parametrize(("patient_id", "width"), [("48210", 8), ("7", 10), ("7", 8), ("7", 2)])
def test_nul_padding_of_a_binary_identifier_is_ignored(tmp_path, patient_id, width):
    prepare_columns(tmp_path, mrn=[patient_id.encode().ljust(width, b"\0")], text=["a"])
    assert run_remove(tmp_path, f"--patient={patient_id}")["removed_count"] == 1


def test_little_endian_integers_are_not_read_as_padded_text(tmp_path):
    prepare_columns(tmp_path, mrn=[b"1\0\0\0", b"01\0\0", b"\1\0\0\0"], text=["a", "b", "c"])
    prepare_columns(tmp_path, mrn=[b"1\0\0\0"], text=["d"])
    assert list_units(tmp_path) == [["a", "d"], ["b"], ["c"]]


@pytest.mark.parametrize(("answer", "unit_count"), [("text", 1), ("integer", 2)])
@pytest.mark.parametrize("values", [[b"1\0\0\0", b"01\0\0"], [b"A\0\0\0", b"A \0\0"]])
def test_column_that_may_be_text_or_integers_asks(tmp_path, values, answer, unit_count):
    assert "--binary-ids" in prepare_columns(tmp_path, mrn=values, text=["a", "b"])["error"]
    for options in ([f"--binary-ids={answer}"], []):
        assert run_unanswered(tmp_path, "a.parquet", None, *options)["error"] is None
    assert len(list_units(tmp_path)) == unit_count


def test_longer_text_decides_for_the_short_values_of_its_column(tmp_path):
    prepare_columns(tmp_path, mrn=[b"A7".ljust(8, b"\0"), b"A48210\0\0"], text=["a", "b"])
    assert run_remove(tmp_path, "--patient=A7")["removed_count"] == 1


def test_uncommitted_output_of_spark_is_ignored(tmp_path):
    (tmp_path / "export/_temporary/0").mkdir(parents=True)
    for directory in ("export", "export/_temporary/0"):
        table = pyarrow.table({"text": [directory]})
        pyarrow.parquet.write_table(table, tmp_path / directory / "a.parquet")
    run_unanswered(tmp_path, "export", None)
    assert read_all_notes(tmp_path) == ["export"]


def test_option_corrects_the_remembered_type_of_a_column(tmp_path):
    prepare_columns(tmp_path, mrn=[b"21\0\0"], text=["a"])
    assert prepare_columns(tmp_path, mrn=[b" \0\0\0"], text=["b"])["error"]
    assert run_unanswered(tmp_path, "a.parquet", None, "--binary-ids=integer")["added_count"] == 1
