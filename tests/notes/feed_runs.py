"""Imports a feed as an operator would, and compares each result with the source's truth."""

import random
import time
from collections.abc import Sequence
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple
from unittest import mock

from tests.notes.feed_model import Feed, FeedExport, FeedRow, VersionType
from tests.notes.note_files import encode_rows, read_all_notes, run_unanswered
from tests.notes.note_rows import HEADER, NO_HELD_OUT, VOID

ANSWERS = {"--deleted-notes": ("keep", "erase"), "--conflicts": ("keep-stored", "use-new")}
ONLY_LATEST = "only-latest"


class Verdict(StrEnum):
    CORRECT = "correct"
    RETRACTED = "retracted text in use"
    STALE = "replaced text in use"
    MISSING = "note missing"
    REFUSED = "no answer is accepted"


class Outcome(NamedTuple):
    """The answers for which the runs of one export asked, and the text in use after them."""

    answers: tuple[str, ...]
    text: str | None
    verdict: str


class FeedStore:
    """The notes directory `out` below `directory`."""

    def __init__(self, directory: Path, version_type: VersionType) -> None:
        self._directory, self._has_versions = directory, version_type != VersionType.NONE
        self._has_notes, self._previous_options = False, list[str]()

    def replace_directory(self) -> None:
        previous = self._directory / f"previous-{len(list(self._directory.iterdir()))}"
        (self._directory / "out").rename(previous)
        self._has_notes, self._previous_options = False, [f"--previous={previous}"]

    def import_rows(
        self, rows: Sequence[FeedRow], options: Sequence[str], patient_id: int = 1
    ) -> str | None:
        """Return the error. Each other note has a patient of its own."""
        cells = [
            (max(note_id, patient_id), note_id, text, VOID if is_retraction else "final", version)
            for note_id, text, is_retraction, version, _ in rows
        ]
        content = encode_rows(*(row[: 4 + self._has_versions] for row in (HEADER, *cells)))
        roles = ["--status-column=state", *["--version-column=changed"] * self._has_versions]
        arguments = (*roles, "--trust-note-ids", *NO_HELD_OUT, *self._previous_options, *options)
        error = run_unanswered(self._directory, "a.csv", content, *arguments)["error"]
        self._has_notes |= error is None
        return error

    def read_text(self) -> str | None:
        """Return the text of note 1 that is in use."""
        texts = read_all_notes(self._directory) if self._has_notes else []
        [text] = [item for item in texts if not item.startswith("other")] or [None]
        return text


def import_feed(store: FeedStore, feed: Feed, answer_seed: int | None = None) -> list[Outcome]:
    """With `answer_seed`, each answer is random instead of true."""
    outcomes, first_index = list[Outcome](), 0
    for index, export in enumerate(feed.exports):
        if export.replaces_directory:
            store.replace_directory()
        if answer_seed is None:
            choices = (export.text is None, store.read_text() != export.text)
        else:
            generator = random.Random(f"{answer_seed} {index}")
            choices = (generator.random() < 0.5, generator.random() < 0.5)
        answers = {name: ANSWERS[name][item] for name, item in zip(ANSWERS, choices, strict=True)}
        rows = [row for row in export.rows if row.change_index >= first_index]
        with mock.patch.object(time, "time_ns", lambda export=export: export.import_time_ns):
            outcomes.append(_deliver_export(store, export._replace(rows=rows), answers))
        if ONLY_LATEST in outcomes[-1].answers and not feed.repeats_omitted_rows:
            first_index = rows[-1].change_index
    return outcomes


def _deliver_export(store: FeedStore, export: FeedExport, answers: dict[str, str]) -> Outcome:
    """Give only the answers for which the runs ask."""
    rows, options, given = export.rows, list[str](), list[str]()
    while True:
        error = store.import_rows([*export.other_rows, *rows], options, export.patient_id)
        text = store.read_text()
        if error is None:
            return Outcome(tuple(given), text, _judge_text(export, text))
        asked = [f"{name}={value}" for name, value in answers.items() if name in error]
        if "import only the latest" in error and len(rows) > 1:
            rows = rows[-1:]
            given.append(ONLY_LATEST)
        elif asked and asked[0] not in options:
            options.append(asked[0])
            given.append(asked[0].partition("=")[2])
        else:
            return Outcome(tuple(given), text, Verdict.REFUSED)


def _judge_text(export: FeedExport, text: str | None) -> Verdict:
    if text == export.text:
        return Verdict.CORRECT
    if text is None:
        return Verdict.MISSING
    return Verdict.RETRACTED if text in export.retracted_texts else Verdict.STALE
