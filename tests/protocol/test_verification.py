import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Certificate, Entry, Kind, Record, Signature, encode_vote
from parallax_walk.protocol.verification import check_chain, verify_certificate
from tests.protocol.chains import FIRST_BALLOT, SECOND_BALLOT, append_record, create_started_chain

PRIVATE_KEYS = [Ed25519PrivateKey.from_private_bytes(bytes([site] * 32)) for site in range(8)]
PUBLIC_KEYS = [[key.public_key().public_bytes_raw()] for key in PRIVATE_KEYS]
RECORD = create_started_chain(1).tail


def sign_votes(sites, ballot=FIRST_BALLOT, record=RECORD):
    data = encode_vote(record.hash, ballot)
    return tuple(Signature(site, PRIVATE_KEYS[site].sign(data)) for site in sites)


@pytest.mark.parametrize(
    "fourth_vote",
    [(), sign_votes([0]), sign_votes([7]), sign_votes([4], SECOND_BALLOT), (Signature(-1, b""),)],
    ids=["missing", "repeated", "not an acceptor", "other ballot", "unknown site"],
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
    record = Record(data)
    assert record.hash.hex() == "fd5a30b3993e35644467c12e9a4d76518facb02143bc712e2f7243612ec9f316"
    assert (record.format_version, record.slot, record.next_holder) == (1, 2, RECORD.next_holder)
    assert (record.acceptors, record.published) == (RECORD.acceptors, RECORD.published)
    votes = sign_votes(range(5), record=record)
    verify_certificate(record, Certificate(FIRST_BALLOT, votes), PUBLIC_KEYS)
    with pytest.raises(InvalidMessageError, match="needs 5"):
        verify_certificate(record, Certificate(FIRST_BALLOT, votes[:4]), PUBLIC_KEYS)
