"""An exported directory gets its name only once its files are on the disk."""

import os

from parallax_walk.serving.client import Client
from parallax_walk.serving.wire import format_adapter_name


def test_export_is_synced_before_and_after_the_rename(start_server, tmp_path, monkeypatch):
    destination, syncs = tmp_path / format_adapter_name(10), []

    def record_sync(descriptor):
        syncs.append((os.fstat(descriptor).st_ino, destination.exists()))

    monkeypatch.setattr(os, "fsync", record_sync)
    Client(start_server().url).export_version(tmp_path)
    expected = {(path.stat().st_ino, False) for path in (destination, *destination.iterdir())}
    assert set(syncs) >= {*expected, (tmp_path.stat().st_ino, True)}
