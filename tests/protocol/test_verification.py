import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from parallax_walk.errors import InvalidMessageError
from parallax_walk.protocol.chain import Chain
from parallax_walk.protocol.records import Certificate, Entry, Kind, Signature, encode_vote
from parallax_walk.protocol.verification import check_chain, verify_certificate
from tests.protocol.chains import FIRST_BALLOT, SECOND_BALLOT, append_record, create_started_chain

PRIVATE_KEYS = [Ed25519PrivateKey.from_private_bytes(bytes([site] * 32)) for site in range(8)]
PUBLIC_KEYS = [[key.public_key().public_bytes_raw()] for key in PRIVATE_KEYS]
RECORD = create_started_chain(1).tail


def sign_votes(sites, ballot=FIRST_BALLOT):
    data = encode_vote(RECORD.hash, ballot)
    return tuple(Signature(site, PRIVATE_KEYS[site].sign(data)) for site in sites)


@pytest.mark.parametrize(
    "fifth_vote",
    [(), sign_votes([0]), sign_votes([7]), sign_votes([4], SECOND_BALLOT), (Signature(-1, b""),)],
    ids=["missing", "repeated", "not an acceptor", "other ballot", "unknown site"],
)
def test_certificate_needs_five_distinct_acceptors_in_one_ballot(fifth_vote):
    verify_certificate(RECORD, Certificate(FIRST_BALLOT, sign_votes(range(5))), PUBLIC_KEYS)
    certificate = Certificate(FIRST_BALLOT, sign_votes(range(4)) + fifth_vote)
    with pytest.raises(InvalidMessageError, match="4 valid votes"):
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


def test_record_encoding_is_stable():
    assert RECORD.hash.hex() == "fd5a30b3993e35644467c12e9a4d76518facb02143bc712e2f7243612ec9f316"
