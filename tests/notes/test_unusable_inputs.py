"""An input that an import cannot use is never taken as absent or current."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from parallax_walk.errors import ConfigurationError
from parallax_walk.notes import database, writer
from tests.notes.note_files import encode_parquet, run_data_command, run_unanswered
from tests.notes.test_nightly_exports import prepare_resources, prepare_rows


def test_unknown_list_beside_an_empty_wrapper_is_asked_about_once(tmp_path):
    note = {"data": [{"note_id": 1, "mrn": 1, "text": "a"}]}
    prepare_resources(tmp_path, note | {"links": [1]}, options=["--ignore-other-columns"])
    assert prepare_resources(tmp_path, {"data": [], "links": [1], "deleted": []})["error"] is None
    export = {"data": [], "deleted": [1]}
    assert "--ignore-other-columns" in (prepare_resources(tmp_path, export)["error"] or "")
    for options in (["--ignore-other-columns"], []):
        assert prepare_resources(tmp_path, export, options=options)["error"] is None
    assert prepare_resources(tmp_path, note)["error"] is None
    assert prepare_resources(tmp_path, {"data": [], "deleted": note["data"]})["error"]


@pytest.mark.parametrize("log_name", ["_delta_log", ".hoodie"])
@pytest.mark.parametrize("source", [".", "table", "table/year=2026"])
def test_table_with_a_transaction_log_is_refused(tmp_path, log_name, source):
    for name in (log_name, "year=2026"):
        (tmp_path / "table" / name).mkdir(parents=True)
    (tmp_path / "table/year=2026/stale.parquet").write_bytes(encode_parquet(["a"]))
    with pytest.raises(ConfigurationError, match="Delta or Hudi"):
        run_unanswered(tmp_path, source, None, "--ignore-other-columns")
