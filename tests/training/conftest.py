import pytest

from tests.training.worker_setup import ForkServer


@pytest.fixture(scope="session")
def fork_server(tmp_path_factory):
    server = ForkServer(tmp_path_factory.mktemp("fork") / "worker.sock")
    yield server
    server.stop()
