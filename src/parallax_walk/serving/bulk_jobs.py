"""Answers a file of prompts from one version. The file of answers is the job's only state."""

import csv
import hashlib
import io
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

import msgspec

from parallax_walk.errors import ConfigurationError, ReadRefusedError
from parallax_walk.serving.client import Answer, Client
from parallax_walk.serving.transport import RETRY_INTERVAL_S, SiteError

MAX_INPUT_BYTES = 1 << 30
# A job outlasts an outage of all its sites for this long.
OUTAGE_TIMEOUT_S = 600.0
# How often a new job selects its version, if the site deletes each before the job can pin it.
MAX_SELECTION_COUNT = 3
_ROW_PREFIX = b'{"row":'


class Prompt(msgspec.Struct):
    id: str | int | None = None
    prompt: str | None = None
    messages: list[dict[str, Any]] | None = None

    def __post_init__(self) -> None:
        if bool(self.prompt) == bool(self.messages):
            raise ValueError("a row needs either a prompt or messages")


class AnswerRow(msgspec.Struct, omit_defaults=True, kw_only=True):
    row: int
    id: str | int | None = None
    text: str | None = None
    finish_reason: str | None = None
    error: str | None = None
    run: int | None = None
    step: int
    weights_hash: str
    # Covers the prompt and the parameters, so that a job resumes only its own answers.
    request_hash: str


def read_prompts(path: Path) -> list[Prompt]:
    """Validate the whole file, so that a job does not fail hours later."""
    suffix = path.suffix.lower()
    if suffix not in (".jsonl", ".csv", ".txt"):
        raise ConfigurationError(f"{path} must be a .jsonl, .csv or .txt file")
    if path.stat().st_size > MAX_INPUT_BYTES:
        raise ConfigurationError(f"{path} is larger than {MAX_INPUT_BYTES:,} bytes; split it")
    try:
        lines = io.StringIO(path.read_text("utf-8-sig"))
    except UnicodeDecodeError:
        raise ConfigurationError(f"{path} is not UTF-8 text; save it as UTF-8") from None
    prompts: list[Prompt] = []
    try:
        for prompt in _parse_csv(lines) if suffix == ".csv" else _parse_lines(lines, suffix):
            prompts.append(prompt)
    except (msgspec.DecodeError, csv.Error, ValueError, RecursionError) as error:
        raise ConfigurationError(f"{path}, row {len(prompts) + 1}: {error}") from None
    if not prompts:
        raise ConfigurationError(f"{path} has no prompt")
    return prompts


def _parse_lines(lines: io.StringIO, suffix: str) -> Iterator[Prompt]:
    for line in filter(str.strip, lines):
        is_text = suffix == ".txt"
        yield (
            Prompt(prompt=line.rstrip("\n")) if is_text else msgspec.json.decode(line, type=Prompt)
        )


def _parse_csv(lines: io.StringIO) -> Iterator[Prompt]:
    csv.field_size_limit(MAX_INPUT_BYTES)
    reader = csv.reader(lines, strict=True)
    names = [name.strip().lower() for name in next(reader, ())]
    if names.count("prompt") != 1:
        raise ValueError("the header needs one column named prompt, and commas between columns")
    if names.count("id") > 1:
        raise ValueError("the header has more than one column named id")
    has_empty_row = False
    for cells in reader:
        if len(cells) > len(names):
            raise ValueError("it has more columns than the header; quote a prompt with a comma")
        if not any(cells):
            # An empty line is a row only in a file of one column.
            has_empty_row |= bool(cells) or len(names) == 1
        elif has_empty_row and "id" not in names:
            raise ValueError("it is empty, which would shift the later answers; add a column id")
        elif len(cells) < len(names):
            raise ValueError(
                "it has fewer columns than the header; quote a prompt with a line break"
            )
        else:
            row = dict(zip(names, cells, strict=True))
            yield Prompt(row.get("id"), row.get("prompt"))


class RequestWindow:
    """Decides which rows may have a request in progress, and when the job gives up.

    A site fails the requests that wait too long behind the job's others. Each round of failures
    therefore halves the window, down to the first unanswered row alone.
    """

    def __init__(self, max_size: int) -> None:
        self._max_size = self._size = max_size
        self._condition = threading.Condition()
        self._open_rows: set[int] = set()
        self._failed_rows: set[int] = set()
        # When a request first failed since the last answer to any row.
        self._outage_start_time: float | None = None

    @contextmanager
    def open_row(self, index: int) -> Iterator[None]:
        with self._condition:
            self._open_rows.add(index)
        try:
            yield
        finally:
            with self._condition:
                self._open_rows.remove(index)
                self._failed_rows.discard(index)
                self._condition.notify_all()

    def wait_for_turn(self, index: int) -> int:
        """Return the window's size once it contains the open row `index`."""
        with self._condition:
            self._condition.wait_for(lambda: sum(i < index for i in self._open_rows) < self._size)
            return self._size

    def record_answer(self) -> None:
        with self._condition:
            self._outage_start_time = None
            if not self._failed_rows:
                self._size = min(self._size + 1, self._max_size)

    def record_failure(self, index: int, start_size: int) -> float:
        """Return the outage's seconds. `start_size` is the window's at the start of the request."""
        with self._condition:
            self._failed_rows.add(index)
            self._size = min(self._size, max(1, start_size // 2))
            self._outage_start_time = self._outage_start_time or time.monotonic()
            return time.monotonic() - self._outage_start_time


class BulkJob:
    """`parameters` are those of the HTTP API. With `is_chat`, a `prompt` is a user's message."""

    def __init__(
        self,
        client: Client,
        prompts: list[Prompt],
        output_path: Path,
        is_chat: bool,
        parameters: dict[str, Any],
        report_outage: Callable[[str], None],
    ) -> None:
        self._client = client
        self._prompts = prompts
        self._output_path = output_path
        self._is_chat = is_chat
        self._parameters = parameters
        self._report_outage = report_outage
        self._reported_errors: dict[str, Exception] = {}
        self.row_count = self.error_count = self.truncated_count = 0
        # The step and the weights hash of every row.
        self.version: tuple[int, str] | None = None
        self._stored_size = 0
        if output_path.exists():
            self._read_stored_rows()

    def answer_prompts(self, step: int | None, concurrency: int) -> Iterator[None]:
        """Append the remaining rows in the order of the prompts, and yield after each."""
        if self.version is not None:
            if step not in (None, self.version[0]):
                raise ConfigurationError(f"{self._output_path} is from step {self.version[0]}")
            step = self.version[0]
        if self.row_count == len(self._prompts):
            return
        window = RequestWindow(concurrency)
        first = self._probe_parameters(window, step)
        self.version = self.version or (first.step, first.weights_hash)
        with self._output_path.open("ab") as file, ThreadPool(concurrency) as pool:
            file.truncate(self._stored_size)
            indices = range(self.row_count, len(self._prompts))
            for row in pool.imap(partial(self._answer_row, window), indices):
                if os.fstat(file.fileno()).st_size != self._stored_size:
                    raise ConfigurationError(f"another process writes to {self._output_path}")
                self._stored_size += file.write(msgspec.json.encode(row) + b"\n")
                file.flush()
                self._count_row(row)
                yield
            os.fsync(file.fileno())

    def _probe_parameters(self, window: RequestWindow, step: int | None) -> Answer:
        """Select the version, and fail once for parameters that every row would fail with."""
        probe, parameters = Prompt(prompt="."), dict(self._parameters)
        response_format = parameters.pop("response_format", None)
        # A whole answer to the probe could violate the schema although no row's does.
        pinned_parameters = self._parameters | {"max_tokens": 1}
        answer = self._send_prompt(window, -1, probe, step, parameters)
        # Only a pinned read makes the site keep the version. A site that is down hides a 404.
        for _ in range(MAX_SELECTION_COUNT - 1 if step is None else 0):
            with suppress(SiteError, ReadRefusedError):
                self._request_answer(probe, answer.step, pinned_parameters)
                return answer
            answer = self._send_prompt(window, -1, probe, None, parameters)
        if step is None or response_format is not None:
            self._send_prompt(window, -1, probe, answer.step, pinned_parameters)
        return answer

    def _read_stored_rows(self) -> None:
        if not self._output_path.is_file():
            raise ConfigurationError(
                f"--output {self._output_path} is not a regular file; a job resumes from that file"
            )
        advice = "choose another --output, or repeat the first run's prompts and options"
        with self._output_path.open("rb") as file:
            for index, line in enumerate(file):
                # A crash leaves the start of a row, and a power loss can leave zeros.
                if not line.endswith(b"\n") and _ROW_PREFIX.startswith(
                    line.rstrip(b"\0")[: len(_ROW_PREFIX)]
                ):
                    return
                try:
                    row = msgspec.json.decode(line, type=AnswerRow)
                except (msgspec.DecodeError, UnicodeDecodeError):
                    row = None
                if (
                    not row
                    or index >= len(self._prompts)
                    or row.request_hash != self._hash_request(index)
                ):
                    raise ConfigurationError(
                        f"line {index + 1} of {self._output_path} is not from this job; {advice}"
                    )
                self.version = row.step, row.weights_hash
                self._stored_size += len(line)
                self._count_row(row)

    def _count_row(self, row: AnswerRow) -> None:
        self.row_count += 1
        self.error_count += row.error is not None
        self.truncated_count += row.finish_reason == "length"

    def _hash_request(self, index: int) -> str:
        request = self._prompts[index], self._is_chat, self._parameters
        return hashlib.sha256(msgspec.json.encode(request)).hexdigest()[:16]

    def _answer_row(self, window: RequestWindow, index: int) -> AnswerRow:
        assert self.version is not None
        (step, weights_hash), prompt = self.version, self._prompts[index]
        row = AnswerRow(
            row=index + 1,
            id=prompt.id,
            step=step,
            weights_hash=weights_hash,
            request_hash=self._hash_request(index),
        )
        try:
            answer = self._send_prompt(window, index, prompt, step, self._parameters)
        except ConfigurationError as error:
            row.error = str(error)
            return row
        if answer.weights_hash != weights_hash:
            raise ConfigurationError(f"{self._output_path} is from another consortium's weights")
        row.text, row.finish_reason, row.run = answer.text, answer.finish_reason, answer.run
        return row

    def _send_prompt(
        self,
        window: RequestWindow,
        index: int,
        prompt: Prompt,
        step: int | None,
        parameters: dict[str, Any],
    ) -> Answer:
        with window.open_row(index):
            while True:
                size = window.wait_for_turn(index)
                try:
                    answer = self._request_answer(prompt, step, parameters)
                except (SiteError, ReadRefusedError) as error:
                    is_final = isinstance(error, SiteError) and error.status in range(400, 500)
                    if is_final or window.record_failure(index, size) > OUTAGE_TIMEOUT_S:
                        raise
                    # Of the threads that fail in the same way, only one gets its own error back.
                    if self._reported_errors.setdefault(str(error), error) is error:
                        self._report_outage(str(error))
                    time.sleep(RETRY_INTERVAL_S)
                else:
                    window.record_answer()
                    return answer

    def _request_answer(
        self, prompt: Prompt, step: int | None, parameters: dict[str, Any]
    ) -> Answer:
        if prompt.prompt and not self._is_chat:
            return self._client.complete(prompt.prompt, step=step, **parameters)
        messages = prompt.messages or [{"role": "user", "content": prompt.prompt}]
        return self._client.chat(messages, step=step, **parameters)
