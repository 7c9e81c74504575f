"""The certificates that a manifest carries."""

from collections.abc import Iterable
from datetime import datetime

from cryptography import x509

from parallax_walk.config.keys import get_public_key
from parallax_walk.config.manifest import Manifest


def has_other_ca(first: Manifest, second: Manifest) -> bool:
    """Return whether two copies of the authority have each rotated the CA."""
    return any(a != b for a, b in zip(first.ca_certificates, second.ca_certificates, strict=False))


def select_certificate(known: x509.Certificate, manifest: Manifest | None) -> x509.Certificate:
    """Return the later issued of `known` and the manifest's certificate of the same key."""
    renewed = find_certificate(manifest, get_key_bytes(known)) if manifest else None
    return max(renewed or known, known, key=_get_issue_order)


def find_certificate(manifest: Manifest, public_key: bytes) -> x509.Certificate | None:
    encodings = (item for item in manifest.certificates if public_key in item)
    candidates = map(x509.load_der_x509_certificate, encodings)
    return next((item for item in candidates if get_key_bytes(item) == public_key), None)


def merge_certificates(manifest: Manifest, others: Iterable[bytes]) -> tuple[bytes, ...]:
    """Return the last issued certificate of each member's current key."""
    encodings = {x509.load_der_x509_certificate(x): x for x in (*manifest.certificates, *others)}
    newest = {get_key_bytes(x): encodings[x] for x in sorted(encodings, key=_get_issue_order)}
    keys = (site.public_keys[-1] for site in manifest.sites if manifest.is_admitted(site))
    return tuple(newest[key] for key in keys if key in newest)


def get_key_bytes(certificate: x509.Certificate) -> bytes:
    return get_public_key(certificate).public_bytes_raw()


def _get_issue_order(certificate: x509.Certificate) -> tuple[datetime, datetime]:
    return certificate.not_valid_before_utc, certificate.not_valid_after_utc
