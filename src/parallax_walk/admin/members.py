"""The members of a manifest, joined with the authority's record of their certificates."""

from datetime import date

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from parallax_walk.admin.authority import Authority
from parallax_walk.admin.certificates import get_key_fingerprint
from parallax_walk.config.keys import get_certificate_serial, get_public_key
from parallax_walk.config.manifest import Manifest, Site


class Member(msgspec.Struct, frozen=True):
    """`certificate_expiry` is None if the authority has no unrevoked certificate of the key."""

    site_id: str
    region: str
    address: str | None
    key_fingerprint: str
    certificate_expiry: date | None
    neighbors: list[str]
    is_revoked: bool


def get_newest_key(site: Site) -> Ed25519PublicKey:
    return Ed25519PublicKey.from_public_bytes(site.public_keys[-1])


def list_members(authority: Authority, manifest: Manifest) -> list[Member]:
    neighbors: list[list[str]] = [[] for _ in manifest.sites]
    for link in manifest.links:
        neighbors[link.a].append(manifest.sites[link.b].site_id)
        neighbors[link.b].append(manifest.sites[link.a].site_id)
    return [
        Member(
            site.site_id,
            site.region,
            site.address,
            get_key_fingerprint(get_newest_key(site)),
            _get_certificate_expiry(authority, manifest, site),
            sorted(neighbors[index]),
            authority.is_key_revoked(manifest, site),
        )
        for index, site in enumerate(manifest.sites)
        if not site.removed
    ]


def _get_certificate_expiry(authority: Authority, manifest: Manifest, site: Site) -> date | None:
    return max(
        (
            certificate.not_valid_after_utc.date()
            for certificate in authority.list_certificates(site.site_id)
            if get_public_key(certificate) == get_newest_key(site)
            and not manifest.is_revoked(get_certificate_serial(certificate), site.public_keys[-1])
        ),
        default=None,
    )
