"""Creates the CA certificate, signing requests and site certificates. All keys are Ed25519."""

import hashlib
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from parallax_walk.admin import DEFAULT_VALIDITY_DAYS
from parallax_walk.config.keys import get_common_name, get_public_key
from parallax_walk.config.loading import read_text_file
from parallax_walk.config.manifest_validation import validate_site_id
from parallax_walk.errors import ConfigurationError

CA_VALIDITY = timedelta(days=30 * 365)
# Certificates are backdated so that a peer whose clock is behind accepts a new one.
_BACKDATING = timedelta(days=1)


class EnrolmentRequest(NamedTuple):
    """The verified contents of a signing request."""

    site_id: str
    store_id: int
    public_key: Ed25519PublicKey


def encode_private_key(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def create_ca_certificate(ca_key: Ed25519PrivateKey) -> x509.Certificate:
    name = _create_name(f"Parallax Walk CA {secrets.token_hex(8)}")
    return (
        _create_builder(name, name, ca_key.public_key(), CA_VALIDITY, is_ca=True)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .sign(ca_key, None)
    )


def create_successor_certificate(
    new_key: Ed25519PublicKey, ca_key: Ed25519PrivateKey, ca_certificate: x509.Certificate
) -> x509.Certificate:
    """It keeps the CA's name, because only then does a root of path length 0 admit it.

    It also keeps the start of the validity, because no renewal could repair one in the future.
    """
    name, start = ca_certificate.subject, ca_certificate.not_valid_before_utc
    issuer_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key())
    return (
        _create_builder(name, name, new_key, CA_VALIDITY, is_ca=True, start=start)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(issuer_key_id, critical=False)
        .sign(ca_key, None)
    )


def create_signing_request(site_id: str, store_id: int, site_key: Ed25519PrivateKey) -> bytes:
    """Return a PEM PKCS #10 request. The subject's serialNumber attribute holds `store_id`."""
    subject = x509.Name(
        [*_create_name(site_id), x509.NameAttribute(NameOID.SERIAL_NUMBER, str(store_id))]
    )
    request = x509.CertificateSigningRequestBuilder().subject_name(subject).sign(site_key, None)
    return request.public_bytes(Encoding.PEM)


def load_signing_request(path: Path) -> EnrolmentRequest:
    try:
        request = x509.load_pem_x509_csr(read_text_file(path).encode())
        [store_id_attribute] = request.subject.get_attributes_for_oid(NameOID.SERIAL_NUMBER)
        store_id = int(store_id_attribute.value)
    except ValueError:
        raise ConfigurationError(
            f"{path} is not a signing request written by `parallax site init`"
        ) from None
    if not request.is_signature_valid:
        raise ConfigurationError(f"the signature of the signing request {path} is invalid")
    site_id = get_common_name(request)
    validate_site_id(site_id)
    return EnrolmentRequest(site_id, store_id, get_public_key(request))


def load_signing_requests(directory: Path, site_ids: Sequence[str]) -> list[EnrolmentRequest]:
    """Return the request of each of `site_ids` from the `*.csr` files under `directory`."""
    requests: dict[str, EnrolmentRequest] = {}
    for path in sorted(directory.rglob("[!.]*.csr")):
        request = load_signing_request(path)
        if requests.setdefault(request.site_id, request) != request:
            raise ConfigurationError(
                f"{directory} holds different signing requests for {request.site_id}; keep only "
                "the newest"
            )
    if missing_ids := [site_id for site_id in site_ids if site_id not in requests]:
        raise ConfigurationError(f"{directory} has no signing request for {', '.join(missing_ids)}")
    if unlisted_ids := sorted(set(requests).difference(site_ids)):
        raise ConfigurationError(
            f"{directory} has signing requests from sites that are not in the site list: "
            + ", ".join(unlisted_ids)
        )
    return [requests[site_id] for site_id in site_ids]


def get_key_fingerprint(public_key: Ed25519PublicKey) -> str:
    """Return a digest that a site and the authority compare to authenticate a request."""
    digest = hashlib.sha256(public_key.public_bytes_raw()).digest()
    return digest[:16].hex("-", 2)


def create_site_certificate(
    site_id: str,
    public_key: Ed25519PublicKey,
    ca_key: Ed25519PrivateKey,
    ca_certificate: x509.Certificate,
    validity: timedelta = timedelta(days=DEFAULT_VALIDITY_DAYS),
) -> x509.Certificate:
    """Return a certificate for a TLS client and server whose common name is `site_id`."""
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    issuer_key_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key())
    subject = _create_name(site_id)
    return (
        _create_builder(subject, ca_certificate.subject, public_key, validity, is_ca=False)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(issuer_key_id, critical=False)
        .sign(ca_key, None)
    )


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: Ed25519PublicKey,
    validity: timedelta,
    is_ca: bool,
    start: datetime | None = None,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(start or now - _BACKDATING)
        .not_valid_after(now + validity)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )
