import shutil

import pytest

from tests.serving.fakes import FakeBackend, FakeInference, ServerThread


@pytest.fixture(autouse=True)
def isolate_client_state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "client-state"))
    for name in ("PARALLAX_URL", "PARALLAX_API_KEY", "PARALLAX_CA_FILE"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture
def chromium_path():
    path = shutil.which("chromium") or shutil.which("chromium-browser")
    if path is None:
        pytest.skip("the dashboard tests need chromium on PATH")
    return path


@pytest.fixture
def page(chromium_path):
    # The tests of the dependencies' lower bounds run without playwright.
    from playwright.sync_api import expect, sync_playwright

    expect.set_options(timeout=60_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium_path).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert errors == []


@pytest.fixture
def start_server(monkeypatch):
    servers = []

    def start_server_thread(backend=None, uses_worker=False, **api_options):
        if not uses_worker:
            monkeypatch.setattr("parallax_walk.serving.server.InferenceClient", FakeInference)
        servers.append(ServerThread(backend or FakeBackend(), **api_options))
        return servers[-1]

    yield start_server_thread
    for server in servers:
        server.close()
