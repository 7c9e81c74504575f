"""A state directory written by release 0.1.0 must open whole.

`release_0_1_0/` is site s000 of a 4-site testbed cluster with synthetic notes, stopped by SIGTERM.
Never regenerate it with a later release.
"""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from parallax_walk.adapter.codec import decode_weights
from parallax_walk.admin.audit import audit_state_directory
from parallax_walk.config.signed_manifest import verify_manifest
from parallax_walk.protocol.acceptor import AcceptorState
from parallax_walk.protocol.records import Voter
from parallax_walk.storage import layout
from parallax_walk.storage.state_directory import StateDirectory
from parallax_walk.walk.state import decode_walk_state, get_data_position

FIXTURE_DIRECTORY = Path(__file__).with_name("release_0_1_0")
CA_CERTIFICATE_PEM = (FIXTURE_DIRECTORY / "ca.crt").read_bytes()
LAST_SLOT = 13


@pytest.fixture
def store(tmp_path):
    shutil.copytree(FIXTURE_DIRECTORY / "state", tmp_path / "state")
    with closing(StateDirectory(tmp_path / "state")) as store:
        yield store


def read_chain(store):
    return layout.decode_stored(store.read_value(layout.ACCEPTOR_KEY), AcceptorState).chain


def test_site_keeps_its_store_id_manifest_and_walk_state(store):
    chain = read_chain(store)
    assert chain.anchor.slot == store.get_ledger_end() == LAST_SLOT
    assert Voter(0, store.store_id) in chain.anchor.child_acceptors
    manifest = verify_manifest(store.read_value(layout.MANIFEST_KEY), CA_CERTIFICATE_PEM)
    assert [site.site_id for site in manifest.sites] == ["s000", "s001", "s002", "s003"]
    walk_state = decode_walk_state(chain.entries[0].walk_state)
    assert (walk_state.round, walk_state.route[:3]) == (4, (3, 1, 2))
    assert [get_data_position(walk_state, site) for site in range(4)] == [12] * 4


def test_every_ledger_row_passes_the_audit(store, tmp_path):
    report = audit_state_directory(tmp_path / "state", CA_CERTIFICATE_PEM)
    assert (report.errors, report.gaps) == ([], [])
    assert (report.verified_row_count, report.step) == (LAST_SLOT, 12)


def test_every_snapshot_and_diff_decodes_to_its_hash(store):
    base_hashes = dict(map(layout.parse_blob_name, store.list_blobs()))

    def load_weights(weights_hash):
        base_hash = base_hashes[weights_hash]
        blob = store.read_blob(layout.get_blob_name(weights_hash, base_hash))
        return decode_weights(blob, base_hash and load_weights(base_hash))

    versions = layout.decode_versions(store.read_value(layout.VERSIONS_KEY))
    assert [version.step for version in versions] == [0, 3, 7, 11]
    expected_hashes = {item.weights_hash for item in (*versions, read_chain(store).anchor)}
    assert base_hashes.keys() == expected_hashes
    for weights_hash in expected_hashes:
        assert load_weights(weights_hash).weights_hash == weights_hash
