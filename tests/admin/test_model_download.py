"""A model download from a hub or proxy that accepts the connection and never answers."""

import os
import socket
import subprocess
import sys

PROGRAM = """
from parallax_walk.config.model import ModelSpec
from parallax_walk.model.files import find_model_directory
find_model_directory(ModelSpec("owner/model", 1, ()), None)
"""


def test_download_from_a_silent_hub_times_out(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        # The hub library reads its settings when it is imported.
        environment = {
            **os.environ,
            "HF_ENDPOINT": f"http://127.0.0.1:{listener.getsockname()[1]}",
            "HF_HOME": str(tmp_path),
            "HF_HUB_OFFLINE": "0",
            "HF_HUB_DOWNLOAD_TIMEOUT": "1",
            "no_proxy": "127.0.0.1",
        }
        result = subprocess.run(
            [sys.executable, "-c", PROGRAM], env=environment, capture_output=True, timeout=120
        )
    assert b"cannot be downloaded" in result.stderr
    assert b"timed out" in result.stderr
