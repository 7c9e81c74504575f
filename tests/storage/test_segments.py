"""Blobs that are written together, in one segment file."""

import os
from contextlib import closing

import pytest

from parallax_walk.storage.state_directory import BLOB_DIRECTORY_NAME, StateDirectory
from parallax_walk.storage.store import MissingBlobError

BLOBS = {"first": b"1" * 100, "empty": b"", "last": b"3" * 7}


def read_blobs(store):
    return {name: store.read_blob(name) for name in store.list_blobs()}


def list_files(path):
    return list((path / BLOB_DIRECTORY_NAME).iterdir())


def test_blobs_share_a_file_and_its_syncs(tmp_path, monkeypatch):
    with closing(StateDirectory(tmp_path)) as store:
        descriptors = []
        monkeypatch.setattr(os, "fsync", descriptors.append)
        store.write_blobs(BLOBS)
        assert (len(descriptors), len(list_files(tmp_path))) == (2, 1)
        assert read_blobs(store) == BLOBS
    with closing(StateDirectory(tmp_path)) as store:
        assert list(read_blobs(store).items()) == list(BLOBS.items())


def test_segment_is_deleted_with_its_last_blob(tmp_path):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_blobs(BLOBS)
        store.delete_blobs(["first", "empty"])
        assert read_blobs(store) == {"last": BLOBS["last"]}
        with pytest.raises(MissingBlobError):
            store.read_blob("first")
        store.delete_blobs(["last"])
        assert not list_files(tmp_path)


@pytest.mark.parametrize("others", [{}, {"other": b"2"}], ids=["file", "segment"])
def test_blob_that_is_written_again_replaces_its_copy_in_a_segment(tmp_path, others):
    expected = BLOBS | others | {"first": b"new"}
    with closing(StateDirectory(tmp_path)) as store:
        store.write_blobs(BLOBS)
        os.utime(*list_files(tmp_path), (1, 1))
        store.write_blobs({"first": b"new", **others})
        assert read_blobs(store) == expected
    with closing(StateDirectory(tmp_path)) as store:
        assert read_blobs(store) == expected
        store.delete_blobs(list(expected))
        assert not list_files(tmp_path)


@pytest.mark.parametrize("size", [0, 3, 25])
def test_segment_with_a_damaged_index_is_kept_and_lists_nothing(tmp_path, size):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_blobs(BLOBS)
        (path,) = list_files(tmp_path)
        store.write_blob("single", b"4")
    path.write_bytes(path.read_bytes()[:size])
    with closing(StateDirectory(tmp_path)) as store:
        assert read_blobs(store) == {"single": b"4"}
    assert path.exists()
