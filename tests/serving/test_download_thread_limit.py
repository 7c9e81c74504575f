"""Downloads at a node whose process cannot start a thread."""

import asyncio
import tempfile
import threading

import pytest

from parallax_walk.serving.version_routes import Archive, VersionRoutes


def refuse_start(thread):
    raise RuntimeError("can't start new thread")


@pytest.fixture
def archive_file():
    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(b"content")
        yield file


def test_download_continues_once_a_thread_starts(archive_file, monkeypatch):
    async def read_chunk():
        routes = VersionRoutes(None, None, None)
        monkeypatch.setattr(threading.Thread, "start", refuse_start)
        task = asyncio.create_task(routes._read_chunk(Archive(archive_file), 0))
        await asyncio.sleep(0)
        monkeypatch.undo()
        return await task

    assert asyncio.run(read_chunk()) == b"content"


def test_archive_is_closed_without_a_thread(archive_file, monkeypatch):
    archive = Archive(archive_file)
    monkeypatch.setattr(threading.Thread, "start", refuse_start)
    del archive
    assert archive_file.closed
