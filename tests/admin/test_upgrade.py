"""`consortium upgrade`, and manifests and hellos of other protocol levels."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.faults.rolling_upgrade import run_upgrade
from parallax_walk.admin.reconciliation import sign_reconciliation
from parallax_walk.admin.upgrade import check_readiness
from parallax_walk.config.signed_manifest import decode_unverified_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.overlay.link_messages import create_hello, find_level_refusal
from parallax_walk.protocol import levels
from parallax_walk.status import SiteStatus
from tests.admin.consortia import run_command


@pytest.fixture
def next_release(monkeypatch):
    monkeypatch.setattr(levels, "SUPPORTED_LEVELS", levels.LevelRange(1, 2))


def test_real_nodes_change_their_wire_format_site_by_site(tmp_path):
    assert asyncio.run(run_upgrade(tmp_path, 5, 1, 0, None))["violations"] == []


def test_order_is_signed_once_and_survives_a_reconciliation(authorities, next_release):
    authority, copy = authorities
    command = ("consortium", "upgrade", "--offline", "--authority", copy.directory)
    assert run_command(*command, "--dry-run")["protocol_level"] == 1
    assert run_command(*command)["serial"] == run_command(*command)["serial"] == 2
    with pytest.raises(ConfigurationError, match="lowers protocol_level"):
        copy.sign_successor(replace(copy.load_manifest(), protocol_level=1))
    run_command("consortium", "pause", "--authority", authority.directory)
    assert sign_reconciliation(authority, [copy.load_manifest()])[0].protocol_level == 2


def test_unknown_fields_are_tolerated_only_above_the_supported_level(authorities):
    envelope = msgspec.json.decode(authorities[0].read_signed_manifest())
    fields = envelope["manifest"]
    for table in (fields, fields["sites"][0], fields["training"]["privacy"]):
        table["added_field"] = {"value": 1}
    with pytest.raises(ConfigurationError, match="added_field"):
        decode_unverified_manifest(msgspec.json.encode(envelope))
    fields["protocol_level"] = 2
    manifest = decode_unverified_manifest(msgspec.json.encode(envelope))
    assert replace(manifest, protocol_level=1, digest=b"") == replace(
        authorities[0].load_manifest(), digest=b""
    )


@pytest.mark.parametrize(
    ("own_level", "peer_levels", "peer_level", "outdated_end"),
    [
        (1, (1, 1), 1, None),
        (1, (2, 3), 2, None),
        (2, (1, 1), 1, "the peer"),
        (1, (2, 3), 3, "this site"),
        (1, (3, 4), 1, "this site"),
    ],
)
def test_link_needs_a_common_level(next_release, own_level, peer_levels, peer_level, outdated_end):
    hello = replace(create_hello(b""), levels=levels.LevelRange(*peer_levels))
    refusal = find_level_refusal(own_level, replace(hello, protocol_level=peer_level))
    assert refusal is None if outdated_end is None else outdated_end in str(refusal)


def test_readiness_names_each_site_that_would_not_go_on():
    def create_status(index):
        neighbors = [f"{other:02}" for other in (index - 1, index + 1)]
        highest = 1 if index == 17 else 2
        return SiteStatus(f"{index:02}", "r", index > 0, True, 1, neighbors, True, (1, highest))

    readiness = check_readiness(sites := [*map(create_status, range(20))], 2)
    assert (readiness.capable_count, readiness.required_count) == (16, 13)
    assert (readiness.lagging_sites, readiness.disconnected_sites) == (["17"], ["18", "19"])
    assert readiness.unreachable_sites == ["00"]
    with pytest.raises(ConfigurationError, match="0 of 20 members"):
        check_readiness(sites, 3)
