import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.errors import InvalidMessageError, UnknownSiteError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.record_format_1 import wrap_records
from parallax_walk.protocol.records import (
    Certificate,
    Entry,
    Holder,
    Kind,
    Record,
    Signature,
    Voter,
    _decode_attributes,
    encode_vote,
)
from parallax_walk.protocol.verification import check_chain, check_child, verify_certificate
from tests.protocol.chains import (
    FIRST_BALLOT,
    SECOND_BALLOT,
    VOTERS,
    append_record,
    create_started_chain,
)

PRIVATE_KEYS = [Ed25519PrivateKey.from_private_bytes(bytes([site] * 32)) for site in range(8)]
PUBLIC_KEYS = [[key.public_key().public_bytes_raw()] for key in PRIVATE_KEYS]
RECORD = create_started_chain(1).tail


def sign_votes(sites, ballot=FIRST_BALLOT, record=RECORD):
    data = encode_vote(record.hash, ballot)
    return tuple(Signature(site, PRIVATE_KEYS[site].sign(data)) for site in sites)


@pytest.mark.parametrize(
    "fourth_vote",
    [
        (),
        sign_votes([0]),
        sign_votes([7]),
        sign_votes([4], SECOND_BALLOT),
        (Signature(-1, b""),),
        (Signature(8, b""),),
        sign_votes([4], record=RECORD.replace_fields(step=9)),
    ],
    ids=[
        "missing",
        "repeated",
        "not an acceptor",
        "other ballot",
        "negative site",
        "unknown site",
        "other record",
    ],
)
def test_certificate_needs_four_distinct_acceptors_in_one_ballot(fourth_vote):
    verify_certificate(RECORD, Certificate(FIRST_BALLOT, sign_votes(range(4))), PUBLIC_KEYS)
    certificate = Certificate(FIRST_BALLOT, sign_votes(range(3)) + fourth_vote)
    with pytest.raises(InvalidMessageError, match="3 valid votes"):
        verify_certificate(RECORD, certificate, PUBLIC_KEYS)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("parent_hash", b"other"),
        ("slot", 9),
        ("step", 9),
        ("epoch", 1),
        ("ballot", SECOND_BALLOT),
        ("weights_hash", b"other"),
    ],
)
def test_child_must_follow_from_its_parent(field, value):
    check_chain(append_record(create_started_chain(1), Kind.SKIP), 7)
    with pytest.raises(InvalidMessageError, match=field):
        check_chain(append_record(create_started_chain(1), Kind.SKIP, **{field: value}), 7)


def test_only_a_membership_record_that_names_both_hashes_renames_the_weights():
    chain = create_started_chain(1)
    changes = {"weights_hash": b"new", "version_hashes": (b"new", chain.tail.weights_hash)}
    check_chain(append_record(chain, Kind.MEMBERSHIP, **changes), 7)
    for kind, other_changes in [
        (Kind.SKIP, {}),
        (Kind.MEMBERSHIP, {"weights_hash": b"other"}),
        (Kind.MEMBERSHIP, {"version_hashes": (b"new", b"other")}),
    ]:
        with pytest.raises(InvalidMessageError, match="weights_hash"):
            check_chain(append_record(chain, kind, **changes | other_changes), 7)


def test_signed_bytes_of_a_vote_never_change():
    assert (
        encode_vote(b"hash", FIRST_BALLOT)
        == b"\x93\xb2parallax-walk vote\xc4\x04hash\x93\x01\x00\x01"
    )


def test_vote_is_valid_under_an_earlier_key_of_its_site():
    keys = [[*site_keys, *PUBLIC_KEYS[7]] for site_keys in PUBLIC_KEYS]
    verify_certificate(RECORD, Certificate(FIRST_BALLOT, sign_votes(range(4))), keys)


def test_certificate_of_a_single_acceptor_needs_one_vote():
    record = RECORD.replace_fields(acceptors=VOTERS[:1])
    votes = sign_votes([0], record=record)
    verify_certificate(record, Certificate(FIRST_BALLOT, votes), PUBLIC_KEYS)
    with pytest.raises(InvalidMessageError, match="needs 1"):
        verify_certificate(record.replace_fields(acceptors=()), Certificate(FIRST_BALLOT, ()), [])


@pytest.mark.parametrize(
    ("has_holder", "kind", "changes", "broken_rule"),
    [
        (True, Kind.UPDATE, {"author": 5}, "author"),
        (False, Kind.UPDATE, {}, "author"),
        (False, Kind.SKIP, {"ballot": SECOND_BALLOT}, "ballot"),
        (True, Kind.MEMBERSHIP, {}, None),
        (True, Kind.MEMBERSHIP, {"ballot": SECOND_BALLOT}, "ballot"),
        (False, Kind.MEMBERSHIP, {"ballot": SECOND_BALLOT}, None),
        (True, Kind.REGENERATE, {}, "ballot"),
        (True, Kind.RECOVER, {"generation": 1, "weights_hash": b"older"}, None),
        (True, Kind.RECOVER, {}, "generation"),
        (True, Kind.RECOVER, {"generation": 1, "step": 0}, "step"),
        (True, Kind.RECOVER, {"generation": 1, "slot": 9}, "slot"),
    ],
)
def test_only_the_holder_an_election_or_a_recovery_creates_a_child(
    has_holder, kind, changes, broken_rule
):
    chain = append_record(create_started_chain(), next_holder=Holder(2, 1) if has_holder else None)
    child = append_record(chain, kind).tail.replace_fields(**changes)
    if broken_rule is None:
        check_child(chain.tail, child)
    else:
        with pytest.raises(InvalidMessageError, match=broken_rule):
            check_child(chain.tail, child)


@pytest.mark.parametrize("site", [-1, 7])
@pytest.mark.parametrize("field", ["next_holder", "next_acceptors"])
def test_chain_names_only_sites_of_the_manifest(field, site):
    value = Holder(site, 1) if field == "next_holder" else (*VOTERS, Voter(site, 1))
    with pytest.raises(UnknownSiteError, match="outside the manifest"):
        check_chain(append_record(create_started_chain(), **{field: value}), 7)


def test_chain_needs_an_entry():
    with pytest.raises(InvalidMessageError, match="no entries"):
        check_chain(Chain(create_started_chain().certificate, ()), 7)


def test_walk_state_must_match_its_hash():
    chain = create_started_chain()
    with pytest.raises(InvalidMessageError, match="walk state"):
        check_chain(Chain(chain.certificate, (Entry(chain.anchor, b"other"),)), 7)


def test_record_of_format_1_keeps_its_hash_fields_and_quorum():
    data = bytes.fromhex(
        "dc001900020001a6757064617465c42063dc25a926d91dd1c7adf75b3814e52422a5da3ef978a7b157002e80"
        "da9e20ec0101930100019792006492016592026692036792046892056992066ac0920201c42086851ab12340"
        "fe544daef0c399cbca09fffe05e7eda05917fec3e2641d3ece1000c420af1349b9f5f9a1a6a0404dea36dcc9"
        "499bcb25c9adc112b7cc9a93cae41f326200009400c4077765696768747300c09400c4077765696768747300"
        "c0c00000c00000"
    )
    _decode_attributes.cache_clear()
    record = Record(data)
    assert (record.diff_size, record.replace_fields().get_fields()) == (0, record.get_fields())
    other_values = [b"", list(range(25)), ["text"] * 5]
    stored = [[msgspec.msgpack.decode(data)], *other_values]
    assert wrap_records(stored) == [[[data]], *other_values]
    assert record.hash.hex() == "fd5a30b3993e35644467c12e9a4d76518facb02143bc712e2f7243612ec9f316"
    assert (record.format_version, record.slot, record.next_holder) == (1, 2, RECORD.next_holder)
    assert (record.acceptors, record.published) == (RECORD.acceptors, RECORD.published)
    votes = sign_votes(range(5), record=record)
    verify_certificate(record, Certificate(FIRST_BALLOT, votes), PUBLIC_KEYS)
    with pytest.raises(InvalidMessageError, match="needs 5"):
        verify_certificate(record, Certificate(FIRST_BALLOT, votes[:4]), PUBLIC_KEYS)
