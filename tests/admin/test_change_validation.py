"""The authority signs nothing that a node cannot run, and a repeated command completes its work."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from parallax_walk.admin import authority as authority_module
from parallax_walk.admin import changes
from parallax_walk.admin.distribution import check_push_safety, push_manifest
from parallax_walk.config.manifest import Link, Site
from parallax_walk.config.model import TrainingSettings
from parallax_walk.errors import ConfigurationError
from tests.admin.consortia import create_consortium, run_command
from tests.admin.test_distribution import RUNNING, list_sites


@pytest.fixture
def authority(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return create_consortium(tmp_path, site_count=12)


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("set training.delay_tolerance=1e308", "delay_tolerance must be from"),
        ("set training.sequence_length=4096", "context of parallax-tiny has 2048"),
        ("set training.warmup_steps=1000000000", "lower warmup_steps"),
        ("set walk.visit_deadline_s=0.01", "visit_deadline_s must be from 1"),
        ("set walk.publish_interval_s=1e308", "publish_interval_s must be from"),
        ("update s1 --uplink-mbit-s 1e-300", "uplink_mbit_s of s1 must be from"),
        ("link s1 s2 --rtt-ms 1e308", "rtt_ms of the link between s1 and s2 must be from"),
    ],
)
def test_value_that_no_node_can_run_is_not_signed(authority, command, expected):
    with pytest.raises(ConfigurationError, match=expected):
        run_command("consortium", *command.split())
    assert authority.load_manifest().serial == 1


def test_longer_sequence_needs_only_the_configuration_of_the_model(
    authority, tmp_path, monkeypatch
):
    manifest = authority.load_manifest()
    manifest = replace(manifest, model=replace(manifest.model, tiny=None, name="/absent/model"))
    monkeypatch.setattr(authority_module.Authority, "load_manifest", lambda _: manifest)
    command = ("consortium", "set", "training.sequence_length=301")
    with pytest.raises(ConfigurationError, match="--model-directory"):
        run_command(*command)
    (tmp_path / "config.json").write_text('{"model_type": "gpt2", "n_positions": 300}')
    with pytest.raises(ConfigurationError, match="has 300 tokens"):
        run_command(*command, "--model-directory", tmp_path)


def test_depth_is_bounded_under_any_signed_delay_tolerance():
    settings = TrainingSettings(lookahead_depth="auto", delay_tolerance=1e308)
    assert all(0 <= settings.get_lookahead_depth(step) <= 4096 for step in (0, 1, 1000))


def test_repeated_command_completes_an_interrupted_signature(authority):
    original = authority.manifest_file.read_bytes()
    run_command("consortium", "revoke", "s1")
    authority.manifest_file.write_bytes(original)
    run_command("consortium", "revoke", "s1")
    assert authority.verify_manifest(authority.manifest_file.read_bytes()).revoked_public_keys


@pytest.mark.parametrize("unreachable_indices", [range(11), range(4), range(4, 10)])
def test_node_that_is_cut_off_cannot_judge_a_removal(authority, unreachable_indices):
    current = authority.load_manifest()
    sites = list_sites(*(f"s{index}" for index in unreachable_indices))
    changed = changes.remove_site(current, f"s{unreachable_indices[0]}")
    with pytest.raises(ConfigurationError, match="push at another node"):
        check_push_safety(current, changed, RUNNING, sites)
    check_push_safety(changed, replace(changed, name="other"), RUNNING, sites)


def test_push_keeps_a_majority_of_members_connected(authority):
    current = changed = authority.load_manifest()
    sites = list_sites(*(f"s{index}" for index in range(7, 12)))
    changed = changes.add_site(changed, Site("first", "r0", (b"1",)), [])
    check_push_safety(current, changed, RUNNING, sites)
    second = changes.add_site(changed, Site("second", "r0", (b"2",)), [])
    for manifest in (second, changes.remove_site(changed, "s0")):
        with pytest.raises(ConfigurationError, match="the walk needs a majority"):
            check_push_safety(current, manifest, RUNNING, sites)


def test_push_refuses_links_that_connect_the_majority_only_through_a_stopped_site(authority):
    current = authority.load_manifest()
    changed = replace(current, links=tuple(Link(index, index + 1) for index in range(11)))
    check_push_safety(current, changed, RUNNING, list_sites("s11"))
    with pytest.raises(ConfigurationError, match="only 6 of 12"):
        check_push_safety(current, changed, RUNNING, list_sites("s6"))


def test_revoked_site_counts_as_no_path_and_no_vote(authority):
    neighbor_ids = run_command("consortium", "show")["members"][0]["neighbors"]
    run_command("consortium", "revoke", neighbor_ids[0])
    for site_id in neighbor_ids[2:]:
        run_command("consortium", "unlink", "s0", site_id)
    with pytest.raises(ConfigurationError, match="paths from s0 lead through revoked"):
        run_command("consortium", "unlink", "s0", neighbor_ids[1])
    assert "paths from s0" in str(run_command("consortium", "revoke", neighbor_ids[1])["warnings"])
    results = [run_command("consortium", "revoke", f"s{index}") for index in (0, 5, 6, 7, 8)]
    assert ["walk pauses" in str(result) for result in results[::4]] == [False, True]


def test_push_at_the_node_of_a_revoked_site_is_refused(authority):
    run_command("consortium", "revoke", "s1")
    installed = authority.read_signed_manifest()
    client = SimpleNamespace(
        get_signed_manifest=lambda: installed,
        get_status=lambda: SimpleNamespace(site_id="s1", **vars(RUNNING)),
        list_sites=list_sites,
        list_versions=list,
        install_manifest=lambda _: None,
    )
    run_command("consortium", "revoke", "s2")
    with pytest.raises(ConfigurationError, match="s1 is revoked"):
        push_manifest(client, authority.read_signed_manifest())
