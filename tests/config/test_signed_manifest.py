import codecs
import random

import pytest
from msgspec.structs import replace

from parallax_walk.admin import changes
from parallax_walk.admin.authority import Authority
from parallax_walk.config.manifest import Link
from parallax_walk.config.manifest_lineage import check_successor
from parallax_walk.config.signed_manifest import sign_manifest
from parallax_walk.errors import ConfigurationError
from parallax_walk.protocol.records import Entry
from tests.admin.consortia import create_consortium


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    return create_consortium(tmp_path_factory.mktemp("consortium"))


def test_signature_survives_crlf_and_a_byte_order_mark(authority):
    saved = codecs.BOM_UTF8 + authority.read_signed_manifest().replace(b"\n", b"\r\n")
    assert authority.verify_manifest(saved) == authority.load_manifest()


def test_manifest_from_another_ca_is_refused(authority, tmp_path):
    with pytest.raises(ConfigurationError, match="signature"):
        Authority.create(tmp_path).verify_manifest(authority.read_signed_manifest())


def test_corrupt_file_is_refused_or_decodes_to_the_signed_manifest(authority):
    signed, expected = authority.read_signed_manifest(), authority.load_manifest()
    generator = random.Random(0)
    refusal_count = 0
    for _ in range(300):
        corrupt = bytearray(signed)
        corrupt[generator.randrange(len(signed))] = generator.randrange(256)
        try:
            assert authority.verify_manifest(bytes(corrupt)) == expected
        except ConfigurationError:
            refusal_count += 1
    assert refusal_count > 250


def test_unknown_format_version_is_named(authority):
    signed = sign_manifest(replace(authority.load_manifest(), format_version=9), authority.ca_key)
    with pytest.raises(ConfigurationError, match="format version 9"):
        authority.verify_manifest(signed)


@pytest.mark.parametrize(
    ("link", "message"),
    [(Link(0, 0), "itself"), (Link(0, 99), "unknown site"), (Link(4, 0), "twice")],
)
def test_invalid_link_is_never_signed(authority, link, message):
    manifest = authority.load_manifest()
    with pytest.raises(ConfigurationError, match=message):
        sign_manifest(replace(manifest, links=(Link(0, 4), link)), authority.ca_key)


def test_successor_keeps_everything_that_nodes_rely_on(authority):
    first = authority.load_manifest()
    old = changes.revoke_certificates(changes.remove_site(first, "s7"), ["ab"])
    old = replace(
        old, generation=1, recovery=Entry(first.genesis.replace_fields(generation=1), b"")
    )
    new = replace(old, serial=5)
    check_successor(old, new)
    invalid_successors = {
        "serial": old,
        "genesis": replace(new, genesis=old.genesis.replace_fields(parent_hash=b"x")),
        "model": replace(new, model=replace(old.model, seed=1)),
        "generation 0": replace(new, generation=0),
        "fewer": replace(new, sites=old.sites[:-1]),
        "index 0": replace(new, sites=(*old.sites[1::-1], *old.sites[2:])),
        "key of s0": replace(new, sites=old.sites[::-1]),
        "public key": changes.update_site(new, "s0", public_keys=(bytes(32),)),
        "removed site": replace(new, sites=first.sites),
        "revocation": replace(new, revoked_certificate_serials=()),
        "recovery record": replace(new, recovery=None),
    }
    for message, successor in invalid_successors.items():
        with pytest.raises(ConfigurationError, match=message):
            check_successor(old, successor)
