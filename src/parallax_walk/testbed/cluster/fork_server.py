"""Runs a worker fork server. Run as a module with a socket path and a settings file."""

import sys
from pathlib import Path

import msgspec

from parallax_walk.config.model import ModelSpec, TrainingSettings
from parallax_walk.workers.fork_server import run_fork_server

if __name__ == "__main__":
    model, training = msgspec.json.decode(
        Path(sys.argv[2]).read_bytes(), type=tuple[ModelSpec, TrainingSettings]
    )
    run_fork_server(sys.argv[1], model, training)
