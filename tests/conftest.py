import os
import uuid

import pytest

# Tests run in parallel processes, where each library's own thread pool only spins.
os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def pytest_addoption(parser):
    parser.addoption("--seed-offset", type=int, default=0, help="Added to scripted cases' seeds.")


def pytest_configure(config):
    if offset := config.getoption("--seed-offset"):
        from tests.simulator.scripted import ScriptedSimulation

        ScriptedSimulation.seed_offset = offset


def pytest_xdist_auto_num_workers():
    """Count the usable cores. By default, xdist counts all of the machine's."""
    return len(os.sched_getaffinity(0))


@pytest.fixture(scope="session", autouse=True)
def runtime_directory(tmp_path_factory):
    """Keep the volatile counters of the tests' state directories out of /dev/shm."""
    os.environ["RUNTIME_DIRECTORY"] = str(tmp_path_factory.mktemp("run"))


@pytest.fixture(autouse=True)
def user_state_directory(tmp_path_factory):
    """Give each test its own registry of withdrawal lists. It is created on first use."""
    path = tmp_path_factory.getbasetemp() / "user-state" / uuid.uuid4().hex
    os.environ["XDG_STATE_HOME"] = str(path)
    os.environ["PARALLAX_SHARED_STATE_DIRECTORY"] = f"{path}-shared"


@pytest.fixture(scope="session")
def fork_server(tmp_path_factory):
    from tests.workers.worker_setup import ForkServer

    server = ForkServer(tmp_path_factory.mktemp("fork") / "worker.sock")
    yield server
    server.stop()
