"""A node entry point that appends every decrypted frame it receives to `frames.bin`."""

from pathlib import Path

from parallax_walk.node.main import run_node
from parallax_walk.overlay.connection import Connection


def run_capturing_node(config):
    dispatch_frame = Connection._dispatch_frame
    with (Path(config.key_file).parent / "frames.bin").open("ab", buffering=0) as file:

        def capture_frame(connection, channel, frame):
            file.write(frame)
            dispatch_frame(connection, channel, frame)

        Connection._dispatch_frame = capture_frame
        run_node(config)
