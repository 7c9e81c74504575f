"""Loads Ed25519 keys and X.509 certificates. A site uses one key for TLS and for its votes."""

import grp
import os
import pwd
import stat
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from parallax_walk.config.loading import read_text_file
from parallax_walk.errors import ConfigurationError


def load_private_key(path: Path | str) -> Ed25519PrivateKey:
    """Return the key in `path`. Raise ConfigurationError if other users can access the file."""
    path = Path(path)
    pem = read_text_file(path).encode()
    mode = stat.S_IMODE(path.stat().st_mode)
    if mode & 0o007 or (mode & 0o070 and not _is_private_group(path.stat().st_gid)):
        raise ConfigurationError(
            f"private key {path} has mode {mode:03o}, which gives other users access; "
            f"run `chmod 600 {path}`"
        )
    try:
        key = load_pem_private_key(pem, password=None)
    except (ValueError, TypeError):
        raise ConfigurationError(f"{path} is not an unencrypted PEM private key") from None
    if not isinstance(key, Ed25519PrivateKey):
        raise ConfigurationError(f"{path} is not an Ed25519 key")
    return key


def _is_private_group(group_id: int) -> bool:
    """Return whether the group is this process's own, as a Kubernetes `fsGroup` is."""
    if group_id not in (os.getegid(), *os.getgroups()):
        return False
    try:
        group = grp.getgrgid(group_id)
    except KeyError:
        return True
    # A name is accepted only for a user's personal group, since members cannot always be listed.
    users = [user for user in pwd.getpwall() if user.pw_gid == group_id]
    is_personal = [(user.pw_name, user.pw_uid) for user in users] == [(group.gr_name, os.geteuid())]
    return is_personal and set(group.gr_mem) <= {group.gr_name}


def load_certificate(path: Path | str) -> x509.Certificate:
    return load_certificate_chain(path)[0]


def load_certificate_chain(path: Path | str) -> list[x509.Certificate]:
    """Return the certificates in the order of the file, in which each precedes its issuer."""
    try:
        return x509.load_pem_x509_certificates(read_text_file(Path(path)).encode())
    except ValueError:
        raise ConfigurationError(f"{path} is not a PEM certificate") from None


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(Encoding.PEM)


def get_public_key(subject: x509.Certificate | x509.CertificateSigningRequest) -> Ed25519PublicKey:
    key = subject.public_key()
    if not isinstance(key, Ed25519PublicKey):
        raise ConfigurationError(f"the key of {subject.subject.rfc4514_string()} is not Ed25519")
    return key


def get_common_name(subject: x509.Certificate | x509.CertificateSigningRequest) -> str:
    """Return the subject's common name, which is the site id in a site's certificate."""
    attributes = subject.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
    if len(attributes) != 1:
        raise ConfigurationError(f"expected 1 common name in the subject, got {len(attributes)}")
    return str(attributes[0].value)


def get_certificate_serial(certificate: x509.Certificate) -> str:
    """Return the serial number as `Manifest.revoked_certificate_serials` lists it."""
    return f"{certificate.serial_number:x}"
