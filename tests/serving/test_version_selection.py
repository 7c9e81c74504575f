"""Commands that select a version from a site's list do not rely on an outdated site."""

import json
import shutil

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from parallax_walk.cli.app import app
from parallax_walk.errors import ParallaxError, ReadRefusedError
from parallax_walk.serving.client import Client
from parallax_walk.serving.step_store import StepStore
from tests.admin.consortia import create_consortium
from tests.serving.fakes import FakeBackend


def run_command(servers, *arguments):
    urls = [word for server in servers for word in ("--url", server.url)]
    result = CliRunner().invoke(app, [*arguments, "--json", *urls], catch_exceptions=False)
    return json.loads(result.stdout)


@pytest.mark.parametrize("outdated_steps", [[10, 20], [10, 30]])
def test_best_export_skips_an_outdated_site(start_server, tmp_path, outdated_steps):
    outdated, current = (start_server(FakeBackend(steps)) for steps in (outdated_steps, [30, 40]))
    for servers in ([current], [outdated, current]):
        assert run_command(servers, "export", "--best", "-o", str(tmp_path))["step"] == 30
    with pytest.raises(ReadRefusedError, match="you have seen step 40"):
        Client(outdated.url, retry_timeout_s=0).export_best_version(tmp_path)


def test_best_export_survives_a_newer_read_during_each_download(
    start_server, tmp_path, monkeypatch
):
    backend = FakeBackend([10, 20])
    client = Client(start_server(backend).url, state_directory=tmp_path)
    store, fetch_versions = (
        StepStore(tmp_path, backend.manifest.genesis.hash.hex()),
        client._request_versions,
    )
    copy_file = shutil.copyfileobj

    def copy_during_a_read(*arguments):
        store.record_step(store.read_step() + 100)
        copy_file(*arguments)

    def fetch_current_versions(*arguments):
        body = fetch_versions(*arguments)
        best, newest = body.data
        return replace(body, data=[best, replace(newest, step=max(20, store.read_step()))])

    monkeypatch.setattr(shutil, "copyfileobj", copy_during_a_read)
    client._request_versions = fetch_current_versions
    assert client.export_best_version(tmp_path / "adapters").name.endswith("10")


def test_site_that_cannot_catch_up_exports_its_best(start_server, tmp_path):
    async def refuse_read(min_step):
        raise ReadRefusedError("not caught up")

    backend = FakeBackend([10, 20])
    backend.resolve_version, backend.status_changes = refuse_read, {"is_caught_up": False}
    result = run_command([start_server(backend)], "export", "--best", "-o", str(tmp_path))
    assert result["step"] == 10


def test_missing_best_version_is_not_blamed_on_missing_losses(start_server, tmp_path):
    client = Client(start_server(FakeBackend([10, 20])).url, retry_timeout_s=0)
    fetch_versions = client._request_versions

    def fetch_versions_of_earlier_run(*arguments):
        body = fetch_versions(*arguments)
        items = [replace(item, is_best=False, held_out_loss=2.0) for item in body.data]
        return replace(body, data=items)

    client._request_versions = fetch_versions_of_earlier_run
    with pytest.raises(ParallaxError, match="best version of the current run"):
        client.export_best_version(tmp_path)


def test_list_of_a_new_site_waits_for_its_first_version(start_server):
    backend = FakeBackend([0])
    weights, backend.weights = backend.weights, {}

    async def store_first_version(min_step):
        backend.weights = weights

    backend.resolve_version = store_first_version
    assert [item["step"] for item in run_command([start_server(backend)], "versions")] == [0]


def test_versions_lists_the_site_that_is_least_behind(start_server):
    servers = [start_server(FakeBackend([step])) for step in (10, 20, 15, 30)]
    Client(servers[3].url).complete("a")
    steps = [run_command(servers[:count], "versions")[-1]["step"] for count in (1, 3, 4)]
    assert steps == [10, 20, 30]


def test_rollback_takes_the_hash_from_a_member_that_stores_the_step(start_server, tmp_path):
    authority = create_consortium(tmp_path, site_count=3)
    foreign, outdated, current = FakeBackend([5]), FakeBackend([10]), FakeBackend([10, 20])
    foreign.weights[20] = foreign.weights[5]
    for backend in (outdated, current):
        backend.manifest = replace(backend.manifest, genesis=authority.load_manifest().genesis)
    servers = [start_server(backend) for backend in (foreign, outdated, current)]
    run_command(servers, "consortium", "rollback", "20", "--authority", str(authority.directory))
    ordered = authority.load_manifest().rollback.version
    assert ordered.weights_hash == current.weights[20].weights_hash
