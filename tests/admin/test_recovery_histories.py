"""Which of two conflicting recoveries a site's record belongs to."""

import pytest

from parallax_walk.config.manifest import RecoveryHistory
from parallax_walk.config.recovery_histories import (
    is_history_ambiguous,
    list_possible_histories,
    set_histories,
)
from parallax_walk.protocol.records import Entry, Kind
from tests.admin.consortia import create_consortium


@pytest.mark.parametrize("has_earlier_elections", [True, False])
def test_record_excludes_a_recovery_only_by_its_elections(tmp_path, has_earlier_elections):
    manifest = create_consortium(tmp_path, site_count=5).load_manifest()
    other_root, own_root = (
        manifest.genesis.replace_fields(
            kind=Kind.RECOVER, generation=1, slot=slot, election_slot=2, election_id=slot
        )
        for slot in (8, 73)
    )
    record = own_root.replace_fields(
        kind=Kind.UPDATE,
        slot=85,
        election_slot=74,
        election_id=1,
        earlier_elections=((2, own_root.election_id),) if has_earlier_elections else (),
    )
    histories = [RecoveryHistory(Entry(root, b""), ()) for root in (other_root, own_root)]
    manifest = set_histories(manifest, histories)
    roots = {history.entry.record for history in list_possible_histories(manifest, record)}
    assert roots == ({own_root} if has_earlier_elections else {own_root, other_root})
    assert is_history_ambiguous(manifest, record) != has_earlier_elections
    assert not is_history_ambiguous(manifest, own_root)
