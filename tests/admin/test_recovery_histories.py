"""Which of two conflicting recoveries a site's record belongs to."""

import pytest

from parallax_walk.config.manifest import RecoveryHistory
from parallax_walk.config.recovery_histories import select_history, set_histories
from parallax_walk.protocol.records import Entry, Kind
from tests.admin.consortia import create_consortium

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="records of 0.4.0 list no earlier elections"
)


@pytest.mark.parametrize("has_earlier_elections", [True, pytest.param(False, marks=OPEN_BUG)])
def test_record_selects_the_recovery_from_which_it_descends(tmp_path, has_earlier_elections):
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
    assert select_history(set_histories(manifest, histories), record).recovery.record == own_root
