"""A store whose files are replaced while it is open refuses every write."""

import shutil
from contextlib import closing

import pytest

from parallax_walk.errors import StorageError
from parallax_walk.storage.state_directory import BLOB_DIRECTORY_NAME, DATABASE_NAME, StateDirectory


@pytest.mark.parametrize("name", ["", BLOB_DIRECTORY_NAME, DATABASE_NAME])
def test_writes_fail_after_a_restore_under_a_running_store(tmp_path, name):
    path, copy_path = tmp_path / "state", tmp_path / "copy"
    with closing(StateDirectory(path)) as store:
        store.write_blob("old", b"1")
        shutil.copytree(path, copy_path)
        (path / name).rename(tmp_path / "replaced")
        (copy_path / name).rename(path / name)
        for write in (
            lambda: store.write_batch({"key": b"value"}, ()),
            lambda: store.write_blob("new", b"2"),
            lambda: store.delete_blobs(["old"]),
        ):
            with pytest.raises(StorageError, match="replaced while the node ran; restart"):
                write()
        assert store.list_blobs() == ["old"]
