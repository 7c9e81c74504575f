"""The certificates that a manifest carries."""

from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from parallax_walk.config.ca_chain import is_issued_by
from parallax_walk.config.keys import encode_certificate, get_public_key, load_certificate_chain
from parallax_walk.config.manifest import Manifest


def has_other_ca(first: Manifest, second: Manifest) -> bool:
    """Return whether two copies of the authority have each rotated the CA."""
    return any(a != b for a, b in zip(first.ca_certificates, second.ca_certificates, strict=False))


def is_signer_retired(manifest: Manifest, current: Manifest) -> bool:
    """Return whether `manifest` is signed by another key than that of `current` or a successor."""
    return manifest.ca_certificates[: len(current.ca_certificates)] != current.ca_certificates


def select_ca_chain(signed: tuple[bytes, ...], known: tuple[bytes, ...]) -> tuple[bytes, ...]:
    """Return the successors of the CA in `known` if they extend a manifest's `signed` ones."""
    return known if known[: len(signed)] == signed else signed


class SiteChain(NamedTuple):
    certificate: x509.Certificate
    # In DER: the CA's successors, oldest first.
    ca_certificates: tuple[bytes, ...]

    def encode_pem(self) -> bytes:
        issuers = map(x509.load_der_x509_certificate, reversed(self.ca_certificates))
        return b"".join(map(encode_certificate, (self.certificate, *issuers)))


def load_site_chain(path: Path | str, manifest: Manifest | None = None) -> SiteChain:
    """Return the site's certificate and CAs from the file at `path`, updated by `manifest`.

    A restore can take the manifest back to before the rotation that issued the certificate.
    """
    certificate, *issuers = load_certificate_chain(path)
    # An operator may have appended ca.crt or another site certificate, which are no successors.
    successors = tuple(
        item.public_bytes(Encoding.DER)
        for item in reversed(issuers)
        if item.subject == certificate.issuer and not is_issued_by(item, [item])
    )
    if manifest is None:
        return SiteChain(certificate, successors)
    renewed = find_certificate(manifest, get_key_bytes(certificate)) or certificate
    return SiteChain(
        max(renewed, certificate, key=_rank_certificate),
        select_ca_chain(manifest.ca_certificates, successors),
    )


def is_valid_now(certificate: x509.Certificate) -> bool:
    return certificate.not_valid_before_utc <= datetime.now(UTC) <= certificate.not_valid_after_utc


def find_certificate(manifest: Manifest, public_key: bytes) -> x509.Certificate | None:
    encodings = (item for item in manifest.certificates if public_key in item)
    candidates = map(x509.load_der_x509_certificate, encodings)
    return next((item for item in candidates if get_key_bytes(item) == public_key), None)


def merge_certificates(manifest: Manifest, others: Iterable[bytes]) -> tuple[bytes, ...]:
    """Return the last issued certificate of each member's current key."""
    encodings = {x509.load_der_x509_certificate(x): x for x in (*manifest.certificates, *others)}
    newest = {get_key_bytes(x): encodings[x] for x in sorted(encodings, key=_rank_certificate)}
    keys = (site.public_keys[-1] for site in manifest.sites if manifest.is_admitted(site))
    return tuple(newest[key] for key in keys if key in newest)


def get_key_bytes(certificate: x509.Certificate) -> bytes:
    return get_public_key(certificate).public_bytes_raw()


def _rank_certificate(certificate: x509.Certificate) -> tuple[bool, datetime, datetime]:
    """The dates give the order of issue only if the authority's clock was right."""
    dates = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    return is_valid_now(certificate), *dates
