"""The CA and its successors, each of which is signed by the one before, under the same name.

So the first `ca.crt` verifies every later certificate, also for a site that has missed a rotation.
"""

from collections.abc import Sequence
from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from parallax_walk.errors import ConfigurationError


def verify_ca_chain(root: x509.Certificate, successors: Sequence[bytes]) -> list[x509.Certificate]:
    """Return `root` and its decoded `successors`, of which the last is the current CA."""
    chain = [root]
    for encoding in successors:
        with suppress(ValueError, x509.InvalidVersion, x509.ExtensionNotFound):
            successor = x509.load_der_x509_certificate(encoding)
            # Otherwise a site could present its own certificate as the next CA.
            is_ca = successor.extensions.get_extension_for_class(x509.BasicConstraints).value.ca
            if is_ca and is_issued_by(successor, chain[-1:]):
                chain.append(successor)
                continue
        raise ConfigurationError(
            "the signer does not descend from ca.crt: the file was edited, or another CA signed it"
        )
    return chain


def is_issued_by(certificate: x509.Certificate, issuers: Sequence[x509.Certificate]) -> bool:
    for issuer in issuers:
        with suppress(ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
            certificate.verify_directly_issued_by(issuer)
            return True
    return False
