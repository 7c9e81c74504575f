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


def open_with_unreadable_segment(path):
    """Return the store, and a function that makes the segment of BLOBS readable."""
    with closing(StateDirectory(path)) as store:
        store.write_blobs(BLOBS)
    (segment_path,) = list_files(path)
    segment_path.rename(path / "moved")
    segment_path.mkdir()

    def repair_segment():
        segment_path.rmdir()
        (path / "moved").rename(segment_path)

    return StateDirectory(path), repair_segment


def test_unreadable_segment_is_kept_and_read_again(tmp_path):
    store, repair_segment = open_with_unreadable_segment(tmp_path)
    with closing(store):
        assert store.reread_unlisted_files(deletes_damaged=True) == []
        assert (store.count_unlisted_files(), store.list_blobs()) == (1, [])
        repair_segment()
        assert store.reread_unlisted_files(deletes_damaged=True) == list(BLOBS)
        assert (store.count_unlisted_files(), read_blobs(store)) == (0, BLOBS)


@pytest.mark.parametrize("names", [["first"], list(BLOBS)])
def test_segment_that_is_read_late_replaces_no_newer_blob(tmp_path, names):
    store, repair_segment = open_with_unreadable_segment(tmp_path)
    with closing(store):
        for name in names:
            store.write_blob(name, b"new")
        repair_segment()
        assert store.reread_unlisted_files(False) == [x for x in BLOBS if x not in names]
        assert read_blobs(store) == BLOBS | dict.fromkeys(names, b"new")
        store.delete_blobs(list(BLOBS))
        assert not list_files(tmp_path)


def test_damaged_segment_is_deleted_on_request(tmp_path):
    with closing(StateDirectory(tmp_path)) as store:
        store.write_blobs(BLOBS)
    (path,) = list_files(tmp_path)
    path.write_bytes(bytes(40))
    with closing(StateDirectory(tmp_path)) as store:
        assert store.reread_unlisted_files(deletes_damaged=False) == []
        assert path.exists() and store.count_unlisted_files() == 1
        assert store.reread_unlisted_files(deletes_damaged=True) == []
        assert not path.exists() and store.count_unlisted_files() == 0
