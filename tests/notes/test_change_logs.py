"""With true answers, no change log leaves a retracted text in use, and a repetition is harmless.

`PARALLAX_HISTORY_COUNT=500 pytest tests/notes/test_change_logs.py` checks more seeds.
"""

import os
import time

import pytest

from tests.notes.change_log_model import generate_exports
from tests.notes.note_files import read_all_notes
from tests.notes.note_rows import prepare_rows, store_rows

SEED_COUNT = int(os.environ.get("PARALLAX_HISTORY_COUNT", 8))
# With these, `keep` took a retracted text, or a repeated export undid an answer.
REGRESSION_SEEDS = (
    302,
    397,
    535,
    1517,
    1752,
    2162,
    3402,
    4449,
    7441,
    12384,
    16768,
    17527,
    19586,
    37706,
    39760,
)
OTHER_ROW = (2, 2, "other")


def deliver_export(directory, export):
    """Give only the answers for which the runs ask. Return the rows that were accepted."""
    is_stored = export.text in read_all_notes(directory)
    answers = {
        "--deleted-notes": "keep" if export.text else "erase",
        "--conflicts": "keep-stored" if is_stored else "use-new",
    }
    rows, options = export.rows, []
    while error := prepare_rows(directory, *rows, options=options)["error"]:
        if "import only the latest" in error and len(rows) > 1:
            rows, options = [export.latest_row], []
            continue
        [option] = [f"{name}={value}" for name, value in answers.items() if name in error]
        assert option not in options, error
        options.append(option)
    return rows


@pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), *REGRESSION_SEEDS}))
def test_no_retracted_text_is_in_use_after_an_accepted_export(tmp_path, monkeypatch, seed):
    store_rows(tmp_path, OTHER_ROW)
    for export in generate_exports(seed):
        monkeypatch.setattr(time, "time_ns", lambda export=export: export.import_time_ns)
        rows = deliver_export(tmp_path, export)
        texts = read_all_notes(tmp_path)
        assert export.retracted_texts.isdisjoint(texts)
        if prepare_rows(tmp_path, *rows)["error"] is None:
            assert read_all_notes(tmp_path) == texts
