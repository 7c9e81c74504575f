import sqlite3
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from parallax_walk.admin.audit import audit_rows, audit_state_directory
from parallax_walk.config.keys import load_private_key
from parallax_walk.protocol.forks import Fork
from parallax_walk.protocol.records import (
    INITIAL_BALLOT,
    Ballot,
    Certificate,
    Entry,
    Holder,
    Kind,
    LedgerRow,
    Signature,
    encode_vote,
)
from parallax_walk.storage.layout import FORK_KEY, get_manifest_key
from parallax_walk.storage.state_directory import StateDirectory
from tests.admin.consortia import create_consortium, run_command


class Ledger:
    """Slots 1 to 10. Slot 6 closes a term; slots 3, 6 and 8 have certificates."""

    def __init__(self, directory):
        self.directory = directory
        self.authority = create_consortium(directory)
        self.manifest = self.authority.load_manifest()
        self.rows = []
        self.append_row(Kind.REGENERATE, ballot=Ballot(1, 0, 1))
        for slot in range(2, 11):
            committee = self.manifest.genesis.child_acceptors if slot == 6 else None
            self.append_row(Kind.UPDATE, 5 * (slot in (3, 6, 8)), next_acceptors=committee)

    def append_row(self, kind, vote_count=0, **fields):
        parent = self.rows[-1].record if self.rows else self.manifest.genesis
        defaults = {"ballot": parent.child_ballot, "next_acceptors": None}
        record = parent.replace_fields(
            slot=parent.slot + 1,
            epoch=parent.epoch + (kind is not Kind.UPDATE),
            step=parent.step + (kind is Kind.UPDATE),
            kind=kind,
            parent_hash=parent.hash,
            author=0,
            next_holder=Holder(0, 1),
            term=parent.child_term,
            acceptors=parent.child_acceptors,
            **defaults | fields,
        )
        votes = tuple(self.sign_vote(record, site) for site, _ in record.acceptors[:vote_count])
        self.rows.append(LedgerRow(record, Certificate(record.ballot, votes) if votes else None))

    def append_recovery(self, generation):
        """Return the manifest that signs the new recovery record."""
        committee = self.manifest.genesis.child_acceptors
        self.append_row(
            Kind.RECOVER, generation=generation, next_acceptors=committee, ballot=INITIAL_BALLOT
        )
        entry = Entry(self.rows[-1].record, b"")
        self.append_row(Kind.UPDATE, 5)
        return replace(self.manifest, serial=1 + generation, generation=generation, recovery=entry)

    def sign_vote(self, record, site):
        key = load_private_key(self.directory / f"sites/s{site}/site.key")
        return Signature(site, key.sign(encode_vote(record.hash, record.ballot)))


@pytest.fixture
def ledger(tmp_path):
    return Ledger(tmp_path)


def test_valid_ledger_passes_with_an_unverified_tail(ledger):
    report = audit_rows(ledger.rows, [ledger.manifest])
    assert (report.errors, report.gaps, report.step) == ([], [], 9)
    assert (report.verified_row_count, report.unverified_tail_count) == (8, 2)


def test_retention_horizon_and_gaps_are_reported(ledger):
    report = audit_rows(ledger.rows[1:4] + ledger.rows[6:], [ledger.manifest])
    assert (report.errors, report.first_slot, report.gaps) == ([], 2, [(5, 6)])
    assert report.verified_row_count == 4


def test_edited_record_breaks_the_hash_chain(ledger):
    ledger.rows[3] = LedgerRow(ledger.rows[3].record.replace_fields(weights_hash=b"x"), None)
    errors = audit_rows(ledger.rows, [ledger.manifest]).errors
    assert errors == ["slot 5: parent_hash does not follow from its parent"]


def test_term_must_close_with_a_certificate(ledger):
    ledger.rows[5] = LedgerRow(ledger.rows[5].record, None)
    for rows in (ledger.rows, ledger.rows[:6]):
        errors = audit_rows(rows, [ledger.manifest]).errors
        assert errors == ["slot 6 closes its term without a valid certificate"]


def test_certificate_below_the_quorum_fails(ledger):
    ledger.append_row(Kind.UPDATE, vote_count=3)
    report = audit_rows(ledger.rows, [ledger.manifest])
    assert report.errors == ["slot 11: the certificate has 3 valid votes and needs 4"]
    assert report.unverified_tail_count == 3


def test_recovery_record_needs_its_manifest_or_a_signed_descendant(ledger):
    first = ledger.append_recovery(1)
    assert audit_rows(ledger.rows, [ledger.manifest, first]).errors == []
    assert "signs this recovery" in audit_rows(ledger.rows, [ledger.manifest]).errors[0]
    second = ledger.append_recovery(2)
    assert audit_rows(ledger.rows, [ledger.manifest, second]).errors == []
    assert audit_rows(ledger.rows[:11] + ledger.rows[12:], [ledger.manifest, second]).errors == []
    assert "slot 13" in audit_rows(ledger.rows, [first]).errors[0]


def test_recovery_may_adopt_an_uncertified_term_change(ledger):
    ledger.append_row(Kind.UPDATE, next_acceptors=ledger.manifest.genesis.child_acceptors)
    ledger.append_row(Kind.UPDATE)
    report = audit_rows(ledger.rows, [ledger.append_recovery(1)])
    assert (report.errors, report.verified_row_count) == ([], 14)


def test_fork_is_reported_from_either_side(ledger):
    first, own_rows = ledger.rows[7], ledger.rows[:7]
    ledger.rows = list(own_rows)
    ledger.append_row(Kind.REGENERATE, 5, ballot=Ballot(2, 0, 1))
    second = ledger.rows[-1]
    for site, (own, other) in enumerate([(first, second), (second, first)]):
        state_directory = ledger.directory / f"sites/s{site}/state"
        with closing(StateDirectory(state_directory)) as store:
            values = {get_manifest_key(1, b""): ledger.authority.read_signed_manifest()}
            store.write_batch(values, [*own_rows, own])
            assert not run_command("audit", state_directory)["has_fork"]
            store.write_batch({FORK_KEY: msgspec.msgpack.encode(Fork(own, other))}, [])
        report = run_command("audit", state_directory, exit_code=1)
        assert report["has_fork"]
        assert f"committed slot 8 (step {own.record.step}," in report["errors"][0]
        assert other.record.hash.hex()[:12] in report["errors"][0]


def test_second_history_beyond_a_gap_is_reported(ledger):
    later = ledger.rows[0].record.replace_fields(slot=20)
    report = audit_rows([*ledger.rows, LedgerRow(later, None)], [ledger.manifest])
    assert (report.has_fork, report.gaps) == (True, [(11, 19)])


def test_command_audits_an_open_state_directory_and_finds_corruption(ledger):
    state_directory = ledger.directory / "sites/s0/state"
    with closing(StateDirectory(state_directory)) as store:
        values = {get_manifest_key(1, b""): ledger.authority.read_signed_manifest()}
        store.write_batch(values, ledger.rows)
        assert run_command("audit", state_directory)["verified_row_count"] == 8
    with closing(sqlite3.connect(state_directory / "state.db")) as database, database:
        database.execute("UPDATE ledger SET row = x'00' WHERE slot = 4")
    assert "slot 4" in run_command("audit", state_directory, exit_code=1)["errors"][0]
    ca_pem = ledger.authority.ca_file.read_bytes()
    assert audit_state_directory(state_directory, ca_pem).row_count == 3
